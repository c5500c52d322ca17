package replica

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/routing"
)

// Bug 1170: the hold-down after packet loss paused the backfill of a member without lag.
func TestBackfillPausesOnlyWhileTheLogIsBehind(t *testing.T) {
	for _, test := range []struct {
		mode          routing.Mode
		reason        string
		lag           time.Duration
		expectedPause bool
	}{
		{routing.ModeServe, "", 0, false},
		{routing.ModeRedirectCalls, routing.CauseDrained, 0, false},
		{routing.ModeRedirectCalls, routing.CauseLoss, 0, false},
		{routing.ModeRedirectCalls, routing.CauseLoss, 2 * maxBackfillLag, true},
		{routing.ModeRedirectCalls, "lagging behind its peers", 0, true},
		{routing.ModeForward, "the local disk is too far behind", 0, true},
	} {
		r := &Replica{}
		r.serving.mode, r.serving.reason, r.serving.signals.Lag = test.mode, test.reason, test.lag
		if actual := r.IsLogBehind(); actual != test.expectedPause {
			t.Errorf("IsLogBehind() = %t in mode %s (%q) with lag %v, expected %t", actual, test.mode, test.reason, test.lag, test.expectedPause)
		}
	}
}
