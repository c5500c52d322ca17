package routing

import (
	"math/rand/v2"
	"testing"
	"time"
)

const millisecond = time.Millisecond

func delayAllTraffic(roundTrip time.Duration) fault {
	return fault{sendDelay: roundTrip / 2, receiveDelay: roundTrip / 2, clientDelay: roundTrip}
}

func stopPeriodically(duration, period time.Duration) fault {
	return fault{stopDuration: duration, stopPeriod: period}
}

var (
	clientLoss = fault{slowClientShare: 0.8}
	throttling = stopPeriodically(150*millisecond, 200*millisecond)
)

// expectDrains compares each member's number of drains with expectedCounts, or 0 beyond its end.
func (c *cluster) expectDrains(expectedCounts ...int) {
	c.t.Helper()
	expectedCounts = append(expectedCounts, make([]int, len(c.members))...)
	for i, m := range c.members {
		if len(m.drainTimes) != expectedCounts[i] {
			c.t.Fatalf("member %d drained at %v, expected %d drains", m.id, m.drainTimes, expectedCounts[i])
		}
	}
}

func (c *cluster) expectNoMove() {
	c.t.Helper()
	c.expectDrains()
	for _, m := range c.members {
		if m.hasMoved {
			c.t.Errorf("member %d moved streams", m.id)
		}
	}
}

func (c *cluster) getDecision(id uint64) Decision { return c.members[id-1].output.Decision }

func TestSlowMemberDrainsOnceAndReturnsAfterItsRecovery(t *testing.T) {
	for name, slow := range map[string]fault{
		"stopped for 1 s of 3 s":    stopPeriodically(time.Second, 3*time.Second),
		"stopped for 150 of 200 ms": throttling,
		"20% CPU quota":             {stopDuration: 80 * millisecond, stopPeriod: 100 * millisecond, isCPUCongested: true},
		"5% CPU quota":              {stopDuration: 95 * millisecond, stopPeriod: 100 * millisecond, isCPUCongested: true},
		"1% CPU quota":              stopPeriodically(495*millisecond, 500*millisecond),
		"200 ms delay":              delayAllTraffic(200 * millisecond),
		"70 ms delay":               delayAllTraffic(70 * millisecond),
		"30 ms delay":               delayAllTraffic(30 * millisecond),
		"bandwidth cap":             {queueDelay: time.Hour, clientDelay: 50 * millisecond},
		"loss on the client port":   clientLoss,
	} {
		for id, timeout := range map[uint64]time.Duration{1: 500 * millisecond, 2: 3 * time.Second} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, id, 5, 0)
				start, isHandoffExpected := c.now, id == 1 && slow.slowClientShare == 0
				c.setFault(id, slow)
				// A member that runs for one tick between pauses needs three of them.
				c.run(max(timeout, slow.stopDuration+100*millisecond))
				if slow.stopPeriod == 500*millisecond {
					c.run(2 * slow.stopPeriod)
				}
				if decision := c.getDecision(id); !decision.IsDrained || decision.MoveRate == 0 || decision.Mode == ModeServe || (c.leaderID != 1) != isHandoffExpected {
					t.Errorf("member %d has the decision %+v after %v, and the leader is %d", id, decision, c.now-start, c.leaderID)
				}
				c.run(50 * time.Second)
				c.setFault(id, fault{})
				c.run(25 * time.Second)
				c.expectDrains(int(2-id), int(id-1))
				if isHandoffExpected {
					c.expectHandoffs(1)
				} else {
					c.expectHandoffs(0)
				}
				if decision := c.getDecision(id); decision.IsDrained || decision.Mode != ModeServe {
					t.Errorf("decision=%+v after the recovery", decision)
				}
			})
		}
	}
}

func TestMildlySlowLeaderHandsOffAndKeepsItsClients(t *testing.T) {
	for name, slow := range map[string]fault{
		"20 ms delay": {sendDelay: 20 * millisecond}, "40 ms delay": {sendDelay: 40 * millisecond},
		"30% steal": stopPeriodically(14*millisecond, 47*millisecond), "55% steal": stopPeriodically(20*millisecond, 37*millisecond),
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 5, 0)
			c.setFault(1, slow)
			c.run(500 * millisecond)
			if slow.stopPeriod != 0 {
				c.run(2500 * millisecond)
			}
			c.expectHandoffs(1)
			c.run(30 * time.Second)
			c.expectHandoffs(1)
			c.expectNoMove()
		})
	}
}

