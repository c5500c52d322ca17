package transport

import (
	"testing"
	"time"
)

func TestReceivePendingDeliversWithoutTheReceiverGoroutine(t *testing.T) {
	first, second := startPair(t, Config{})
	// An expired deadline keeps the goroutine from the socket, as a long run queue does.
	if err := second.udpSockets[0].conn.SetReadDeadline(time.Unix(1, 0)); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "a datagram over UDP", func() bool {
		first.SendDatagram(second.id, []byte("heartbeat"))
		second.ReceivePending()
		return len(second.getMessages()) > 0
	})
	if mode := first.GetLinkStats(second.id).Mode; mode != ModeUDP {
		t.Errorf("mode is %q, expected %q", mode, ModeUDP)
	}
	second.Close()
	second.ReceivePending()
}
