package hedging

import (
	"testing"
	"time"
)

// Bugs 2213 and 2341. Requests queue for the call's member, which answers no ping, and for the other one.
func TestQueuedCallIsCopiedUnlessTheUplinkIsSaturated(t *testing.T) {
	const duration = 5 * time.Second
	for name, test := range map[string]struct{ sourceQueueDuration, targetQueueDuration, expectedCopyTime time.Duration }{
		"slow member":            {never, 200 * time.Millisecond, 200 * time.Millisecond},
		"frozen member":          {2 * time.Second, never, 2 * time.Second},
		"slow member in a burst": {never, time.Second, time.Second},
		"saturated uplink":       {never, never, duration},
	} {
		p := newConnectedPolicy()
		source, target := p.ListMembers()[0], p.ListMembers()[1]
		source.IsUploading = func(now time.Time) bool { return now.Sub(startTime) < test.sourceQueueDuration }
		target.IsUploading = func(now time.Time) bool { return now.Sub(startTime) < test.targetQueueDuration }
		c, copyTime := p.NewCall(KindWrite, startTime), time.Duration(0)
		for ; copyTime < duration && p.Advance(&c, startTime.Add(copyTime)).Target != target; copyTime += 10 * time.Millisecond {
			if target.isPingPending {
				p.RecordPing(target, startTime.Add(copyTime))
			}
		}
		if copyTime != test.expectedCopyTime {
			t.Errorf("%s: the call had no copy for %v, expected %v", name, copyTime, test.expectedCopyTime)
		}
	}
}
