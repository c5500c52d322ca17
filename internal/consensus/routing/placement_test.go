package routing

import (
	"slices"
	"testing"
	"time"
)

// newZonedCluster has members 1 and 2 in zone a, 3 and 4 in zone b, and 5 in zone c.
func newZonedCluster(t *testing.T, initialFaults ...fault) *cluster {
	c := newCluster(t, 1, 5, 0, initialFaults...)
	for i, zone := range []string{"a", "a", "b", "b", "c"} {
		c.placements.Members[i].Zone = zone
	}
	return c
}

func (c *cluster) setPriorities(priorities ...int16) {
	for i, priority := range priorities {
		c.placements.Members[i].LeaderPriority = priority
	}
}

// moveLeader is an operator's MoveLeader.
func (c *cluster) moveLeader(id uint64) {
	monitor := c.members[c.leaderID-1].monitor
	monitor.SetLastHandoff(RecordOperatorHandoff(monitor.GetLastHandoff(), c.term))
	c.run(200 * millisecond)
	c.term, c.leaderID = c.term+1, id
}

func (c *cluster) expectLeader(handoffCount int, expectedIDs ...uint64) {
	c.t.Helper()
	c.expectHandoffs(handoffCount)
	if !slices.Contains(expectedIDs, c.leaderID) {
		c.t.Fatalf("the leader is %d at %v, expected one of %v", c.leaderID, c.now, expectedIDs)
	}
}

var zoneFaults = map[string]fault{
	"disk stalls": periodicStall, "disk hang": delayEverySync(time.Hour), "loss": heavyLoss, "delay": delayAllTraffic(200 * millisecond), "CPU quota": throttling,
}

// The other members have slightly slower disks, so that only its zone keeps member 2 from being the best successor.
func TestSlowZoneLosesTheLeadershipOnce(t *testing.T) {
	for name, slow := range zoneFaults {
		for _, offset := range []time.Duration{0, 2 * time.Second} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				slower := delayEverySync(5 * millisecond)
				c := newZonedCluster(t, fault{}, fault{}, slower, slower, slower)
				c.setPriorities(1, 1)
				c.setFault(1, slow)
				c.run(offset)
				c.setFault(2, slow)
				c.run(45 * time.Second)
				c.expectLeader(1, 3, 4, 5)
				for _, m := range c.members {
					if m.alarm.IsHealthy() != (m.id > 2) {
						t.Errorf("member %d had the verdict %v", m.id, m.alarm)
					}
				}
				if slow.clientDelay+slow.stopPeriod > 0 {
					c.expectDrains(1, 1)
				}
			})
		}
	}
}

func TestSlowZoneOfFollowersMovesNoLeadership(t *testing.T) {
	for name, slow := range zoneFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newZonedCluster(t)
			c.setFault(3, slow)
			c.setFault(4, slow)
			c.run(20 * time.Second)
			c.expectLeader(0, 1)
		})
	}
}

// The calls that two members redirect to each other can look like a surge too.
func TestDelayedZoneLeavesItsClientsDuringASurge(t *testing.T) {
	c := newZonedCluster(t)
	for _, m := range c.members {
		m.signals.Clients.Arrivals.RequestCount = 10_000
	}
	c.run(100 * millisecond)
	c.setFault(3, delayAllTraffic(200*millisecond))
	c.setFault(4, delayAllTraffic(200*millisecond))
	c.run(2 * time.Second)
	for _, m := range c.members[2:4] {
		if decision := m.output.Decision; !m.policy.surges.isSurging || !decision.MayRedirect || decision.MoveRate == 0 {
			t.Errorf("member %d has the decision %+v, expected it to redirect and drain in a surge", m.id, decision)
		}
	}
}

func TestSlowMajorityOfZonesMovesNothing(t *testing.T) {
	for name, slow := range zoneFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newZonedCluster(t)
			for id := range uint64(4) {
				c.setFault(id+1, slow)
			}
			c.run(20 * time.Second)
			c.expectLeader(0, 1)
			c.expectNoMove()
		})
	}
}

