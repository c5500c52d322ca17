package hedging

import (
	"slices"
	"testing"
	"time"
)

// newLargeFleet returns quiet clients whose members report quietInterval.
func newLargeFleet(quietInterval time.Duration) *model {
	w := newModel(sidecarCount, sidecarInterval, allURLs...)
	for _, p := range w.proxies {
		p.RecordQuietInterval(quietInterval)
	}
	w.runFor(10 * time.Second)
	return w
}

func TestLargeFleetProbesAndDialsLessWhileAllMembersRedirect(t *testing.T) {
	measureReaction := func(quietInterval time.Duration) (probeCount, maxDialCount int) {
		w := newLargeFleet(quietInterval)
		for index := range w.faults {
			w.setFault(index, modelFault{isRedirecting: true, callDelay: time.Second})
		}
		w.runFor(5 * time.Second)
		t.Log(quietInterval, w)
		return w.probeCount, slices.Max(w.dialCounts)
	}
	smallProbeCount, smallDialCount := measureReaction(minLargeFleetInterval / 2)
	if probeCount, dialCount := measureReaction(3 * time.Second); 2*probeCount > smallProbeCount || 2*dialCount > smallDialCount {
		t.Errorf("%d probes and %d dials a second, expected at most half of %d and %d", probeCount, dialCount, smallProbeCount, smallDialCount)
	}
}

func TestLargeFleetMasksAFault(t *testing.T) {
	for _, name := range []string{"kill", "hang", "drain", "delay 200ms", "lag"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newLargeFleet(3 * time.Second)
			w.setFault(0, followerFaults[name])
			w.runFor(time.Minute)
			w.assertLatencies(t)
		})
	}
}
