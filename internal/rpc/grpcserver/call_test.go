package grpcserver

import (
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
)

// BenchmarkUnrepeatableCall times the path of a write from its frames to its trailers.
func BenchmarkUnrepeatableCall(b *testing.B) {
	const callsPerInput = 16
	var calls sync.WaitGroup
	server := newTestServer(Config{IsRepeatable: func(string) bool { return false }}, func(call grpc.ServerStream) error {
		defer calls.Done()
		return call.RecvMsg(new([]byte))
	}, nil)
	defer server.Stop()
	c, _ := openRecordedConnection(server)
	var input floodInput
	var inputs [][]byte
	for range b.N/callsPerInput + 1 {
		input.addCalls(callsPerInput, unaryPath, time.Minute)
		inputs = append(inputs, append([]byte(nil), input.take()...))
	}
	b.ResetTimer()
	for _, data := range inputs {
		calls.Add(callsPerInput)
		c.Receive(data)
		calls.Wait()
	}
}
