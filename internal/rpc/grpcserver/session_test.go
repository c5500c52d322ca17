package grpcserver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/testing/testhttp2"
)

type testSession struct {
	handleRequest func([]byte) error
	handleEOF     func()
	send          func() (bool, error)
}

func (s testSession) HandleRequest(data []byte) error { return s.handleRequest(data) }
func (s testSession) HandleEOF()                      { s.handleEOF() }
func (s testSession) SendResponses() (bool, error)    { return s.send() }

func newSessionServer(newSession func(*Call) Session) *Server {
	return newTestServer(Config{}, echoMessage, func(stream grpc.ServerStream) error {
		call := stream.(*Call)
		call.StartSession(newSession(call))
		return nil
	})
}

// newEchoSession returns a session that sends its pending responses also after an interrupt.
func newEchoSession(call *Call) Session {
	pending := make(chan []byte, 16)
	return testSession{
		handleRequest: func(data []byte) error {
			pending <- bytes.Clone(data)
			if string(data) == "abort" {
				return status.Error(codes.Aborted, "the end")
			}
			call.Wake()
			return nil
		},
		handleEOF: func() { call.Interrupt(io.EOF) },
		send: func() (bool, error) {
			cause := call.GetCause()
			for len(pending) > 0 {
				if err := call.SendMsg(new(<-pending)); err != nil {
					return true, err
				}
			}
			call.Flush()
			if errors.Is(cause, io.EOF) {
				return true, nil
			}
			return cause != nil, cause
		},
	}
}

func TestSessionsReceiveTheirOwnMessages(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, start func(*testing.T, *Server) string) {
		ctx, client := dialAddress(t, start(t, newSessionServer(newEchoSession)))
		var callers sync.WaitGroup
		for seed := range uint64(16) {
			callers.Go(func() {
				check := []func(context.Context, *grpc.ClientConn, *rand.Rand) error{checkStreamEcho, abandonCall}[seed%2]
				if err := check(ctx, client, rand.New(rand.NewPCG(seed, 0))); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
			})
		}
		callers.Wait()
	})
}

func TestInterruptedSessionStillSends(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, start func(*testing.T, *Server) string) {
		ctx, client := dialAddress(t, start(t, newSessionServer(newEchoSession)))
		call, err := client.NewStream(ctx, bidirectional, streamPath)
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(call.SendMsg(new([]byte("abort"))), call.RecvMsg(new([]byte))); err != nil {
			t.Fatal(err)
		}
		if err := call.RecvMsg(new([]byte)); status.Code(err) != codes.Aborted {
			t.Errorf("the call ended with %v, expected Aborted", err)
		}
	})
}

func TestDeadlineEndsAnIdleSession(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, start func(*testing.T, *Server) string) {
		c := testhttp2.Dial(t, start(t, newSessionServer(newEchoSession)))
		testhttp2.WriteRequest(c.Framer, 1, streamPath, "grpc-timeout", "20m")
		for _, field := range testhttp2.ReadFrame[*http2.MetaHeadersFrame](t, c).Fields {
			if field.Name == "grpc-status" && field.Value == "4" {
				return
			}
		}
		t.Error("the trailers lack grpc-status 4")
	})
}

func TestIdleSessionsHaveNoGoroutine(t *testing.T) {
	const sessionCount = 500
	ctx, client := dialServer(t, newSessionServer(newEchoSession))
	initialCount := runtime.NumGoroutine()
	for range sessionCount {
		call, err := client.NewStream(ctx, bidirectional, streamPath)
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(call.SendMsg(new([]byte)), call.RecvMsg(new([]byte))); err != nil {
			t.Fatal(err)
		}
	}
	// The client has up to one goroutine for each stream.
	if count := runtime.NumGoroutine() - initialCount - sessionCount; count > sessionCount/4 {
		t.Errorf("%d idle sessions have %d goroutines", sessionCount, count)
	}
}
