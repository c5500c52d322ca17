package frontend

import (
	"net"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/require"
)

// Bug 2621.
func TestAcceptQueueCountsAsUnreadTimeOnlyWithInput(t *testing.T) {
	listener := require.Value(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	for _, input := range []string{"", "POST"} {
		client := require.Value(net.Dial("tcp", listener.Addr().String()))
		defer client.Close()
		require.Value(client.Write([]byte(input)))
		time.Sleep(200 * time.Millisecond)
		accepted := require.Value(listener.AcceptTCP())
		defer accepted.Close()
		var bounds arrivalBounds
		bounds.initialize(require.Value(accepted.SyscallConn()))
		if (bounds.unreadDuration > 0) != (input != "") {
			t.Errorf("input=%q: unreadDuration is %v, expected a positive one only with input", input, bounds.unreadDuration)
		}
	}
}
