package grpcserver

import (
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/testing/testhttp2"
)

func TestOnlyABalancerMustConfirmTheHeadersOfAnUnrepeatableCall(t *testing.T) {
	// gRPC's C and Java libraries announce 0 streams, and HAProxy 100.
	for maxStreams, isBalancer := range map[uint32]bool{0: false, 100: true} {
		received := make(chan error, 1)
		c := dialRaw(t, newTestServer(Config{IsRepeatable: func(string) bool { return false }}, func(call grpc.ServerStream) error {
			received <- call.RecvMsg(new([]byte))
			return nil
		}, nil))
		_ = c.WriteSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreams})
		testhttp2.WriteRequest(c.Framer, 1, unaryPath)
		_ = c.WriteData(1, true, encodeMessage(1))
		if isFinal := testhttp2.ReadFrame[*http2.MetaHeadersFrame](t, c).StreamEnded(); isFinal == isBalancer {
			t.Fatalf("maxStreams=%d: the first headers have StreamEnded=%t", maxStreams, isFinal)
		}
		if isBalancer {
			ping := testhttp2.ReadFrame[*http2.PingFrame](t, c)
			select {
			case err := <-received:
				t.Fatalf("the handler got its request, with err=%v, before the ping was answered", err)
			case <-time.After(50 * time.Millisecond):
			}
			_ = c.WritePing(true, ping.Data)
		}
		if err := <-received; err != nil {
			t.Errorf("maxStreams=%d: %v", maxStreams, err)
		}
	}
}

func TestEndCallbackPrecedesTheNextCallOfItsConnection(t *testing.T) {
	isRegistered, events := make(chan struct{}), make(chan string, 2)
	c := dialRaw(t, newTestServer(Config{}, func(call grpc.ServerStream) error {
		CallOnEnd(call.Context(), func() {
			time.Sleep(20 * time.Millisecond)
			events <- "end"
		})
		close(isRegistered)
		return waitForCancellation(call)
	}, func(grpc.ServerStream) error {
		events <- "next call"
		return nil
	}))
	testhttp2.WriteRequest(c.Framer, 1, unaryPath)
	<-isRegistered
	_ = c.WriteRSTStream(1, http2.ErrCodeCancel)
	testhttp2.WriteRequest(c.Framer, 3, streamPath)
	if first := <-events; first != "end" {
		t.Errorf("the first event is %q, expected the end of the reset call", first)
	}
}