func TestSharedSlownessMovesNothing(t *testing.T) {
	for name, shared := range map[string]fault{
		"250 ms between all members": {sendDelay: 125 * millisecond, clientDelay: 250 * millisecond},
		"600 ms between all members": {sendDelay: 300 * millisecond, clientDelay: 600 * millisecond},
		"one stopped machine":        stopPeriodically(time.Second, 3*time.Second),
		"one CPU quota":              throttling,
		"saturated CPUs":             pauseEveryTick(120 * millisecond),
		"lossy clients":              clientLoss,
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 5, 0)
			for _, m := range c.members {
				c.setFault(m.id, shared)
			}
			c.run(30 * time.Second)
			for _, m := range c.members {
				c.setFault(m.id, fault{})
			}
			c.run(3 * time.Second)
			c.expectHandoffs(0)
			c.expectNoMove()
		})
	}
}

func TestHarmlessSymptomOfTheLeaderMovesNothing(t *testing.T) {
	for name, harmless := range map[string]fault{
		"timers 2 ms late":          {getPause: func(*rand.Rand) time.Duration { return 12 * millisecond }},
		"a pause of 150 ms in 20 s": stopPeriodically(150*millisecond, 20*time.Second),
		"8 ms delay":                delayAllTraffic(8 * millisecond),
		"some lossy clients":        {slowClientShare: 0.2},
		"probes in the run queue":   {receiveDelay: 60 * millisecond, clientDelay: 60 * millisecond, isCPUCongested: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 5, 0)
			c.setFault(1, harmless)
			c.run(30 * time.Second)
			c.expectHandoffs(0)
			c.expectNoMove()
		})
	}
}

func TestLoadThatSaturatesTheLeadersInterfaceMovesNothing(t *testing.T) {
	c := newCluster(t, 1, 5, 0)
	c.byteRate *= 3
	c.setFault(1, fault{queueDelay: time.Second, sendDelay: 40 * millisecond, sendLoss: 0.1, slowClientShare: 0.5, clientDelay: 40 * millisecond})
	c.run(time.Minute)
	c.expectHandoffs(0)
	c.expectNoMove()
}

func TestFaultRemainsOneWhenTheLoadRises(t *testing.T) {
	c := newCluster(t, 1, 5, 0)
	c.setFault(2, delayAllTraffic(70*millisecond))
	c.run(time.Second)
	c.byteRate *= 3
	c.run(80 * time.Second)
	if !c.getDecision(2).IsDrained {
		t.Error("the member readmitted its clients during the fault")
	}
	c.expectDrains(0, 1)
}

func TestMemberAtAFarSiteHandsOffAndServes(t *testing.T) {
	c := newCluster(t, 1, 5, 0, delayAllTraffic(150*millisecond))
	c.run(30 * time.Second)
	c.expectHandoffs(1)
	c.expectNoMove()
	if decision := c.getDecision(1); decision.Mode != ModeServe {
		t.Errorf("decision=%+v, expected it to serve", decision)
	}
}

func TestMemberKeepsClientsThatAreFarFromItsPeers(t *testing.T) {
	far := fault{clientDelay: 150 * millisecond}
	c := newCluster(t, 1, 3, 0, far, far)
	c.setFault(3, fault{sendDelay: 150 * millisecond})
	c.run(5 * time.Second)
	c.expectNoMove()
	if c.getDecision(3).Mode != ModeServe {
		t.Errorf("decision=%+v, expected it to serve", c.getDecision(3))
	}
}

func TestLagAndBacklogOfAFewRoundTripsMoveNothing(t *testing.T) {
	far := fault{sendDelay: 125 * millisecond}
	c := newCluster(t, 1, 3, 0, far, far, far)
	c.handoffs, far.lag = nil, 700*millisecond // Member 1 led before the first probe arrived.
	c.setFault(3, far)
	c.setFault(c.leaderID, fault{sendDelay: far.sendDelay, queueDelay: 2 * time.Second})
	c.run(3 * time.Second)
	c.expectHandoffs(0)
	c.expectNoMove()
}

func TestFarLeaderStaysWithoutAFasterSuccessor(t *testing.T) {
	full, far := fault{isDiskFull: true}, fault{sendDelay: 40 * millisecond}
	newCluster(t, 1, 5, 0, far, far, full, full, full).expectHandoffs(0)
}

