package server

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/internal/testing/testhttp2"
)

const (
	requestBytesGauge    = "steadykv_client_request_bytes"
	connectionBytesGauge = "steadykv_client_connection_bytes"
	largeValueBytes      = 1_400_000
)

func (m *testMember) dialFrames() testhttp2.Client { return testhttp2.NewClient(m.t, m.dialTCP()) }

// waitForFrames returns once the member has handled all frames that client has sent.
func waitForFrames(t *testing.T, client testhttp2.Client) {
	_ = client.WritePing(false, [8]byte{})
	for !testhttp2.ReadFrame[*http2.PingFrame](t, client).IsAck() {
		continue
	}
}

func TestIdleCallsTakeNoSlotsOfWorkingOnes(t *testing.T) {
	t.Parallel()
	m := startCluster(t, 1, "--max-inflight-requests=50")[0]
	client, name := newClient(m), testhttp2.AddMessagePrefix([]byte("\n\x04name"))
	for method, message := range map[string][]byte{
		pb.KV_Put_FullMethodName: nil, "/v3electionpb.Election/Observe": name, "/v3electionpb.Election/Campaign": name, "/v3lockpb.Lock/Lock": name,
	} {
		idle := m.dialFrames()
		for streamID := uint32(1); streamID < 200; streamID += 2 {
			testhttp2.WriteRequest(idle.Framer, streamID, method)
			if message != nil {
				_ = idle.WriteData(streamID, true, message)
			}
			if _, err := client.Put(newContext(t), "key", "value"); err != nil {
				t.Fatalf("a put failed after %d idle calls of %s: %v", streamID/2, method, err)
			}
		}
	}
}

func TestClosedAndResetCallsReturnTheirMemory(t *testing.T) {
	t.Parallel()
	m := startCluster(t, 1)[0]
	const callCount, idleBytes = 500, 200 << 10
	client := m.dialFrames()
	for i := range uint32(callCount) {
		testhttp2.WriteRequest(client.Framer, 2*i+1, []string{pb.KV_Put_FullMethodName, pb.Watch_Watch_FullMethodName}[i%2])
		_ = client.WriteData(2*i+1, false, testhttp2.AddMessagePrefix(make([]byte, 400*i+200))[:100])
	}
	waitForFrames(t, client)
	if usedBytes := m.getCounter(connectionBytesGauge); usedBytes < callCount*32<<10 {
		t.Errorf("%.0f bytes are charged for %d half-received requests", usedBytes, callCount)
	}
	for i := range uint32(callCount / 2) {
		_ = client.WriteRSTStream(2*i+1, http2.ErrCodeCancel)
	}
	client.Conn.Close()
	waitUntil(t, "no call is charged", func() bool { return m.getCounter(connectionBytesGauge) < idleBytes })
}

func TestLargeRequestsAboveTheLimitWaitAndSucceed(t *testing.T) {
	t.Parallel()
	m := startCluster(t, 1, "--max-inflight-bytes=4000000")[0]
	client, request := pb.NewKVClient(m.dial()), &pb.PutRequest{Key: []byte("key"), Value: make([]byte, largeValueBytes)}
	body := require.Value(protojson.Marshal(request))
	var puts sync.WaitGroup
	for range 8 {
		puts.Go(func() { assertError(t, "put", getError(client.Put(newContext(t), request)), nil) })
		puts.Go(func() {
			assertError(t, "compressed put", getError(client.Put(newContext(t), request, grpc.UseCompressor(gzip.Name))), nil)
		})
		puts.Go(func() {
			response := m.postJSON(newContext(t), "/v3/kv/put", body)
			response.Body.Close()
			if response.StatusCode != http.StatusOK {
				t.Errorf("a JSON put returned %s", response.Status)
			}
		})
	}
	puts.Wait()
	waitUntil(t, "no request is held", func() bool { return m.getCounter(requestBytesGauge) == 0 })
}

func (m *testMember) postJSON(ctx context.Context, path string, body []byte) *http.Response {
	return require.Value(http.DefaultClient.Do(require.Value(http.NewRequestWithContext(ctx, http.MethodPost, m.clientURL+path, bytes.NewReader(body)))))
}

