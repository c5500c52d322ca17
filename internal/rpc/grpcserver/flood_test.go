package grpcserver

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/testing/testhttp2"
)

// refusalCounter discards the output, but counts its refusals.
type refusalCounter struct {
	isPaused     atomic.Bool
	refusalCount atomic.Int64
}

func (t *refusalCounter) Write(data []byte) (int, error) {
	t.refusalCount.Add(int64(bytes.Count(data, []byte("too many requests"))))
	return len(data), nil
}

func (*refusalCounter) Close() error                { return nil }
func (t *refusalCounter) SetReading(isEnabled bool) { t.isPaused.Store(!isEnabled) }
func (*refusalCounter) HasUndeliveredData() bool    { return false }

// floodInput builds the input of a connection.
type floodInput struct {
	bytes.Buffer
	lastStreamID uint32
}

func (in *floodInput) addCalls(count int, path string, overrides ...string) {
	framer := http2.NewFramer(in, nil)
	for range count {
		in.lastStreamID += 2
		testhttp2.WriteRequest(framer, in.lastStreamID-1, path, overrides...)
	}
}

func (in *floodInput) take() []byte { return in.Next(in.Len()) }

func openRecordedConnection(server *Server) (*Connection, *refusalCounter) {
	transport := new(refusalCounter)
	c := server.AddTransport(context.Background(), transport)
	c.Receive([]byte(http2.ClientPreface))
	return c, transport
}

func TestFloodRefusalAnswersTheEqualCallsOfOneInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readDelay, timeout = 100 * time.Millisecond, time.Second
		var admitCount, repetitionCount int
		timeouts := make(chan time.Duration, 1)
		server := newTestServer(Config{Admit: func(_ context.Context, name string, metadata Metadata) error {
			if name != unaryPath || metadata.Get("token") != "" {
				return nil
			}
			admitCount++
			return &FloodRefusal{ReadDelay: readDelay, CountRepetitions: func(callCount int) { repetitionCount += callCount }}
		}}, func(grpc.ServerStream) error { return nil }, func(call grpc.ServerStream) error {
			deadline, _ := call.Context().Deadline()
			timeouts <- time.Until(deadline)
			return nil
		})
		defer server.Stop()
		c, transport := openRecordedConnection(server)
		var input floodInput
		requireTimeout := func(expected time.Duration) {
			t.Helper()
			input.addCalls(1, streamPath, "grpc-timeout", "1S")
			c.Receive(input.take())
			if actual := <-timeouts; actual != expected {
				t.Errorf("another method has the timeout %v, expected %v", actual, expected)
			}
		}

		input.addCalls(10, unaryPath)
		input.addCalls(1, unaryPath, "token", "other")
		input.addCalls(10, unaryPath)
		requireTimeout(timeout)
		synctest.Wait()
		if admitCount != 1 || repetitionCount != 19 || transport.refusalCount.Load() != 20 || !transport.isPaused.Load() {
			t.Errorf("admitCount=%d, repetitionCount=%d, refusalCount=%d, isPaused=%t, expected 1, 19, 20, true",
				admitCount, repetitionCount, transport.refusalCount.Load(), transport.isPaused.Load())
		}
		time.Sleep(readDelay)
		synctest.Wait()
		if transport.isPaused.Load() {
			t.Errorf("the connection is not read after %v", readDelay)
		}
		input.addCalls(1, unaryPath)
		requireTimeout(timeout - readDelay)
		if admitCount != 2 {
			t.Errorf("admitCount=%d, expected a decision for each of 2 inputs", admitCount)
		}
		time.Sleep(time.Minute)
		requireTimeout(timeout)
	})
}

func BenchmarkFloodRefusal(b *testing.B) {
	const inputBytes = 40 << 10
	refusal := &FloodRefusal{CountRepetitions: func(int) {}}
	server := newTestServer(Config{Admit: func(context.Context, string, Metadata) error { return refusal }}, nil, nil)
	defer server.Stop()
	c, _ := openRecordedConnection(server)
	var input bytes.Buffer
	var encoder requestEncoder
	framer := http2.NewFramer(&input, nil)
	for index := range uint32(b.N) {
		block := encoder.encodeBlock("te", "trailers", "grpc-timeout", fmt.Sprint(4_000_000+index, "u"), "client-api-version", "3.7.0")
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*index + 1, BlockFragment: block, EndHeaders: true})
		_ = framer.WriteData(2*index+1, true, encodeMessage(256))
	}
	b.ResetTimer()
	for input.Len() > 0 {
		c.Receive(input.Next(inputBytes))
	}
}
