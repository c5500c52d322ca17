package routing

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
)

// saturateLeader runs a bulk load whose queue on the leader's interface empties briefly twice a second.
func (c *cluster) saturateLeader(duration time.Duration) {
	c.byteRate *= 8
	for range duration / (500 * millisecond) {
		c.setFault(1, fault{sendDelay: 16 * millisecond, clientDelay: 16 * millisecond})
		c.run(350 * millisecond)
		c.setFault(1, fault{})
		c.run(150 * millisecond)
	}
	c.byteRate /= 8
}

func TestBulkLoadWithAFluctuatingQueueMovesNothing(t *testing.T) {
	c := newCluster(t, 1, 5, 0)
	c.saturateLeader(time.Minute)
	c.run(10 * time.Second)
	c.expectHandoffs(0)
	c.expectNoMove()
}

func TestFaultAfterABulkLoadCausesAHandoff(t *testing.T) {
	for _, gap := range []time.Duration{0, time.Second} {
		c := newCluster(t, 1, 5, 0)
		c.byteRate = 0
		c.run(3 * time.Second)
		c.byteRate = 160e6
		c.setFault(1, fault{sendDelay: 16 * millisecond})
		c.run(10 * time.Second)
		c.byteRate = 40e6
		c.setFault(1, fault{})
		c.run(gap)
		c.setFault(1, delayAllTraffic(70*millisecond))
		c.run(time.Second)
		c.expectHandoffs(1)
	}
}

func TestSaturationEndsWithTheLoad(t *testing.T) {
	for _, leaderID := range []uint64{1, 2} {
		c := newCluster(t, 1, 5, 0)
		c.byteRate *= 3
		c.setFault(1, fault{sendDelay: 200 * millisecond})
		c.run(time.Second)
		monitor := c.members[0].monitor
		if healthStatus := monitor.GetHealthStatus(); healthStatus.HasSlowLinks() {
			t.Fatalf("verdict=%v, expected the delay to be attributed to the load", healthStatus)
		}
		c.term, c.leaderID, c.byteRate = c.term+1, leaderID, c.byteRate/6
		c.run(time.Second)
		if healthStatus := monitor.GetHealthStatus(); !healthStatus.HasSlowLinks() {
			t.Errorf("verdict=%v under leader %d after the load, expected slow links", healthStatus, leaderID)
		}
	}
}

func TestBacklogFromARiseOfTheLoadLeavesTheLeaderHealthy(t *testing.T) {
	c := newCluster(t, 1, 5, 0)
	c.byteRate *= 3
	c.setFault(1, fault{sendLimit: true})
	c.run(time.Minute)
	c.expectHandoffs(0)
	c.expectNoAlarm(0)
}

func TestSymptomsOfASaturatedInterfaceShareAHoldDownInASurge(t *testing.T) {
	addHandoff := func(code health.Code) func(*Signals) {
		return func(s *Signals) {
			s.LastHandoff = health.HandoffRecord{Term: 1, FaultKinds: getFaultKinds(health.HealthStatus{}.AddSlowness(health.Slowness{Code: code})), Time: time.Hour}
		}
	}
	checkProperty(t, func(output Output) bool { return len(output.Handoff.Successors) > 0 }, map[bool]map[string][]phase{
		true: {
			"loss after delay, no surge": {runTick(becomeLeader, addLoss, addHandoff(health.CodeLinkDelay))},
			"loss after a disk fault":    {runTick(), runTick(becomeLeader, addRequests, addLoss, addHandoff(health.CodeDiskFull))},
			"disk fault after delay":     {runTick(), runTick(becomeLeader, addRequests, addCode(health.CodeDiskFull), addHandoff(health.CodeLinkDelay))},
		},
		false: {
			"loss after delay": {runTick(), runTick(becomeLeader, addRequests, addLoss, addHandoff(health.CodeLinkDelay))},
			"delay after loss": {runTick(), runTick(becomeLeader, addRequests, addCode(health.CodeLinkDelay), addHandoff(health.CodeSendLoss))},
		},
	})
}