func TestSlowPeerLinksRedirectNearClientsWithoutADrain(t *testing.T) {
	for delay, expected := range map[time.Duration]Mode{20 * millisecond: ModeServe, 70 * millisecond: ModeRedirectCalls, 200 * millisecond: ModeRedirectAll} {
		c := newCluster(t, 1, 5, 0)
		c.setFault(2, fault{sendDelay: delay})
		c.run(10 * time.Second)
		c.expectDrains()
		if decision := c.getDecision(2); decision.Mode != expected || !decision.MayRedirect || (decision.MoveRate > 0) != (expected == ModeRedirectAll) {
			t.Errorf("delay=%v: decision=%+v, expected mode %v", delay, decision, expected)
		}
	}
}

func TestTwoSlowMembersDrainButThreeDoNot(t *testing.T) {
	c := newCluster(t, 1, 5, 0)
	c.setFault(1, throttling)
	c.setFault(2, delayAllTraffic(200*millisecond))
	c.run(3 * time.Second)
	c.expectDrains(1, 1)
	c.expectHandoffs(1)
	if rate := c.getDecision(1).MoveRate + c.getDecision(2).MoveRate; rate != ClusterMoveRate {
		t.Errorf("the sum of MoveRate is %v, expected %v", rate, ClusterMoveRate)
	}
	c.setFault(3, clientLoss)
	c.run(10 * time.Second)
	c.expectDrains(1, 1)
}

func TestFluctuatingFaultDrainsOnce(t *testing.T) {
	for _, slow := range []fault{throttling, delayAllTraffic(200 * millisecond), {sendLoss: 0.1, receiveLoss: 0.1}} {
		c := newCluster(t, 1, 5, 0)
		c.setFault(1, throttling)
		for range 9 {
			c.run(4 * time.Second)
			c.setFault(1, fault{})
			c.run(6 * time.Second)
			c.setFault(1, slow)
		}
		c.expectDrains(1)
		c.expectHandoffs(1)
		if !c.getDecision(1).IsDrained {
			t.Errorf("the member readmitted its clients during the fault %+v", slow)
		}
	}
}

func TestFaultThatNeedsClientsIsRetestedWithBackoff(t *testing.T) {
	c := newCluster(t, 1, 3, 0)
	for c.now < 200*time.Second {
		c.setFault(2, clientLoss)
		if c.getDecision(2).IsDrained {
			c.setFault(2, fault{})
		}
		c.run(50 * millisecond)
	}
	c.expectDrains(0, 3) // after 0, 60 and 180 s
}

// moveStreams runs the cluster with clients that resume each ended stream on a random member.
func (c *cluster) moveStreams(duration time.Duration) {
	for range duration / time.Second {
		c.run(time.Second)
		totalRate := 0.0
		for _, m := range c.members {
			totalRate += m.output.Decision.RebalanceRate
			for range int(m.output.Decision.RebalanceRate) {
				m.signals.Clients.WatchStreamCount--
				c.members[c.random.IntN(len(c.members))].signals.Clients.WatchStreamCount++
			}
			m.signals.Clients.MovableStreamCount = m.signals.Clients.WatchStreamCount
		}
		if totalRate > ClusterMoveRate/2 {
			c.t.Fatalf("the members move %v streams per second", totalRate)
		}
	}
}

func TestStreamsReturnOnlyAfterARecovery(t *testing.T) {
	for _, streamCount := range []int{200, 80_000} {
		c := newCluster(t, 1, 5, 0)
		for _, m := range c.members[:4] {
			m.signals.Clients.WatchStreamCount = streamCount / 4
		}
		c.moveStreams(2 * time.Second)
		c.setFault(5, fault{isDead: true})
		c.moveStreams(2 * time.Second)
		c.expectNoMove()
		c.restartMember(5)
		c.moveStreams(100 * time.Second)
		for _, m := range c.members {
			if share := float64(5*m.signals.Clients.WatchStreamCount) / float64(streamCount); share < balancedShare || share > 1.2 || m.output.Decision.RebalanceRate != 0 {
				t.Errorf("member %d has %.2f of its share of %d streams, and the decision %+v", m.id, share, streamCount, m.output.Decision)
			}
		}
	}
}

func TestResetEndsADrainAndMovesNoStream(t *testing.T) {
	c := newCluster(t, 1, 3, 0)
	c.members[0].signals.Clients = Clients{WatchStreamCount: 100, MovableStreamCount: 100}
	c.members[0].policy.Reset()
	c.run(time.Second)
	c.expectNoMove()
	c.setFault(2, throttling)
	c.run(time.Second)
	c.setFault(2, fault{})
	c.members[1].policy.Reset()
	c.run(time.Second)
	c.expectDrains(0, 1)
	if c.getDecision(2).IsDrained {
		t.Error("the member is still drained after Reset")
	}
}
