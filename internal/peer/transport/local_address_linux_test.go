package transport

import (
	"net"
	"net/netip"
	"testing"
)

func TestDialUsesLocalAddress(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	host, port, _ := net.SplitHostPort(listener.Addr().String())
	expected := netip.MustParseAddr("127.0.0.2")
	conn, err := peerDialer{resolver: newHostResolver(), localAddress: expected}.connectTCP(t.Context(), host, port)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if actual := getAddress(conn.LocalAddr()).Addr(); actual != expected {
		t.Errorf("the source address is %v, expected %v", actual, expected)
	}
}