func TestFaultyLeaderPrefersItsZoneToAFarOne(t *testing.T) {
	far := delayAllTraffic(70 * millisecond)
	c := newZonedCluster(t, fault{}, fault{}, fault{}, far, far)
	c.placements.Members[2].Zone = "a"
	c.setFault(1, periodicStall)
	c.run(10 * time.Second)
	c.expectLeader(1, 2, 3)
}

func TestLeaderAtAModerateDistanceStays(t *testing.T) {
	for _, distance := range []time.Duration{18 * millisecond, 40 * millisecond} {
		c := newZonedCluster(t, delayAllTraffic(distance))
		c.run(20 * time.Second)
		c.expectNoAlarm(0)
		c.expectLeader(0, 1)
		c.setFault(1, delayAllTraffic(distance+50*millisecond))
		c.run(time.Second)
		c.expectHandoffs(1)
	}
}

// The member reads its clock, is paused, and then reads the probes that arrived meanwhile.
func TestPauseBeforeReadingProbesKeepsTheDistance(t *testing.T) {
	c := newZonedCluster(t, fault{}, delayAllTraffic(18*millisecond))
	far, staleTime := c.members[1], c.now
	far.resumeAt = c.now + 100*millisecond
	c.run(100 * millisecond)
	c.readProbes(far, staleTime)
	c.run(5 * time.Second)
	c.expectNoAlarm(0)
}

func TestChosenLeaderStaysAtAnyDistance(t *testing.T) {
	for name, choose := range map[string]func(*cluster){
		"MoveLeader": func(c *cluster) { c.moveLeader(2) },
		"priority":   func(c *cluster) { c.setPriorities(0, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newZonedCluster(t, fault{}, delayAllTraffic(150*millisecond))
			choose(c)
			c.run(30 * time.Second)
			c.expectNoAlarm(0)
			if c.leaderID != 2 {
				t.Errorf("the leader is %d after the handoffs %v, expected 2", c.leaderID, c.handoffs)
			}
		})
	}
}

func TestLeadershipReturnsToItsPriorityAfterTheFault(t *testing.T) {
	c := newZonedCluster(t)
	c.setPriorities(0, 0, 2, 1)
	c.run(10 * time.Second)
	c.expectLeader(1, 3)
	c.run(10 * time.Second)
	c.setFault(3, periodicStall)
	c.run(2 * time.Minute)
	c.expectLeader(2, 1, 2, 5)
	c.setFault(3, fault{})
	c.run(30 * time.Second)
	c.expectHandoffs(2)
	c.run(15 * time.Second)
	c.expectLeader(3, 3)
}

func TestLostVoterDoesNotBlockTheNextPriority(t *testing.T) {
	c := newZonedCluster(t)
	c.setFault(3, fault{isDead: true})
	c.setPriorities(0, 0, 2, 1)
	c.run(lostVoterTimeout - time.Second)
	c.expectLeader(0, 1)
	c.run(2 * time.Second)
	c.expectLeader(1, 4)
}

func TestRecurringFaultOfThePreferredLeaderStopsItsReturns(t *testing.T) {
	for name, injectFault := range map[string]func(*cluster){
		"stall": func(c *cluster) { c.setFault(1, periodicStall) },
		"election without a verdict": func(c *cluster) {
			if c.leaderID == 1 {
				c.term, c.leaderID = c.term+1, 5
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newZonedCluster(t)
			c.setPriorities(1)
			c.run(10 * time.Second)
			for range 8 {
				injectFault(c)
				c.run(time.Second)
				c.setFault(1, fault{})
				c.run(time.Minute)
			}
			// Without a health status, only the loss of the leadership counts, so the waits are 30, 90 and 270 s.
			if returnCount := len(slices.DeleteFunc(c.handoffs, func(h Handoff) bool { return h.Cause == "" })); returnCount < 1 || returnCount > 3 {
				t.Errorf("%d returns in 8 periods, expected 1 to 3", returnCount)
			}
		})
	}
}

