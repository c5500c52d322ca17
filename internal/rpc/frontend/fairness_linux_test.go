package frontend

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/rpc/grpcserver"
	"steadykv.example/steadykv/internal/testing/testhttp2"
)

func TestBusyConnectionStarvesNoOtherOnItsPoller(t *testing.T) {
	const busyCallCount = 20_000
	f := startEchoFrontend(t, 0)
	// Admit runs on the poller, and blocks it until the test takes the name of the call.
	admitted := make(chan string)
	f.config.GRPCServer = grpcserver.New(grpcserver.Config{Admit: func(_ context.Context, name string, _ grpcserver.Metadata) error {
		select {
		case admitted <- name:
		case <-t.Context().Done():
		}
		return errors.ErrUnsupported
	}})
	f.config.GRPCServer.RegisterService(&grpc.ServiceDesc{ServiceName: "test", Streams: []grpc.StreamDesc{{StreamName: "Echo"}, {StreamName: "Large"}}}, nil)
	var clients []testhttp2.Client
	for range 2 {
		client := testhttp2.Dial(t, f.address)
		// Only the first ping can be part of the input that precedes polling.
		for range 2 {
			_ = client.WritePing(false, [8]byte{})
			testhttp2.ReadFrame[*http2.PingFrame](t, client)
		}
		clients = append(clients, client)
	}
	busy, quiet := clients[0], clients[len(clients)-1]
	var frames bytes.Buffer
	for i := range uint32(busyCallCount) {
		testhttp2.WriteRequest(http2.NewFramer(&frames, nil), 2*i+1, largePath)
	}
	go func() { _, _ = busy.Conn.Write(frames.Bytes()) }()
	<-admitted
	testhttp2.WriteRequest(quiet.Framer, 1, echoPath)
	// The poller finishes its current read, and may then find the busy socket first.
	for readBytes := 0; <-admitted != echoPath; readBytes += frames.Len() / busyCallCount {
		if readBytes > 2*recordBufferBytes {
			t.Fatalf("the poller read %d bytes of the busy connection while a call of another waited", readBytes)
		}
	}
}