func TestOnlyASevereFaultDrainsAtTheUrgentRate(t *testing.T) {
	for expected, faults := range map[float64][]fault{
		gradualGoAwayRate: {delayAllTraffic(40 * millisecond), stopPeriodically(40*millisecond, 80*millisecond)},
		urgentGoAwayRate:  {delayAllTraffic(70 * millisecond), throttling, stopPeriodically(time.Second, 3*time.Second), clientLoss},
	} {
		for _, slow := range faults {
			c := newCluster(t, 1, 5, 0)
			c.setFault(1, slow)
			c.run(3 * time.Second)
			if c.getDecision(1).GoAwayRate != expected {
				t.Errorf("fault=%+v: decision=%+v, expected GoAwayRate=%v", slow, c.getDecision(1), expected)
			}
		}
	}
}

func TestDrainThatASurgeDeferredEndsWithItsSymptom(t *testing.T) {
	addSlowPeer := changePeers(1, func(peer *health.MemberStatus) { peer.Report.Mode = uint8(ModeRedirectCalls) })
	runSurge := func(symptomDuration time.Duration) []phase {
		return []phase{runTick(), runFor(symptomDuration, addRequests, addSlowPeer, addLossyClient, addLossyClient), runFor(2*time.Second, addRequests, addSlowPeer)}
	}
	checkProperty(t, func(output Output) bool { return output.Decision.IsDrained }, map[bool]map[string][]phase{
		true:  {"lasting symptom": runSurge(maxBacklogDuration + time.Second)},
		false: {"past symptom": runSurge(surgeHoldTime - time.Second)},
	})
}

func TestDrainedLeaderHandsOffDuringTheHoldDown(t *testing.T) {
	c := newCluster(t, 1, 5, 0)
	c.setFault(1, fault{sendDelay: 20 * millisecond})
	c.run(time.Second)
	c.setFault(1, fault{})
	c.expectHandoffs(1)
	c.setFault(c.leaderID, delayAllTraffic(30*millisecond))
	c.run(time.Second)
	c.expectHandoffs(2)
}

func TestOccasionalLongPausesDrainGraduallyAndOnlyOneMember(t *testing.T) {
	c, steal := newCluster(t, 1, 5, 0), stopPeriodically(70*millisecond, 700*millisecond)
	c.setFault(2, steal)
	c.run(20 * time.Second)
	if c.getDecision(2).GoAwayRate != gradualGoAwayRate {
		t.Errorf("decision=%+v, expected a gradual drain", c.getDecision(2))
	}
	c.setFault(3, steal)
	c.run(20 * time.Second)
	c.expectDrains(0, 1)
	c.setFault(3, throttling)
	c.run(time.Second)
	c.expectDrains(0, 1, 1)
}

func TestPeerThatKeepsReturningHidesNoSlowLeader(t *testing.T) {
	c := newCluster(t, 1, 5, 0)
	c.setFault(2, stopPeriodically(time.Second, 3*time.Second))
	c.run(20 * time.Second)
	c.expectHandoffs(0)
	c.setFault(1, fault{sendDelay: 40 * millisecond, queueDelay: time.Second})
	c.run(catchUpPeriod + time.Second)
	c.expectHandoffs(1)
}

func TestLargeWriteCausesNoHandoff(t *testing.T) {
	c := newCluster(t, 1, 5, 0)
	for range 3 {
		c.setFault(1, fault{isSendingLargeWrite: true, sendDelay: 50 * millisecond, queueDelay: time.Hour, sendLoss: 0.15})
		c.run(2 * time.Second)
		c.setFault(1, fault{})
		c.run(6 * time.Second)
	}
	c.expectHandoffs(0)
}

func TestLargeWritesExcuseAFaultOnlyForTheirBudget(t *testing.T) {
	for _, slow := range []fault{{sendDelay: 200 * millisecond}, {queueDelay: time.Hour}, {sendLoss: 0.3}} {
		c := newCluster(t, 1, 5, 0)
		slow.isSendingLargeWrite = true
		c.setFault(1, slow)
		c.run(largeWriteBudget + time.Second)
		c.expectHandoffs(1)
	}
}

// The links commit one put of 1.4 MB in 1.4 s, far below minSurgeByteRate.
func TestLargeWritesThatSaturateSlowLinksCauseNoHandoffUntilTheirRateFalls(t *testing.T) {
	c := newCluster(t, 1, 5, 0)
	c.byteRate = 100_000
	c.run(time.Minute)
	c.setFault(1, fault{isSendingLargeWrite: true, sendDelay: 200 * millisecond})
	for range 40 {
		c.run(1400 * millisecond)
		c.committedBytes += 1_400_000
	}
	c.expectHandoffs(0)
	c.run(3 * largeWriteBudget)
	c.expectHandoffs(1)
}

