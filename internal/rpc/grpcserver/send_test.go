package grpcserver

import (
	"bytes"
	"net"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

type countingListener struct {
	net.Listener
	writeCount atomic.Int64
}

type countingConnection struct {
	net.Conn
	writeCount *atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return countingConnection{conn, &l.writeCount}, err
}

func (c countingConnection) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

// The messages fill the client's window many times, and some end exactly at its limit.
func TestDeferredMessagesShareWrites(t *testing.T) {
	const messageCount, windowBytes = 10_000, 64 << 10
	message := bytes.Repeat([]byte{1}, 128-grpcwire.MessagePrefixBytes)
	server := newSessionServer(func(call *Call) Session {
		return testSession{send: func() (bool, error) {
			for range messageCount {
				if err := call.SendMsg(&message); err != nil {
					return true, err
				}
			}
			call.Flush()
			return false, nil
		}}
	})
	tcpListener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener := &countingListener{Listener: tcpListener}
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	ctx, client := dialAddress(t, listener.Addr().String(), grpc.WithStaticStreamWindowSize(windowBytes))
	call, err := client.NewStream(ctx, bidirectional, streamPath)
	for i := 0; i < messageCount && err == nil; i++ {
		err = call.RecvMsg(new([]byte))
	}
	if writeCount := listener.writeCount.Load(); err != nil || writeCount > messageCount/10 {
		t.Errorf("%d messages took %d writes, error = %v", messageCount, writeCount, err)
	}
}
