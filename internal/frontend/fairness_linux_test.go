package frontend

import (
	"bytes"
	"sync/atomic"
	"testing"

	"golang.org/x/net/http2"

	"steadykv/internal/testhttp2"
)

// Each empty frame costs the poller more than its sender, so the busy sockets are never empty.
func TestBusyConnectionStarvesNoOtherOnItsPoller(t *testing.T) {
	f := startEchoFrontend(t, 0)
	var frame bytes.Buffer
	_ = http2.NewFramer(&frame, nil).WriteData(1, false, nil)
	frames := bytes.Repeat(frame.Bytes(), 1<<20)
	var quiet []testhttp2.Client
	for range maxPollers {
		quiet = append(quiet, testhttp2.Dial(t, f.address))
		checkEcho(t, quiet[len(quiet)-1], 1)
	}
	busy := testhttp2.Dial(t, f.address)
	var writeCount atomic.Int64
	go func() {
		for _, err := busy.Conn.Write(frames); err == nil; _, err = busy.Conn.Write(frames) {
			writeCount.Add(1)
		}
	}()
	waitUntil(t, "the busy connection is read", func() bool { return writeCount.Load() > 1 })
	for streamID := uint32(3); streamID < 200; streamID += 2 {
		for _, client := range quiet {
			checkEcho(t, client, streamID)
		}
	}
	count := writeCount.Load()
	waitUntil(t, "the busy connection is still read", func() bool { return writeCount.Load() > count })
}