func TestMoveLeaderOutlastsPrioritiesUntilOneChanges(t *testing.T) {
	c := newZonedCluster(t)
	c.setPriorities(1)
	c.run(time.Second)
	c.moveLeader(3)
	c.run(time.Minute)
	c.expectLeader(0, 3)
	c.setPriorities(2)
	c.run(time.Second)
	c.expectLeader(1, 1)
}

func TestCordonedZoneGivesUpLeadershipAndClients(t *testing.T) {
	c := newZonedCluster(t)
	c.setPriorities(1, 1)
	for _, m := range c.members {
		m.signals.Clients.WatchStreamCount = 40_000
	}
	c.placements.Members[0].IsCordoned, c.placements.Members[1].IsCordoned = true, true
	c.run(2 * time.Minute)
	c.expectLeader(1, 3, 4, 5)
	c.expectDrains(1, 1)
	// Each client has a watch stream and a keepalive stream.
	if decision := c.getDecision(1); !decision.IsDrained || 80_000/decision.MoveRate > 20 {
		t.Errorf("decision=%+v, expected a drain within 20 s", decision)
	}
	c.placements.Members[0].IsCordoned = false
	c.run(100 * millisecond)
	if c.getDecision(1).IsDrained || !c.getDecision(2).IsDrained {
		t.Errorf("decisions are %+v and %+v, expected only member 2 to be drained", c.getDecision(1), c.getDecision(2))
	}
}

func TestCordonLeavesTheDrainBudgetToAFaultyMember(t *testing.T) {
	c := newZonedCluster(t)
	c.placements.Members[2].IsCordoned, c.placements.Members[3].IsCordoned = true, true
	c.run(time.Second)
	c.setFault(5, throttling)
	c.run(5 * time.Second)
	if !c.getDecision(5).IsDrained {
		t.Errorf("decision=%+v, expected a drain", c.getDecision(5))
	}
	c.setFault(5, fault{})
	c.run(time.Minute)
	c.expectDrains(0, 0, 2, 2, 1)
}

// moveDelay gives a delay to the result of selectFaultTarget for each period, and returns the share of the time for which it affected a member that served or led.
func (c *cluster) moveDelay(period time.Duration, selectFaultTarget func(previous uint64) uint64) float64 {
	const duration = time.Minute
	var exposedTime time.Duration
	faultTarget := c.leaderID
	for range duration / period {
		c.setFault(faultTarget, fault{sendDelay: 200 * millisecond})
		c.members[faultTarget-1].signals.Clients.Arrivals.RequestCount += 10_000 // The previous fault target's redirects look like a surge.
		for end := c.now + period; c.now < end; c.run(step) {
			if decision := c.getDecision(faultTarget); c.leaderID == faultTarget || decision.Mode == ModeServe || !decision.MayRedirect {
				exposedTime += step
			}
		}
		c.setFault(faultTarget, fault{})
		faultTarget = selectFaultTarget(faultTarget)
	}
	return float64(exposedTime) / float64(duration)
}

func TestMovingDelayIsMasked(t *testing.T) {
	c := newZonedCluster(t)
	if share := c.moveDelay(2*time.Second, func(previous uint64) uint64 { return previous%5 + 1 }); share > 0.1 {
		t.Errorf("a rotating delay had an effect for %.0f%% of the time, expected at most 10%%", 100*share)
	}
	c = newZonedCluster(t)
	if share := c.moveDelay(5*time.Second, func(uint64) uint64 { return c.leaderID }); share > 0.04 {
		t.Errorf("a delay of each leader had an effect for %.0f%% of the time, expected at most 4%%", 100*share)
	}
}

func TestHandoffsForAMovingDelayPauseForAnOverdueLease(t *testing.T) {
	c := newZonedCluster(t)
	c.hasOverdueLease = true
	c.moveDelay(5*time.Second, func(uint64) uint64 { return c.leaderID })
	c.expectHandoffs(3) // after 0, 10 and 30 s
}

func TestDelayThatFollowsTheLeadershipKeepsTheHoldDown(t *testing.T) {
	c := newZonedCluster(t)
	c.moveDelay(100*millisecond, func(uint64) uint64 { return c.leaderID })
	c.expectHandoffs(3)
}
