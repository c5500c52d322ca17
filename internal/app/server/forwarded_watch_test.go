package server

import (
	"fmt"
	"math"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/internal/testing/testhttp2"
)

func TestForwardedWatchResponsesAreReserved(t *testing.T) { testForwardedWatchReservations(t, false) }

func TestForwardedWatchReplaysAreReserved(t *testing.T) { testForwardedWatchReservations(t, true) }

// testForwardedWatchReservations stalls watches of a large revision, which precedes them if isReplay.
func testForwardedWatchReservations(t *testing.T, isReplay bool) {
	t.Parallel()
	const keyCount, valueBytes = 14, 100 << 10
	const revisionBytes = keyCount * valueBytes
	leader, followers := findLeader(startCluster(t, 3, smallBufferFlag, fmt.Sprint("--max-inflight-response-bytes=", responseLimitBytes)))
	hung, writer := followers[0], newClient(leader)
	hangDiskUntilForwarding(hung, writer)
	var puts []clientv3.Op
	for i := range keyCount {
		puts = append(puts, clientv3.OpPut(fmt.Sprint("list/", i), strings.Repeat("v", valueBytes)))
	}
	ctx := newContext(t)
	// The member forwards the streams of clientv3, and relays the others.
	for _, isClientV3 := range []bool{false, true} {
		create := &pb.WatchCreateRequest{Key: listRequest.Key, RangeEnd: listRequest.RangeEnd, StartRevision: require.Value(writer.Get(ctx, "key")).Header.Revision + 1}
		request := testhttp2.AddMessagePrefix(require.Value(proto.Marshal(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})))
		var fields []string
		if isClientV3 {
			ctx, fields = markAsClientV3(ctx), []string{rpctypes.MetadataClientAPIVersionKey, "3.7"}
		}
		if isReplay {
			require.Value(writer.Txn(ctx).Then(puts...).Commit())
		}
		stalledConn := hung.dialTCP()
		stalled := testhttp2.NewClient(t, stalledConn)
		for streamID := uint32(1); streamID < 20; streamID += 2 {
			testhttp2.WriteRequest(stalled.Framer, streamID, pb.Watch_Watch_FullMethodName, fields...)
			_ = stalled.WriteData(streamID, false, request)
			if !isReplay {
				// A stream whose "created" response waited for the connection's window would reserve nothing.
				testhttp2.ReadFrame[*http2.DataFrame](t, stalled)
			}
		}
		if !isReplay {
			require.Value(writer.Txn(ctx).Then(puts...).Commit())
		}
		waitUntil(t, "a response is held", func() bool { return hung.getCounter(responseBytesGauge) > revisionBytes })
		conn := hung.dial()
		stream := require.Value(pb.NewWatchClient(conn).Watch(ctx, grpc.MaxCallRecvMsgSize(math.MaxInt32)))
		createWatch(t, stream, create)
		if usedBytes := hung.getCounter(responseBytesGauge); usedBytes > responseLimitBytes {
			t.Errorf("isClientV3=%t: %.0f bytes are held, expected at most %d", isClientV3, usedBytes, responseLimitBytes)
		}
		if eventCount := len(require.Value(stream.Recv()).Events); eventCount != keyCount {
			t.Errorf("isClientV3=%t: eventCount=%d, expected %d", isClientV3, eventCount, keyCount)
		}
		if isReplay {
			// The member keeps a stalled connection while the budget has room.
			stalledConn.Close()
		}
		hung.waitForNoResponseBytes()
		conn.Close()
	}
}
