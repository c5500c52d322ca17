package frontend

import (
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"steadykv.example/steadykv/internal/testing/testhttp2"
)

// setAcceptedBytes makes the client's kernel drop all packets if byteCount is 0.
func (f *drainFixture) setAcceptedBytes(client testhttp2.Client, byteCount uint32) {
	raw, err := client.Conn.(syscall.Conn).SyscallConn()
	f.requireNoError(err)
	filter := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: byteCount}}
	f.requireNoError(raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter)
	}))
	f.requireNoError(err)
}

// grpc-go cannot repeat a request above 256 KB that the final GOAWAY excludes.
func TestFinalGoAwayWaitsForTheDeliveryOfTheFirst(t *testing.T) {
	const roundTrip = 400 * time.Millisecond
	f := newDrainFixture(t, false)
	client, conn := f.connectRawClient()
	testhttp2.ReadFrame[*http2.SettingsFrame](t, client) // This is the acknowledgement.
	f.setAcceptedBytes(client, 0)
	time.Sleep(50 * time.Millisecond) // The count follows the write.
	// The first GOAWAY, the ping and the final GOAWAY.
	expectedBytes, startTime := conn.GetWrittenBytes()+30+17+17, time.Now()
	f.startDrain()
	f.waitUntil("the final GOAWAY is written", func() bool { return conn.GetWrittenBytes() >= expectedBytes })
	if elapsed := time.Since(startTime); elapsed < roundTrip {
		t.Errorf("the final GOAWAY was written after %v, expected at least %v", elapsed, roundTrip)
	}
}

func TestProbeOutlastsTheLossOfItsPreface(t *testing.T) {
	t.Parallel()
	f := newDrainFixture(t, false)
	f.drained.timing.firstHold, f.drained.timing.probeDuration = time.Second, 100*time.Millisecond
	f.drainRawClient()
	client := testhttp2.Dial(t, f.drained.address)
	f.waitForHeld(1)
	f.setAcceptedBytes(client, 0)
	f.waitForHeld(0)
	time.Sleep(5 * f.drained.timing.probeDuration)
	if f.drained.CountDrainedConnections() != 1 {
		t.Error("the trial ended before its client had the preface")
	}
	f.setAcceptedBytes(client, 1<<20)
	testhttp2.ReadFrame[*http2.GoAwayFrame](t, client)
	for _, conn := range f.drained.ListConnections() {
		if conn.IsProbed() && (conn.MustKeepStream(true) || !conn.MustKeepStream(false)) {
			t.Error("after a failed trial, only a keepalive stream must stay")
		}
	}
}
