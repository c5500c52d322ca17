package grpcserver

import (
	"errors"
	"net/http"
	"testing"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/rpc/grpcwire"
	"steadykv.example/steadykv/internal/testing/testhttp2"
)

// startHTTPServer is startListener for a server that serves HTTP requests too.
func startHTTPServer(t *testing.T, server *Server) string {
	server.HandleHTTP(http.NotFoundHandler())
	return startListener(t, server)
}

// runOnEachTransport runs test with each function that starts a Server and returns its address.
func runOnEachTransport(t *testing.T, test func(t *testing.T, start func(*testing.T, *Server) string)) {
	t.Run("only gRPC", func(t *testing.T) { test(t, startListener) })
	t.Run("with HTTP", func(t *testing.T) { test(t, startHTTPServer) })
}

func TestDeadlineEndsTheWaitForARequest(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, start func(*testing.T, *Server) string) {
		c := testhttp2.Dial(t, start(t, newTestServer(Config{}, echoMessage, nil)))
		testhttp2.WriteRequest(c.Framer, 1, unaryPath, "grpc-timeout", "10m")
		frame := testhttp2.ReadFrame[*http2.MetaHeadersFrame](t, c)
		values := map[string]string{}
		for _, field := range frame.Fields {
			values[field.Name] = field.Value
		}
		if values["grpc-status"] != "4" || len(values) != 4 || !frame.StreamEnded() {
			t.Errorf("response is %v, expected only trailers with grpc-status 4", frame.Fields)
		}
	})
}

func TestReturnOfTheHandlerEndsABlockedSend(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, start func(*testing.T, *Server) string) {
		hasStarted, sendResults := make(chan struct{}), make(chan error, 2)
		c := testhttp2.Dial(t, start(t, newTestServer(Config{}, nil, func(call grpc.ServerStream) error {
			go func() {
				for range cap(sendResults) {
					sendResults <- call.SendMsg(new(make([]byte, 2*grpcwire.InitialWindowBytes)))
				}
			}()
			<-hasStarted
			return nil
		})))
		testhttp2.WriteRequest(c.Framer, 1, streamPath)
		testhttp2.ReadFrame[*http2.DataFrame](t, c)
		close(hasStarted)
		testhttp2.ReadFrame[*http2.RSTStreamFrame](t, c)
		for range cap(sendResults) {
			if err := <-sendResults; err == nil {
				t.Error("SendMsg succeeded beyond the flow-control window")
			}
		}
	})
}

func TestStatusFollowsMessages(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, start func(*testing.T, *Server) string) {
		ctx, client := dialAddress(t, start(t, newTestServer(Config{}, nil, func(call grpc.ServerStream) error {
			if err := echoMessages(call); err != nil {
				return err
			}
			return status.Error(codes.Aborted, "the end")
		})))
		call, err := client.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, streamPath)
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(call.SendMsg(new([]byte)), call.RecvMsg(new([]byte)), call.CloseSend()); err != nil {
			t.Fatal(err)
		}
		if err := call.RecvMsg(new([]byte)); status.Code(err) != codes.Aborted {
			t.Errorf("the call ended with %v, expected Aborted", err)
		}
	})
}
