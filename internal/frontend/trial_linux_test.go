package frontend

import (
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"steadykv/internal/testhttp2"
)

func TestTrialOutlastsTheLossOfItsPreface(t *testing.T) {
	t.Parallel()
	f := newDrainFixture(t, false)
	f.drained.timing.firstHold, f.drained.timing.trialDuration = time.Second, 100*time.Millisecond
	f.drainRawClient()
	client := testhttp2.Dial(t, f.drained.address)
	raw, err := client.Conn.(syscall.Conn).SyscallConn()
	f.requireNoError(err)
	setAcceptedBytes := func(byteCount uint32) {
		filter := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: byteCount}}
		f.requireNoError(raw.Control(func(descriptor uintptr) {
			err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter)
		}))
		f.requireNoError(err)
	}
	f.waitForHeld(1)
	setAcceptedBytes(0)
	f.waitForHeld(0)
	if time.Sleep(5 * f.drained.timing.trialDuration); f.drained.CountDrainedConnections() != 1 {
		t.Error("the trial ended before its client had the preface")
	}
	setAcceptedBytes(1 << 20)
	testhttp2.ReadFrame[*http2.GoAwayFrame](t, client)
}
