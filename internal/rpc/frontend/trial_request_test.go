package frontend

import (
	"testing"
	"time"
)

// A connection of another client keeps the address in the census of a serving peer.
func TestHeldClientGetsItsTrialWhenAPeerStopsServingOrThePausesEnd(t *testing.T) {
	for name, requestTrials := range map[string]func(*Frontend){
		"lost peer":    func(drained *Frontend) { drained.SetServingPeers([]uint64{1}) },
		"end of pause": func(drained *Frontend) { drained.SetResumed(true) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newDrainFixture(t, false)
			f.drained.timing.firstHold = 200 * time.Millisecond
			f.connect(f.drained, f.peer)
			f.drained.ListConnections()[0].client.check.hasLeft.Store(true)
			f.startDrain()
			f.drained.SetServingPeers([]uint64{1, 2})
			f.waitForHeld(1)
			time.Sleep(3 * f.drained.timing.firstHold)
			if drainedCount := f.drained.CountDrainedConnections(); drainedCount != 1 {
				t.Fatalf("drainedCount=%d, expected 1: a client with a proven alternative needs no first trial", drainedCount)
			}
			f.waitUntil("the trial has ended", func() bool {
				f.drained.SetResumed(false)
				f.drained.SetServingPeers([]uint64{1, 2})
				requestTrials(f.drained.Frontend)
				return f.drained.CountDrainedConnections() >= 2
			})
		})
	}
}
