package frontend

import (
	"testing"
	"time"
)

var probeRequests = map[string]func(*Frontend){
	"lost peer":    func(drained *Frontend) { drained.SetServingPeers([]uint64{1}) },
	"end of pause": func(drained *Frontend) { drained.SetResumed(true) },
}

// holdProvenClient holds the only connection to f.drained. That of another client keeps its address in the census of a serving peer.
func (f *drainFixture) holdProvenClient() {
	f.drained.timing.firstHold, f.drained.timing.probeDuration = 500*time.Millisecond, 200*time.Millisecond
	f.drained.ListConnections()[0].client.check.hasLeft.Store(true)
	f.startDrain()
	f.drained.SetServingPeers([]uint64{1, 2})
	f.waitForHeld(1)
}

func TestHeldClientIsServedAfterOneRequestForProbes(t *testing.T) {
	for name, requestProbes := range probeRequests {
		// The request may arrive during the first hold or after it.
		for _, delay := range []time.Duration{0, time.Second} {
			t.Run(name+" after "+delay.String(), func(t *testing.T) {
				t.Parallel()
				f := newDrainFixture(t, false)
				stranded := f.connect(f.drained)
				f.connect(f.peer)
				f.holdProvenClient()
				time.Sleep(delay)
				requestProbes(f.drained.Frontend)
				previousCount := f.drained.callCount.Load()
				go f.callWithRetries(stranded)
				f.waitUntil("the client is served", func() bool { return f.drained.callCount.Load() > previousCount+10 })
			})
		}
	}
}

func TestClientWithAnAlternativeGetsOneProbeAndIsHeldAgain(t *testing.T) {
	for name, requestProbes := range probeRequests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newDrainFixture(t, false)
			f.connect(f.drained, f.peer)
			f.holdProvenClient()
			expectDrainedCount := func(expectedCount uint64, reason string) {
				time.Sleep(3 * f.drained.timing.firstHold)
				if drainedCount := f.drained.CountDrainedConnections(); drainedCount != expectedCount {
					t.Fatalf("drainedCount=%d, expected %d: %s", drainedCount, expectedCount, reason)
				}
			}
			expectDrainedCount(1, "a client with a proven alternative needs no first trial")
			requestProbes(f.drained.Frontend)
			f.waitUntil("the trial has ended", func() bool { return f.drained.CountDrainedConnections() == 2 })
			f.waitForHeld(1)
			requestProbes(f.drained.Frontend)
			expectDrainedCount(2, "an unchanged state requests no second trial")
		})
	}
}

func TestGainOfAPeerRequestsNoProbe(t *testing.T) {
	f := newDrainFixture(t, false)
	f.connect(f.drained, f.peer)
	f.holdProvenClient()
	f.drained.SetServingPeers([]uint64{1, 2, 3})
	time.Sleep(3 * f.drained.timing.firstHold)
	if drainedCount := f.drained.CountDrainedConnections(); drainedCount != 1 {
		t.Errorf("drainedCount=%d, expected 1", drainedCount)
	}
}

func TestFleetIsNotReleasedAfterAPause(t *testing.T) {
	f := newDrainFixture(t, false)
	f.startDrain()
	table := &f.drained.drain.Load().holds
	for key := range clientKey(maxBurstConnections + 1) {
		table.expectConnection(key+1, probeNone)
	}
	held, _ := table.beginHold(2)
	f.drained.SetResumed(true)
	if _, isHeld := table.beginHold(1); !isHeld || (&probe{drain: f.drained.drain.Load(), released: held.released}).isReleased() {
		t.Error("a connection of a fleet was released")
	}
}
