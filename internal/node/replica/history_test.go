package replica

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/routing"
)

// Bugs 1170 and 1410: the modes for packet loss and for slow links paused the backfill of a member without lag.
func TestBackfillPausesOnlyWhileTheLogIsBehind(t *testing.T) {
	for _, test := range []struct {
		mode           routing.Mode
		reason         string
		lag, roundTrip time.Duration
		expectedPause  bool
	}{
		{routing.ModeServe, "", 0, 0, false},
		{routing.ModeRedirectCalls, routing.CauseDrained, 0, 0, false},
		{routing.ModeRedirectCalls, routing.CauseLoss, 0, 0, false},
		{routing.ModeRedirectCalls, routing.CauseLoss, 2 * maxBackfillLag, 0, true},
		{routing.ModeRedirectCalls, "lagging behind its peers", maxBackfillLag, 0, true},
		{routing.ModeRedirectCalls, "lagging behind its peers", 2 * maxBackfillLag, 2 * maxBackfillLag, false},
		{routing.ModeRedirectAll, "slow peer links", 0, time.Second, false},
		{routing.ModeForward, "the local disk is too far behind", 0, 0, true},
		{routing.ModeUnavailable, "catching up", 0, 0, true},
	} {
		r := &Replica{}
		r.serving.mode, r.serving.reason = test.mode, test.reason
		r.importState.observeLag(r.runningTime, test.lag, test.roundTrip)
		r.runningTime += backfillPauseDuration / 2
		r.importState.observeLag(r.runningTime, 0, test.roundTrip)
		if actual := r.IsLogBehind(); actual != test.expectedPause {
			t.Errorf("IsLogBehind() = %t in mode %s (%q) after lag %v, expected %t", actual, test.mode, test.reason, test.lag, test.expectedPause)
		}
		if r.runningTime += backfillPauseDuration; test.mode < routing.ModeForward && r.IsLogBehind() {
			t.Errorf("the pause in mode %s (%q) outlasts backfillPauseDuration", test.mode, test.reason)
		}
	}
}

// Bug 1602: each large entry was a short lag, which renewed the pause.
func TestBackfillRunsBetweenShortLags(t *testing.T) {
	const tick, duration = 10 * time.Millisecond, 20 * time.Second
	for _, period := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond, 500 * time.Millisecond} {
		r, backfillTime := &Replica{}, time.Duration(0)
		for ; r.runningTime < duration; r.runningTime += tick {
			// An entry takes the link for the first half of each period.
			lag := r.runningTime % period
			if lag >= period/2 {
				lag = 0
			}
			r.importState.observeLag(r.runningTime, lag, 0)
			if !r.IsLogBehind() {
				backfillTime += tick
				if lag >= maxBackfillLag {
					t.Fatalf("IsLogBehind() = false at a lag of %v", lag)
				}
			}
		}
		if backfillTime < duration/4 {
			t.Errorf("the backfill ran for %v of %v with an entry every %v, expected at least a quarter", backfillTime, duration, period)
		}
	}
}
