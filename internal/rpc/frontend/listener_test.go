package frontend

import (
	"net"
	"net/url"
	"testing"
)

func TestRejectingListenerKeepsBothLoopbackAddresses(t *testing.T) {
	probe, err := net.Listen("tcp", "[::1]:0")
	if err != nil {
		t.Skipf("IPv6 loopback is unavailable: %v", err)
	}
	probe.Close()
	f := newTestFrontend(t, 1000)
	if err := f.Listen([]url.URL{{Scheme: "http", Host: "[::]:0"}}, PortShared, nil); err != nil {
		t.Fatal(err)
	}
	l := f.listeners[0]
	_, port, _ := net.SplitHostPort(l.getSocket().Addr().String())
	expectConnections := func(phase string) {
		for _, host := range []string{"127.0.0.1", "::1"} {
			conn, err := net.Dial("tcp", net.JoinHostPort(host, port))
			if err != nil {
				t.Fatalf("%s the refusal: %v", phase, err)
			}
			conn.Close()
		}
	}
	for range 2 {
		reopen := l.rejectConnections(true)
		expectConnections("during")
		reopen()
		expectConnections("after")
	}
}
