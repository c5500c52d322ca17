package faults

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/internal/testing/testhttp2"
	"steadykv.example/steadykv/test/harness"
)

// Bug 2640. The client reads nothing until the deadline of its put has passed, and does not cancel it.
func TestFullOutputDoesNotExtendTheDeadlineOfAWrite(t *testing.T) {
	t.Parallel()
	// Each error repeats the unknown path, which HPACK sends only once. So the input fits in the sockets, and the output does not.
	const timeout, rejectedCallCount, pathBytes = 500 * time.Millisecond, 5000, 2000
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1})
	member, ctx := cluster.Members[0], harness.NewContext(t)
	client := cluster.NewClient(member)
	require.Value(client.Put(ctx, "key", "first"))

	raw := testhttp2.Dial(t, strings.TrimPrefix(member.ClientURL, "http://"))
	testhttp2.ReadFrame[*http2.SettingsFrame](t, raw)
	_ = raw.WriteSettingsAck()
	var input, block bytes.Buffer
	framer, encoder, streamID := http2.NewFramer(&input, nil), hpack.NewEncoder(&block), uint32(1)
	for range rejectedCallCount {
		block.Reset()
		for _, field := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", "/" + strings.Repeat("x", pathBytes)}, {"content-type", "application/grpc"}} {
			_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true})
		streamID += 2
	}
	testhttp2.WriteRequest(framer, streamID, pb.KV_Put_FullMethodName, "grpc-timeout", fmt.Sprint(timeout.Milliseconds(), "m"))
	_ = framer.WriteData(streamID, true, testhttp2.AddMessagePrefix(require.Value(proto.Marshal(&pb.PutRequest{Key: []byte("key"), Value: []byte("late")}))))
	require.Value(raw.Conn.Write(input.Bytes()))

	time.Sleep(3 * timeout)
	require.Value(client.Put(ctx, "key", "acknowledged"))
	for {
		frame := require.Value(raw.ReadFrame())
		if ping, isPing := frame.(*http2.PingFrame); isPing {
			_ = raw.WritePing(true, ping.Data)
		} else if frame.Header().StreamID == streamID {
			break
		}
	}
	requireKeyValue(t, client, "key", "acknowledged")
}
