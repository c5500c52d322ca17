package grpcserver

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

// rejectionCounter discards the output, but counts its rejections.
type rejectionCounter struct {
	isPaused       atomic.Bool
	rejectionCount atomic.Int64
}

func (t *rejectionCounter) Write(data []byte) (int, error) {
	t.rejectionCount.Add(int64(bytes.Count(data, []byte("too many requests"))))
	return len(data), nil
}

func (*rejectionCounter) Close() error                { return nil }
func (t *rejectionCounter) SetReading(isEnabled bool) { t.isPaused.Store(!isEnabled) }
func (*rejectionCounter) HasUndeliveredData() bool    { return false }

// floodInput builds the input of a connection.
type floodInput struct {
	bytes.Buffer
	lastStreamID uint32
	block        bytes.Buffer
	encoder      *hpack.Encoder
}

// addCalls compresses the headers as grpc-go does, so each call adds its timeout to the table.
func (in *floodInput) addCalls(count int, path string, timeout time.Duration) {
	framer := http2.NewFramer(in, nil)
	if in.encoder == nil {
		in.encoder = hpack.NewEncoder(&in.block)
	}
	for index := range count {
		in.block.Reset()
		in.lastStreamID += 2
		for pair := range slices.Chunk([]string{
			":method", "POST", ":scheme", "http", ":path", path, ":authority", "member", "content-type", grpcwire.ContentType,
			"te", "trailers", "grpc-timeout", fmt.Sprint(timeout.Microseconds()-int64(index), "u"), "client-api-version", "3.7.0",
		}, 2) {
			_ = in.encoder.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1]})
		}
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: in.lastStreamID - 1, BlockFragment: in.block.Bytes(), EndHeaders: true})
		_ = framer.WriteData(in.lastStreamID-1, true, encodeMessage(256))
	}
}

func (in *floodInput) take() []byte { return in.Next(in.Len()) }

func openRecordedConnection(server *Server) (*Connection, *rejectionCounter) {
	transport := new(rejectionCounter)
	c := server.AddTransport(context.Background(), transport)
	c.Receive([]byte(http2.ClientPreface))
	return c, transport
}

func TestFloodRejectionAnswersTheCallsOfItsMethodInOneInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readDelay, timeout = 100 * time.Millisecond, time.Second
		var admitCount, repetitionCount int
		timeouts := make(chan time.Duration, 1)
		server := newTestServer(Config{Admit: func(_ context.Context, name string, _ Metadata) error {
			if name != unaryPath {
				return nil
			}
			admitCount++
			return &FloodRejection{ReadDelay: readDelay, CountRepetitions: func(callCount int) { repetitionCount += callCount }}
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
			input.addCalls(1, streamPath, timeout)
			c.Receive(input.take())
			if actual := <-timeouts; actual != expected {
				t.Errorf("another method has the timeout %v, expected %v", actual, expected)
			}
		}

		input.addCalls(20, unaryPath, time.Minute)
		requireTimeout(timeout)
		synctest.Wait()
		if admitCount != 1 || repetitionCount != 19 || transport.rejectionCount.Load() != 20 || !transport.isPaused.Load() {
			t.Errorf("admitCount=%d, repetitionCount=%d, refusalCount=%d, isPaused=%t, expected 1, 19, 20, true",
				admitCount, repetitionCount, transport.rejectionCount.Load(), transport.isPaused.Load())
		}
		time.Sleep(readDelay)
		synctest.Wait()
		if transport.isPaused.Load() {
			t.Errorf("the connection is not read after %v", readDelay)
		}
		input.addCalls(1, unaryPath, time.Minute)
		requireTimeout(timeout - readDelay)
		if admitCount != 2 {
			t.Errorf("admitCount=%d, expected a decision for each of 2 inputs", admitCount)
		}
		time.Sleep(time.Minute)
		requireTimeout(timeout)
	})
}

func TestPausedInputContinuesAfterTheCallHasBegun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 20
		var admitCount, receivedCount atomic.Int64
		server := newTestServer(Config{Admit: func(context.Context, string, Metadata) error {
			admitCount.Add(1)
			return ErrPauseInput
		}}, nil, func(call grpc.ServerStream) error {
			_, err := call.(*Call).Receive()
			if err == nil {
				receivedCount.Add(1)
			}
			return err
		})
		defer server.Stop()
		c, transport := openRecordedConnection(server)
		var input floodInput
		input.addCalls(callCount, streamPath, time.Minute)
		c.parserMutex.Lock()
		isPaused, firstCount := c.parseInput(input.take()), admitCount.Load()
		c.parserMutex.Unlock()
		synctest.Wait()
		if !isPaused || firstCount != 1 || receivedCount.Load() != callCount || transport.isPaused.Load() {
			t.Errorf("isPaused=%t after %d calls, and isPaused=%t after %d requests, expected true after 1 and false after %d",
				isPaused, firstCount, transport.isPaused.Load(), receivedCount.Load(), callCount)
		}
	})
}

func BenchmarkFloodRejection(b *testing.B) {
	const inputBytes = 40 << 10
	rejection := &FloodRejection{CountRepetitions: func(int) {}}
	server := newTestServer(Config{Admit: func(context.Context, string, Metadata) error { return rejection }}, nil, nil)
	defer server.Stop()
	c, transport := openRecordedConnection(server)
	var input floodInput
	input.addCalls(b.N, unaryPath, time.Minute)
	b.ResetTimer()
	for input.Len() > 0 {
		c.Receive(input.Next(inputBytes))
		for transport.isPaused.Load() {
			runtime.Gosched()
		}
	}
}
