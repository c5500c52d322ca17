package transport

import (
	"context"
	"io"
	"net"
	"testing"
	"time"
)

func TestInjectedDelayAppliesToEveryTCPWriteInOrder(t *testing.T) {
	const delay, writeCount = 20 * time.Millisecond, 5
	local, remote := net.Pipe()
	socket := newPeerSocket(local)
	defer socket.Close()
	socket.shaper = &shaper{ctx: context.Background(), fault: LinkFault{Delay: delay}}
	socket.shaper.hasFault.Store(true)
	var lastWriteTime time.Time
	for index := range byte(writeCount) {
		lastWriteTime = time.Now()
		if _, err := socket.Write([]byte{index}); err != nil {
			t.Fatal(err)
		}
	}
	socket.shaper.hasFault.Store(false)
	if _, err := socket.Write([]byte{writeCount}); err != nil {
		t.Fatal(err)
	}
	received := make([]byte, writeCount+1)
	_, err := io.ReadFull(remote, received)
	if elapsed := time.Since(lastWriteTime); err != nil || elapsed < delay || string(received) != "\x00\x01\x02\x03\x04\x05" {
		t.Errorf("received=%v after %v, err=%v, expected ascending bytes after at least %v", received, elapsed, err, delay)
	}
}
