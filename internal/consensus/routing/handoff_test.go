package routing

import (
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
)

func TestSuccessorsAreHealthyVotersBestFirst(t *testing.T) {
	c := newCluster(t, 1, 7, 1)
	c.setFault(2, delayEverySync(20*time.Millisecond))
	c.setFault(3, fault{blockedPeer: 4})
	c.setFault(5, delayEverySync(time.Hour))
	c.setFault(6, fault{isDead: true})
	c.run(2 * time.Second)
	c.setFault(1, periodicStall)
	c.run(time.Second)
	c.expectHandoffs(1)
	successors := c.handoffs[0].Successors
	if len(successors) != 4 || !slices.Equal(successors[:2], []uint64{7, 2}) || successors[2]+successors[3] != 3+4 {
		t.Errorf("successors=%v, expected 7, 2, then 3 and 4", successors)
	}
}

func TestHoldDownGrowsAcrossLeaders(t *testing.T) {
	c := newCluster(t, 1, 5, 0)
	for faultyID := uint64(0); len(c.handoffs) < 4 && c.now < 2*time.Minute; c.run(100 * time.Millisecond) {
		if faultyID != c.leaderID { // the fault follows the leader
			c.setFault(max(faultyID, 1), fault{})
			faultyID = c.leaderID
			c.setFault(faultyID, fault{isDiskFull: true})
		}
	}
	c.expectHandoffs(4)
	for i := range 3 {
		gap, expected := c.handoffTimes[i+1]-c.handoffTimes[i], DefaultHoldDown<<i
		if gap < expected || gap > expected+100*time.Millisecond || c.getHoldDown(i) != expected {
			t.Errorf("handoff %d: holdDown=%v, next after %v, expected %v", i, c.getHoldDown(i), gap, expected)
		}
	}
}

func TestSeparateFaultsDoNotGrowHoldDown(t *testing.T) {
	c := newCluster(t, 1, 3, 0)
	for i := range 3 {
		faultyID := c.leaderID
		c.setFault(faultyID, fault{isDiskFull: true})
		c.run(time.Second)
		c.expectHandoffs(i + 1)
		if holdDown := c.getHoldDown(i); holdDown != DefaultHoldDown {
			t.Errorf("handoff %d: holdDown=%v, expected %v", i, holdDown, DefaultHoldDown)
		}
		c.setFault(faultyID, fault{})
		c.run(40 * time.Second)
	}
}

func TestRecoveryMovesNothing(t *testing.T) {
	c := newCluster(t, 1, 5, 0)
	c.setFault(1, periodicStall)
	c.run(5 * time.Second)
	c.setFault(1, fault{})
	// A fault that ends during the hold-down causes no handoff afterwards.
	c.setFault(c.leaderID, periodicStall)
	c.run(2 * time.Second)
	c.setFault(c.leaderID, fault{})
	c.run(20 * time.Second)
	c.expectHandoffs(1)
	if healthStatus := c.members[0].monitor.GetHealthStatus(); !healthStatus.IsHealthy() {
		t.Errorf("verdict=%q after recovery", healthStatus)
	}
}

func TestFillingBufferOverridesHoldDown(t *testing.T) {
	c := newCluster(t, 1, 5, 0)
	c.setFault(1, fault{isDiskFull: true})
	c.run(time.Second)
	c.setFault(c.leaderID, fault{bufferFill: 0.6})
	c.run(100 * time.Millisecond)
	c.expectHandoffs(2)
	if reason := c.handoffs[1].Reason.String(); reason != "buffer_filling fill=60.0% threshold=50.0%" {
		t.Errorf("reason=%q", reason)
	}
	for _, fill := range []float64{0.4, 0.55, 0.9} {
		for _, m := range c.members {
			c.setFault(m.id, fault{bufferFill: fill})
		}
		c.run(time.Second)
	}
	c.expectHandoffs(2) // no successor is better when every buffer fills
}

// The hold-down does not apply to these handoffs, so a longer one would only keep a later faulty leader in office.
func TestFillingBuffersDoNotGrowHoldDown(t *testing.T) {
	c := newCluster(t, 1, 3, 0)
	for i := range 4 {
		faultyID := c.leaderID
		c.setFault(faultyID, fault{bufferFill: 0.6})
		c.run(time.Second)
		c.setFault(faultyID, fault{})
		c.expectHandoffs(i + 1)
	}
	if holdDown := c.getHoldDown(3); holdDown != DefaultHoldDown {
		t.Errorf("holdDown=%v, expected %v", holdDown, DefaultHoldDown)
	}
	c.setFault(c.leaderID, heavyLoss)
	c.run(DefaultHoldDown)
	c.expectHandoffs(5)
}

func TestBufferFilledByABurstCausesNoHandoff(t *testing.T) {
	c := newCluster(t, 1, 3, 0)
	c.setFault(c.leaderID, fault{bufferFill: 0.6, isDiskCurrent: true})
	c.run(time.Second)
	c.expectHandoffs(0)
}

