package server

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/internal/testing/testhttp2"
)

const (
	responseLimitBytes = 16 << 20
	listKeyCount       = 200
	listValueBytes     = 100 << 10
	responseBytesGauge = "steadykv_client_response_bytes"
)

var listRequest = &pb.RangeRequest{Key: []byte("list/"), RangeEnd: []byte("list0")}

// startListMember returns a member on which one listRequest exceeds responseLimitBytes.
func startListMember(t *testing.T) (*testMember, *clientv3.Client) {
	m := startCluster(t, 1, fmt.Sprint("--max-inflight-response-bytes=", responseLimitBytes))[0]
	client := newClient(m)
	for i := range listKeyCount {
		require.Value(client.Put(newContext(t), fmt.Sprint("list/", i), strings.Repeat("v", listValueBytes)))
	}
	return m, client
}

func (m *testMember) dialTCP() net.Conn {
	conn := require.Value(net.Dial("tcp", strings.TrimPrefix(m.clientURL, "http://")))
	m.t.Cleanup(func() { conn.Close() })
	return conn
}

// sendUnreadCalls sends callCount calls on a new connection and grants no flow-control credit.
func (m *testMember) sendUnreadCalls(method string, request proto.Message, callCount int) net.Conn {
	frames := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(frames, nil)
	_ = framer.WriteSettings()
	encoded := require.Value(proto.Marshal(request))
	for i := range callCount {
		streamID := uint32(2*i + 1)
		testhttp2.WriteRequest(framer, streamID, method)
		_ = framer.WriteData(streamID, true, testhttp2.AddMessagePrefix(encoded))
	}
	conn := m.dialTCP()
	require.Value(frames.WriteTo(conn))
	return conn
}

func (m *testMember) waitForNoResponseBytes() {
	waitUntil(m.t, "no response is held", func() bool { return m.getCounter(responseBytesGauge) == 0 })
}

func TestClientThatStopsReadingIsDisconnected(t *testing.T) {
	listTxn := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: listRequest}}}}
	sortedList := &pb.RangeRequest{Key: listRequest.Key, RangeEnd: listRequest.RangeEnd, SortTarget: pb.RangeRequest_MOD}
	for _, c := range []struct {
		name, method string
		request      proto.Message
		callCount    int
	}{
		{"lists", pb.KV_Range_FullMethodName, listRequest, 50},
		{"transactions", pb.KV_Txn_FullMethodName, listTxn, 50},
		{"sorted streams", pb.KV_RangeStream_FullMethodName, sortedList, 50},
		{"gets", pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte("list/0")}, 200},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			m, client := startListMember(t)
			stalled := m.sendUnreadCalls(c.method, c.request, c.callCount)
			ctx, cancel := context.WithCancel(newContext(t))
			go func() {
				_, _ = io.Copy(io.Discard, stalled)
				cancel()
			}()
			for ctx.Err() == nil {
				require.Value(client.Put(newContext(t), "other", "value"))
				require.Value(client.Get(newContext(t), "other"))
			}
			assertError(t, "the end of the stalled connection", ctx.Err(), context.Canceled)
			m.waitForNoResponseBytes()
			if builtBytes := m.getCounter("etcd_network_client_grpc_sent_bytes_total"); builtBytes > 5*listKeyCount*listValueBytes {
				t.Errorf("%.0f bytes of responses were built with a limit of %d", builtBytes, responseLimitBytes)
			}
		})
	}
}

func TestGatewayClientThatStopsReadingIsDisconnected(t *testing.T) {
	m, client := startListMember(t)
	const body = `{"key":"bGlzdC8=","range_end":"bGlzdDA="}`
	require.Value(fmt.Fprintf(m.dialTCP(), "POST /v3/kv/range HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body))
	waitUntil(t, "the JSON response is held", func() bool { return m.getCounter(responseBytesGauge) > listKeyCount*listValueBytes*5/4 })
	if response := require.Value(client.Get(newContext(t), "list/", clientv3.WithPrefix())); len(response.Kvs) != listKeyCount {
		t.Errorf("the list has %d keys, expected %d", len(response.Kvs), listKeyCount)
	}
	m.waitForNoResponseBytes()
}

func TestConcurrentListsAboveTheLimitSucceed(t *testing.T) {
	m, _ := startListMember(t)
	var lists sync.WaitGroup
	for i := range 6 {
		options := []grpc.CallOption{grpc.MaxCallRecvMsgSize(2 * listKeyCount * listValueBytes)}
		if i == 0 {
			options = append(options, grpc.UseCompressor(gzip.Name))
		}
		client := pb.NewKVClient(m.dial())
		lists.Go(func() {
			response, err := client.Range(newContext(t), listRequest, options...)
			if err != nil || len(response.Kvs) != listKeyCount || string(response.Kvs[listKeyCount-1].Value) != strings.Repeat("v", listValueBytes) {
				t.Errorf("list %d returned %d keys and the error %v, expected %d whole keys", i, len(response.GetKvs()), err, listKeyCount)
			}
		})
	}
	lists.Wait()
	m.waitForNoResponseBytes()
}

// slowCompressor is gzip with the duration that a list of some gigabytes has.
type slowCompressor struct{ encoding.Compressor }

func init() { encoding.RegisterCompressor(slowCompressor{encoding.GetCompressor(gzip.Name)}) }

func (slowCompressor) Name() string { return "slow-gzip" }

func (c slowCompressor) Compress(destination io.Writer) (io.WriteCloser, error) {
	// The member closes a connection that accepts too little in 2 s.
	time.Sleep(2500 * time.Millisecond)
	return c.Compressor.Compress(destination)
}

func TestCompressionTimeIsNotAStallOfTheClient(t *testing.T) {
	t.Parallel()
	m, _ := startListMember(t)
	response, err := pb.NewKVClient(m.dial()).Range(newContext(t), listRequest,
		grpc.MaxCallRecvMsgSize(2*listKeyCount*listValueBytes), grpc.UseCompressor(slowCompressor{}.Name()))
	if err != nil || len(response.Kvs) != listKeyCount {
		t.Errorf("the list returned %d keys and the error %v, expected %d keys", len(response.GetKvs()), err, listKeyCount)
	}
	m.waitForNoResponseBytes()
}