func TestStalledSendersDoNotStarveOthers(t *testing.T) {
	t.Parallel()
	m := startCluster(t, 1, "--max-inflight-bytes=4000000")[0]
	stalled, start := m.dialFrames(), testhttp2.AddMessagePrefix(make([]byte, largeValueBytes))[:48<<10]
	for streamID := uint32(1); streamID < 200; streamID += 2 {
		testhttp2.WriteRequest(stalled.Framer, streamID, pb.KV_Put_FullMethodName)
		for data := range slices.Chunk(start, 16<<10) {
			_ = stalled.WriteData(streamID, false, data)
		}
	}
	waitUntil(t, "one stalled request is reserved", func() bool { return m.getCounter(requestBytesGauge) == largeValueBytes })
	require.Value(newClient(m).Put(newContext(t), "key", strings.Repeat("v", largeValueBytes)))
	waitUntil(t, "no request is held", func() bool { return m.getCounter(requestBytesGauge) == 0 })
}

func TestExcessiveTransactionsAreRejectedUnchanged(t *testing.T) {
	t.Parallel()
	m := startCluster(t, 1)[0]
	ctx, client := newContext(t), newClient(m)
	for batch := range 80 {
		var puts []clientv3.Op
		for i := range 128 {
			puts = append(puts, clientv3.OpPut(fmt.Sprint("key/", batch, "/", i), ""))
		}
		require.Value(client.Txn(ctx).Then(puts...).Commit())
	}
	revision := require.Value(client.Put(ctx, "large", strings.Repeat("v", largeValueBytes))).Header.Revision
	put := []clientv3.Op{clientv3.OpPut("other", "")}
	gets := slices.Repeat([]clientv3.Op{clientv3.OpTxn(nil, slices.Repeat([]clientv3.Op{clientv3.OpGet("large")}, 64), nil)}, 63)
	compares := slices.Repeat([]clientv3.Cmp{clientv3.Compare(clientv3.ModRevision("key/"), ">", 0).WithPrefix()}, 128)
	for expected, txn := range map[codes.Code]clientv3.Txn{
		codes.ResourceExhausted: client.Txn(ctx).Then(slices.Concat(gets, put)...),
		codes.InvalidArgument:   client.Txn(ctx).If(compares...).Then(put...),
	} {
		if _, err := txn.Commit(); status.Code(err) != expected {
			t.Errorf("the transaction ended with %v, expected %v", err, expected)
		}
	}
	if response := require.Value(client.Txn(ctx).If(compares[:10]...).Then(put...).Commit()); response.Header.Revision != revision+1 {
		t.Errorf("a transaction within the limits has revision %d, expected %d", response.Header.Revision, revision+1)
	}
}

func TestGatewayReservesLargeWatchResponses(t *testing.T) {
	t.Parallel()
	m, client := startListMember(t)
	const streamCount, revisionBytes = 4, listKeyCount * listValueBytes
	var bodies []io.ReadCloser
	for range streamCount {
		bodies = append(bodies, m.postJSON(newContext(t), "/v3/watch", []byte(`{"create_request":{"key":"bGlzdC8=","range_end":"bGlzdDA=","prev_kv":true}}`)).Body)
	}
	require.Value(client.Delete(newContext(t), "list/", clientv3.WithPrefix()))
	waitUntil(t, "a response is held", func() bool { return m.getCounter(responseBytesGauge) > 3*revisionBytes })
	var readers sync.WaitGroup
	for _, body := range bodies {
		readers.Go(func() {
			defer body.Close()
			// A stream that does not get this far was evicted while the test was descheduled.
			_, _ = io.CopyN(io.Discard, body, revisionBytes/2)
			if usedBytes := m.getCounter(responseBytesGauge); usedBytes > 5*revisionBytes {
				t.Errorf("%.0f bytes are held for revisions of %d bytes, expected one at a time", usedBytes, revisionBytes)
			}
		})
	}
	readers.Wait()
	m.waitForNoResponseBytes()
}

func TestUnansweredRenewalsAreCharged(t *testing.T) {
	t.Parallel()
	const renewalCount, idleBytes = 16_000, 200 << 10
	m := startCluster(t, 1)[0]
	request := testhttp2.AddMessagePrefix([]byte{8, 1}) // ID 1
	client := m.dialFrames()
	_ = client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
	testhttp2.WriteRequest(client.Framer, 1, pb.Lease_LeaseKeepAlive_FullMethodName)
	for range renewalCount / 4000 {
		for range 2 {
			_ = client.WriteData(1, false, bytes.Repeat(request, 2000))
		}
		for testhttp2.ReadFrame[*http2.WindowUpdateFrame](t, client).StreamID != 1 {
			continue
		}
	}
	waitUntil(t, "the renewals are charged", func() bool { return m.getCounter(connectionBytesGauge) > renewalCount*100 })
	client.Conn.Close()
	waitUntil(t, "no renewal is charged", func() bool { return m.getCounter(connectionBytesGauge) < idleBytes })
}