// commitLargeWrites commits one put of 1.4 MB in each period.
func (c *cluster) commitLargeWrites(period, duration time.Duration) {
	for range duration / period {
		c.run(period)
		c.committedBytes += 1_400_000
	}
}

// newSaturatedCluster returns a cluster whose leader has stayed for 20 s of saturating large writes.
func newSaturatedCluster(t *testing.T) *cluster {
	c := newCluster(t, 1, 5, 0)
	c.byteRate = 0
	c.run(time.Minute)
	c.setFault(1, fault{isSendingLargeWrite: true, sendDelay: 200 * millisecond})
	c.commitLargeWrites(500*millisecond, 20*time.Second)
	c.expectHandoffs(0)
	return c
}

func TestLinkThatSlowsDownUnderSaturatingLargeWritesCausesAHandoff(t *testing.T) {
	c := newSaturatedCluster(t)
	c.commitLargeWrites(3*time.Second, 3*largeWriteBudget)
	c.expectHandoffs(1)
}

func TestLargeCopiesExcusePausesOnlyForTheirBudget(t *testing.T) {
	c := newCluster(t, 1, 5, 0)
	c.setFault(1, fault{pauseHasLargeCopy: true, stopDuration: 300 * millisecond, stopPeriod: 400 * millisecond})
	c.run(2 * time.Second)
	c.expectHandoffs(0)
	c.run(largeWriteBudget)
	c.expectHandoffs(1)
}

// Admission paces such a flood, so the links are idle for a second at times.
func TestPacedFloodOfLargeWritesCausesNoHandoff(t *testing.T) {
	c := newCluster(t, 1, 5, 0)
	c.byteRate *= 2
	for range 10 {
		c.setFault(1, fault{isSendingLargeWrite: true})
		c.run(2 * time.Second)
		c.setFault(1, fault{isSendingLargeWrite: true, sendDelay: 100 * millisecond})
		c.run(500 * millisecond)
	}
	c.expectHandoffs(0)
}

func TestTwoWayLossThatBeginsUnderSaturatingLargeWritesCausesAHandoff(t *testing.T) {
	checkHandoffAfterRisingLoss(t, 0.3)
}

// checkHandoffAfterRisingLoss raises the outbound loss of a saturated leader from 10% to 30%, and its inbound loss from 0 to receiveLoss.
func checkHandoffAfterRisingLoss(t *testing.T, receiveLoss float64) {
	for seed := range uint64(10) {
		c := newCluster(t, seed, 5, 0)
		c.byteRate = 0
		c.run(10 * time.Second)
		c.setFault(1, fault{isSendingLargeWrite: true, sendDelay: 200 * millisecond, sendLoss: 0.1})
		c.commitLargeWrites(500*millisecond, 20*time.Second)
		c.expectHandoffs(0)
		c.setFault(1, fault{isSendingLargeWrite: true, sendDelay: 200 * millisecond, sendLoss: 0.3, receiveLoss: receiveLoss})
		c.commitLargeWrites(600*millisecond, 1800*millisecond)
		c.expectHandoffs(1)
	}
}

// Bug 602: the loss is outbound only.
func TestLossThatBeginsUnderSaturatingLargeWritesCausesAHandoff(t *testing.T) {
	c := newSaturatedCluster(t)
	c.setFault(1, fault{isSendingLargeWrite: true, sendDelay: 200 * millisecond, sendLoss: 0.3})
	c.commitLargeWrites(600*millisecond, 3*largeWriteBudget)
	if c.leaderID == 1 {
		t.Error("the lossy leader has kept its term")
	}
}

// TCP can keep the queue full, which drops probes and lowers no rate.
func TestOutboundLossThatDoesNotSlowLargeWritesCausesNoHandoff(t *testing.T) {
	for seed, losslessDuration := range []time.Duration{time.Second, 5 * time.Second, 20 * time.Second} {
		c := newCluster(t, uint64(seed), 5, 0)
		c.byteRate = 0
		c.run(10 * time.Second)
		c.setFault(1, fault{isSendingLargeWrite: true, sendDelay: 200 * millisecond})
		c.commitLargeWrites(500*millisecond, losslessDuration)
		c.setFault(1, fault{isSendingLargeWrite: true, sendDelay: 200 * millisecond, sendLoss: 0.4})
		c.commitLargeWrites(500*millisecond, 30*time.Second)
		c.expectHandoffs(0)
	}
}
