package grpcclient

import (
	"errors"
	"net"
	"syscall"
	"testing"

	"steadykv.example/steadykv/internal/testing/require"
)

// A reset shows that the kernel has discarded the socket's unsent data.
func TestClosedSocketIsReset(t *testing.T) {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client := newSocket(require.Value(net.Dial("tcp", listener.Addr().String())))
	server := require.Value(listener.Accept())
	defer server.Close()
	client.Close()
	if _, err := server.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the server's read ended with %v, expected a reset", err)
	}
}
