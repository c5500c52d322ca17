package grpcserver

import (
	"slices"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/testing/testhttp2"
)

func TestEachCallOfAConnectionEndsAtItsOwnDeadline(t *testing.T) {
	c := dialRaw(t, newTestServer(Config{}, nil, func(call grpc.ServerStream) error {
		<-call.Context().Done()
		return call.Context().Err()
	}))
	// Stream 3 advances the timer, stream 5 is reset before its deadline, and streams 1 and 9 must remain.
	for index, timeout := range []string{"1H", "20m", "40m", "80m"} {
		testhttp2.WriteRequest(c.Framer, uint32(2*index+1), streamPath, "grpc-timeout", timeout)
	}
	testhttp2.WriteRequest(c.Framer, 9, streamPath)
	_ = c.WriteRSTStream(5, http2.ErrCodeCancel)
	waitForExpiries := func(pendingIDs ...uint32) {
		for len(pendingIDs) > 0 {
			trailers := testhttp2.ReadFrame[*http2.MetaHeadersFrame](t, c)
			isExpired := slices.ContainsFunc(trailers.Fields, func(field hpack.HeaderField) bool { return field.Name == "grpc-status" && field.Value == "4" })
			if !isExpired || trailers.StreamID == 1 || trailers.StreamID == 9 {
				t.Fatalf("stream %d ended with %v, expected the deadlines of %v", trailers.StreamID, trailers.Fields, pendingIDs)
			}
			pendingIDs = slices.DeleteFunc(pendingIDs, func(id uint32) bool { return id == trailers.StreamID })
		}
	}
	waitForExpiries(3, 7)
	testhttp2.WriteRequest(c.Framer, 11, streamPath, "grpc-timeout", "20m")
	waitForExpiries(11)
}
