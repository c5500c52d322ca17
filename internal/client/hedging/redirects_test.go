package hedging

import (
	"slices"
	"testing"
	"time"
)

// This is a test of bug 1080.
func TestFleetKeepsAMemberThatRedirectsBriefly(t *testing.T) {
	w := newModel(sidecarCount, sidecarInterval, allURLs...).setFleetSize()
	w.runFor(30 * time.Second)
	dialCount, probeCount, copyCount := 0, 0, 0
	for range 10 {
		for index, duration := range []time.Duration{time.Second, 6 * time.Second} {
			w.setFault(0, modelFault{isRedirecting: index == 0})
			w.runFor(duration)
			dialCount, probeCount, copyCount = dialCount+w.countDials(), probeCount+w.probeCount, copyCount+w.copyCount
		}
	}
	if dialCount > 0 || probeCount > 2*copyCount {
		t.Errorf("%d dials and %d probes after %d copies, expected no dial and at most two probes for each copy", dialCount, probeCount, copyCount)
	}
}

func TestFleetLeavesTwoMembersThatKeepRedirecting(t *testing.T) {
	w := newModel(sidecarCount, sidecarInterval, allURLs...).setFleetSize()
	w.runFor(5 * time.Second)
	for index := range 2 {
		w.setFault(index, modelFault{isRedirecting: true, callDelay: never})
	}
	w.runFor(30 * time.Second)
	if latency := slices.Max(slices.Concat(w.latencies...)); latency > 2500*time.Millisecond {
		t.Errorf("a call took %v", latency)
	}
	w.runFor(30 * time.Second)
	w.runFor(10 * time.Second)
	w.assertEvenSpread(t, 2, 3, 4)
}

// This is the test of bug 1932.
func TestStalledScanSuspectsOnlyAMemberThatRedirectsPings(t *testing.T) {
	for _, isRedirected := range []bool{false, true} {
		p, _ := connectTwoOfThree()
		call := p.NewCall(KindScan, startTime)
		target := p.Advance(&call, startTime).Target
		for now := startTime; now.Before(startTime.Add(2 * time.Second)); now = now.Add(10 * time.Millisecond) {
			for _, m := range p.Advance(&call, now).Pings {
				p.RecordPing(m, now)
				if isRedirected {
					p.RecordRedirectedPing(m, now)
				}
			}
		}
		if target.IsSuspect() != isRedirected {
			t.Errorf("IsSuspect()=%v with isRedirected=%v", target.IsSuspect(), isRedirected)
		}
	}
}
