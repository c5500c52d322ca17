package transport

import (
	"net"
	"testing"
)

func TestPeersOfDifferentAddressFamiliesUseUDP(t *testing.T) {
	probe, err := net.Listen("tcp", "[::1]:0")
	if err != nil {
		t.Skipf("IPv6 loopback is unavailable: %v", err)
	}
	probe.Close()
	for name, dialsIPv4 := range map[string]bool{"to IPv6": false, "to IPv4": true} {
		t.Run(name, func(t *testing.T) {
			dialer := startMember(t, Config{ID: 1})
			var acceptor *testMember
			// A free TCP port can be in use for UDP.
			waitUntil(t, "a free UDP port", func() bool {
				acceptor = startMember(t, Config{ID: 2, ListenURLs: []string{"http://[::1]:0"}})
				return len(acceptor.udpSockets) > 0
			})
			if dialsIPv4 {
				dialer, acceptor = acceptor, dialer
			}
			dialer.addPeer(acceptor)
			waitForMode(t, dialer, acceptor, ModeUDP)
			exchangeMessages(t, dialer, acceptor, generateMessages(1, 20, 1000))
		})
	}
}
