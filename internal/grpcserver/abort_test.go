package grpcserver

import (
	"bytes"
	"testing"
	"testing/synctest"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv/internal/grpcwire"
	"steadykv/internal/testhttp2"
)

// The client sends no WINDOW_UPDATE. The messages of laterSizes follow the aborts, and another sender has waited longer.
func TestAbortInterruptedStreams(t *testing.T) {
	const prefixBytes, windowBytes = grpcwire.MessagePrefixBytes, grpcwire.InitialWindowBytes
	for _, test := range []struct {
		name                     string
		isInterrupted            bool
		abortCount               int
		earlierSizes, laterSizes []int
		expectedBytes            int
		expectedEndFrame         http2.FrameType
	}{
		{"a served stream stays", false, 2, []int{2 * windowBytes}, nil, windowBytes, http2.FrameData},
		{"the first call aborts nothing", true, 1, []int{2 * windowBytes}, nil, windowBytes, http2.FrameData},
		{"a partial message is reset", true, 2, []int{2 * windowBytes}, []int{1}, windowBytes, http2.FrameRSTStream},
		{"the status needs no window", true, 2, []int{windowBytes - prefixBytes, 1}, nil, windowBytes, http2.FrameHeaders},
		{"a short message is sent", true, 2, []int{1}, []int{50}, 2*prefixBytes + 51, http2.FrameHeaders},
		{"no message follows an omitted one", true, 3, []int{1}, []int{1000, 50}, prefixBytes + 1, http2.FrameHeaders},
	} {
		synctest.Test(t, func(t *testing.T) {
			aborted := make(chan struct{})
			server := newTestServer(Config{}, nil, func(served grpc.ServerStream) error {
				call := served.(*Call)
				if test.isInterrupted {
					call.Interrupt(status.Error(codes.Unavailable, "moved"))
				}
				for _, sizes := range [][]int{test.earlierSizes, test.laterSizes} {
					for _, size := range sizes {
						_ = call.SendMsg(new(make([]byte, size)))
					}
					<-aborted
				}
				return call.GetCause()
			})
			defer server.Stop()
			transport, input := new(recordingTransport), bytes.NewBufferString(http2.ClientPreface)
			c, framer := server.AddTransport(t.Context(), transport), http2.NewFramer(input, &transport.output)
			testhttp2.WriteRequest(framer, 1, streamPath)
			c.Receive(input.Bytes())
			for range test.abortCount {
				synctest.Wait()
				c.AbortInterruptedStreams()
			}
			synctest.Wait()
			c.senders = append(c.senders, new(stream))
			close(aborted)
			synctest.Wait()
			dataBytes, endFrame := 0, http2.FrameSettings
			for frame, err := framer.ReadFrame(); err == nil; frame, err = framer.ReadFrame() {
				if header := frame.Header(); header.Type == http2.FrameData {
					dataBytes, endFrame = dataBytes+int(header.Length), header.Type
				} else if endFrame == http2.FrameData {
					endFrame = header.Type
				}
			}
			if dataBytes != test.expectedBytes || endFrame != test.expectedEndFrame {
				t.Errorf("%s: dataBytes=%d and endFrame=%v, expected %d and %v", test.name, dataBytes, endFrame, test.expectedBytes, test.expectedEndFrame)
			}
		})
	}
}