func TestEachKindOfFaultGetsOneHandoffPerHoldDown(t *testing.T) {
	c := newCluster(t, 1, 7, 0)
	faults := []fault{{isDiskFull: true}, {receiveLoss: 0.3}, {sendDelay: 200 * time.Millisecond}}
	runWithLeaderFault := func(f fault) {
		faultyID := c.leaderID
		c.setFault(faultyID, f)
		c.run(time.Second)
		c.setFault(faultyID, fault{})
	}
	for i, f := range faults {
		runWithLeaderFault(f)
		c.expectHandoffs(i + 1)
		if c.getHoldDown(i) != DefaultHoldDown {
			t.Errorf("handoff %d: holdDown=%v, expected %v", i, c.getHoldDown(i), DefaultHoldDown)
		}
	}
	for _, f := range faults {
		runWithLeaderFault(f)
	}
	c.expectHandoffs(len(faults))
}

func TestEachConditionHasAFaultKind(t *testing.T) {
	for code := health.CodeIsolated; code <= health.CodeSendDelay; code++ {
		if getFaultKinds(health.HealthStatus{}.AddSlowness(health.Slowness{Code: code})) == 0 && code != health.CodeBufferFilling {
			t.Errorf("%v has no fault kind, so it causes no handoff", code)
		}
	}
}

func TestFailedHandoffIsRetriedWithBackoff(t *testing.T) {
	c := newCluster(t, 1, 3, 0)
	c.ignoresHandoff = true
	c.setFault(1, fault{isDiskFull: true})
	c.run(8 * time.Second)
	c.expectHandoffs(4) // after 0, 1, 3 and 7 s
	if holdDown := c.getHoldDown(3); holdDown != DefaultHoldDown {
		t.Errorf("holdDown=%v after retries, expected %v", holdDown, DefaultHoldDown)
	}
}

// Delayed links also delay the handoff, so the leader sees its own handoff while it still leads.
func TestOwnHandoffIsNoEvidenceOfSaturation(t *testing.T) {
	c, delay := newCluster(t, 1, 5, 0), fault{sendDelay: 200 * time.Millisecond}
	c.setFault(2, delay)
	c.run(2 * time.Second)
	c.setFault(2, fault{})
	c.run(5 * time.Second)
	c.setFault(1, delay)
	c.ignoresHandoff = true
	c.run(300 * time.Millisecond)
	c.expectHandoffs(1)
	for _, leaderID := range []uint64{1, 3} {
		c.leaderID = leaderID
		c.run(2 * health.DefaultHealthyWindow)
		if healthStatus := c.members[0].monitor.GetHealthStatus(); !healthStatus.HasSlowLinks() {
			t.Errorf("verdict=%v under leader %d, expected slow links", healthStatus, leaderID)
		}
		c.term++
	}
}

func TestHandoffForDiskIsNoEvidenceOfSaturation(t *testing.T) {
	c, delay := newCluster(t, 1, 5, 0), fault{sendDelay: 200 * time.Millisecond}
	c.setFault(5, delay)
	c.run(2 * time.Second)
	c.setFault(5, fault{})
	c.setFault(1, fault{isDiskFull: true})
	c.run(2 * time.Second)
	c.expectHandoffs(1)
	c.setFault(c.leaderID, delay)
	c.run(time.Second)
	c.expectHandoffs(2)
}

func (c *cluster) getHoldDown(index int) time.Duration {
	return DefaultHoldDown << c.handoffs[index].Record.RepeatCount
}

func TestOnlySevereStarvationCausesASecondHandoffDuringADiskFault(t *testing.T) {
	for name, test := range map[string]struct {
		starvation    fault
		expectedCount int
	}{
		"mild":        {stopPeriodically(60*millisecond, 200*millisecond), 1},
		"long pauses": {stopPeriodically(300*millisecond, time.Second), 2},
		"high share":  {stopPeriodically(90*millisecond, 100*millisecond), 2},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 5, 0)
			c.setFault(1, fault{isDiskFull: true})
			c.run(time.Second)
			c.setFault(c.leaderID, test.starvation)
			c.run(10 * time.Second)
			c.expectHandoffs(test.expectedCount)
		})
	}
}

// Bug 1603: the successor could commit nothing, so reads failed too.
func TestNoHandoffToVoterWhoseQuorumNeedsItsStalledLink(t *testing.T) {
	dead := fault{isDead: true}
	for name, test := range map[string]struct {
		// faults has an element for each voter, the leader first.
		faults        []fault
		expectedCount int
	}{
		"a stalled link and a cut one":     {[]fault{{blockedPeer: 3, stalledPeer: 3}, {stalledPeer: 1}, {blockedPeer: 1, stalledPeer: 1}}, 0},
		"two stalled links":                {[]fault{{}, {stalledPeer: 1}, {stalledPeer: 1}}, 1},
		"outbound cap and two dead voters": {[]fault{{sendLimit: true}, {}, {}, dead, dead}, 1},
		"inbound cap and two dead voters":  {[]fault{{receiveLimit: true}, {}, {}, dead, dead}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, len(test.faults), 0)
			for index, f := range test.faults {
				c.setFault(uint64(index+1), f)
			}
			c.run(3 * time.Second)
			c.expectHandoffs(test.expectedCount)
		})
	}
}
