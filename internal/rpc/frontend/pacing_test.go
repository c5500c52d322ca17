package frontend

import (
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/testhttp2"
)

func newFixedCongestion(isCongested bool) func() bool { return func() bool { return isCongested } }

// The next two tests run on synctest's clock.
func TestConnectionPacerSlowsDownDuringCongestion(t *testing.T) {
	for isCongested, eventsPerSecond := range map[bool]int{false: connectionsPerSecond, true: congestedConnectionsPerSecond} {
		synctest.Test(t, func(t *testing.T) {
			pacer, startTime := newConnectionPacer(newFixedCongestion(isCongested)), time.Now()
			for range connectionBurst + eventsPerSecond {
				pacer.waitForTurn(t.Context())
			}
			if elapsed := time.Since(startTime).Round(time.Millisecond); elapsed != time.Second {
				t.Errorf("isCongested=%t: %d events after the burst took %v, expected 1s", isCongested, eventsPerSecond, elapsed)
			}
		})
	}
}

func TestHandshakeSlotStaysUnusedWithoutHeadroom(t *testing.T) {
	const handshakeDuration = 3 * time.Millisecond
	for _, isCongested := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			slots := newHandshakeSlots(newFixedCongestion(isCongested), 1)
			first, second, third := handshake{slots: slots}, handshake{slots: slots}, handshake{slots: slots}
			_ = first.acquireSlot()
			time.Sleep(handshakeDuration)
			first.releaseSlot()
			releaseTime, expected := time.Now(), time.Duration(0)
			if isCongested || runtime.GOMAXPROCS(0) == 1 {
				expected = handshakeDuration
			}
			if err := second.acquireSlot(); err != nil || time.Since(releaseTime) != expected {
				t.Errorf("isCongested=%t: acquireSlot returned %v after %v, expected nil after %v", isCongested, err, time.Since(releaseTime), expected)
			}
			if third.acquireSlot() == nil {
				t.Error("acquireSlot succeeded while the only slot was held")
			}
		})
	}
}

func TestCleanupAfterDisconnectionIsPaced(t *testing.T) {
	f, address := startFrontend(t)
	client := testhttp2.Dial(t, address)
	testhttp2.ReadFrame[*http2.SettingsFrame](t, client)
	limiter := f.disconnections.pacer.limiter
	limiter.SetLimit(0)
	if err := client.Conn.(*net.TCPConn).CloseWrite(); err != nil {
		t.Fatal(err)
	}
	if err := wait.Until(t.Context(), 10*time.Second, "the connection is removed", func() bool { return f.CountConnections() == 0 }); err != nil {
		t.Fatal(err)
	}
	if limiter.Limit() != connectionsPerSecond {
		t.Error("the connection was removed without a turn of the pacer")
	}
}

func TestBegunHandshakeOvertakesNewOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := newHandshakeSlots(newFixedCongestion(false), 1)
		begun := handshake{slots: slots}
		_ = begun.acquireSlot()
		var startedCount atomic.Int64
		for range 100 {
			go func() {
				other := handshake{slots: slots}
				_ = other.acquireSlot()
				startedCount.Add(1)
				time.Sleep(time.Millisecond)
				other.releaseSlot()
			}()
		}
		synctest.Wait()
		begun.releaseSlot()
		if err := begun.acquireSlot(); err != nil || startedCount.Load() > 2 {
			t.Errorf("acquireSlot returned %v after %d new handshakes, expected nil after at most 2", err, startedCount.Load())
		}
		begun.releaseSlot()
		time.Sleep(time.Second)
	})
}
