package routing

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
)

var probeCount = flag.Uint64("trials", 1, "seeded trials per fault and cluster size")

func delayEverySync(delay time.Duration) fault {
	return fault{getSyncDelay: func(*rand.Rand, time.Duration) time.Duration { return delay }}
}

func pauseEveryTick(maximum time.Duration) fault {
	return fault{getPause: func(random *rand.Rand) time.Duration { return time.Duration(random.Int64N(int64(maximum))) }}
}

var (
	syncTail = fault{getSyncDelay: func(random *rand.Rand, _ time.Duration) time.Duration {
		if random.IntN(50) == 0 {
			return 300 * time.Millisecond
		}
		return 0
	}}
	periodicStall = fault{getSyncDelay: func(_ *rand.Rand, now time.Duration) time.Duration {
		return max(time.Second-now%(3*time.Second), 0)
	}}
	heavyLoss = fault{sendLoss: 0.3, receiveLoss: 0.3}
)

var singleFaults = []struct {
	name     string
	fault    fault
	expected health.Code
	// timeout bounds the simulated time to the first health status.
	timeout time.Duration
}{
	{"2% of syncs 300 ms", syncTail, health.CodeDiskSlow, 4 * time.Second},
	{"every sync 300 ms", delayEverySync(300 * time.Millisecond), health.CodeDiskSlow, time.Second},
	{"1 s stall every 3 s", periodicStall, health.CodeDiskStalled, 600 * time.Millisecond},
	{"disk hang", delayEverySync(time.Hour), health.CodeDiskHung, 600 * time.Millisecond},
	{"disk full", fault{isDiskFull: true}, health.CodeDiskFull, 20 * time.Millisecond},
	{"30% loss both ways", heavyLoss, health.CodeSendLoss, 1500 * time.Millisecond},
	{"30% loss outbound", fault{sendLoss: 0.3}, health.CodeSendLoss, 1500 * time.Millisecond},
	{"30% loss inbound", fault{receiveLoss: 0.3}, health.CodeReceiveLoss, 1500 * time.Millisecond},
	{"5% loss both ways", fault{sendLoss: 0.05, receiveLoss: 0.05}, health.CodeHealthy, 12 * time.Second},
	{"bursty loss", fault{isBursty: true}, health.CodeReceiveLoss, 1500 * time.Millisecond},
	{"200 ms delay", fault{sendDelay: 200 * time.Millisecond}, health.CodeLinkDelay, 150 * time.Millisecond},
	{"outbound cap", fault{sendLimit: true}, health.CodeSendBacklog, 500 * time.Millisecond},
	{"inbound cap", fault{receiveLimit: true}, health.CodeSendBacklog, 500 * time.Millisecond},
	{"outbound cap and CPU congestion", fault{sendLimit: true, isCPUCongested: true}, health.CodeSendBacklog, 2500 * time.Millisecond},
	{"200 ms delay and CPU congestion", fault{sendDelay: 200 * time.Millisecond, isCPUCongested: true}, health.CodeLinkDelay, 300 * time.Millisecond},
	{"outbound partition", fault{sendLoss: 1}, health.CodeSendBlocked, 600 * time.Millisecond},
	{"CPU starvation", pauseEveryTick(200 * time.Millisecond), health.CodeCPUStarved, 5 * time.Second},
}

// The fault starts on a follower, which must move nothing. After its recovery it
// starts on the leader, which must hand off once and not get leadership back.
func TestSingleFaultIsAttributedToItsMember(t *testing.T) {
	for _, test := range singleFaults {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			for _, size := range [][2]int{{3, 0}, {5, 0}, {7, 1}} {
				var detectionTimes []time.Duration
				for seed := range *probeCount {
					for _, faultyID := range []uint64{2, 1} {
						c := newCluster(t, seed*2+faultyID, size[0], size[1])
						faulty, start := c.members[faultyID-1], c.now
						c.setFault(faultyID, test.fault)
						c.run(max(test.timeout, 6*time.Second))
						healthStatus := faulty.monitor.GetHealthStatus()
						if faulty.alarm.IsHealthy() || faulty.alarmAt-start > test.timeout || (test.expected != health.CodeHealthy && !healthStatus.Has(test.expected)) {
							t.Errorf("voters=%d seed=%d: first verdict %q after %v, then %q; expected %v within %v",
								size[0], seed, faulty.alarm, faulty.alarmAt-start, healthStatus, test.expected, test.timeout)
						}
						detectionTimes = append(detectionTimes, faulty.alarmAt-start)
						c.setFault(faultyID, fault{})
						c.run(time.Second)
						c.expectNoAlarm(faultyID)
						c.expectHandoffs(int(2 - faultyID))
					}
				}
				slices.Sort(detectionTimes)
				t.Logf("voters=%d detection median=%v max=%v", size[0], detectionTimes[len(detectionTimes)/2], slices.Max(detectionTimes))
			}
		})
	}
}

func TestSharedFaultDegradesNoMember(t *testing.T) {
	slowDisk := fault{getSyncDelay: func(random *rand.Rand, _ time.Duration) time.Duration { return 10 * drawHealthySync(random) }}
	for name, shared := range map[string]fault{
		"healthy":             {},
		"disks 10x slower":    slowDisk,
		"every sync 300 ms":   delayEverySync(300 * time.Millisecond),
		"2% of syncs 300 ms":  syncTail,
		"1 s stall every 3 s": periodicStall,
		"1% loss":             {sendLoss: 0.01},
		"30% loss":            {sendLoss: 0.3},
		"100 ms delay":        {sendDelay: 100 * time.Millisecond},
		"saturated CPUs":      pauseEveryTick(120 * time.Millisecond),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, voterCount := range []int{3, 5} {
				for seed := range *probeCount {
					c := newCluster(t, seed, voterCount, 0)
					for _, m := range c.members {
						c.setFault(m.id, shared)
					}
					c.run(30 * time.Second)
					c.expectNoAlarm(0)
					c.expectHandoffs(0)
				}
			}
		})
	}
}

// Peers report a delay on every link only after that delay, so the leader can
// report itself as degraded first. The hold-down must then keep leadership where it is.
func TestSuddenSharedDelayCausesAtMostOneHandoff(t *testing.T) {
	c := newCluster(t, 1, 5, 0)
	for _, m := range c.members {
		c.setFault(m.id, fault{sendDelay: 300 * time.Millisecond})
	}
	c.run(30 * time.Second)
	if healthStatus := c.members[0].monitor.GetHealthStatus(); len(c.handoffs) > 1 || !healthStatus.IsHealthy() {
		t.Errorf("handoffs=%v, final verdict=%q", c.handoffs, healthStatus)
	}
}

func TestLossIsFoundAboveBackground(t *testing.T) {
	c := newCluster(t, 1, 5, 0)
	for _, m := range c.members {
		c.setFault(m.id, fault{sendLoss: 0.01})
	}
	c.setFault(1, fault{sendLoss: 0.06, receiveLoss: 0.05})
	c.run(15 * time.Second)
	c.expectNoAlarm(1)
	c.expectHandoffs(1)
}

func TestOneLossyPeerDoesNotMaskLeadersLoss(t *testing.T) {
	for _, loss := range []float64{0.05, 0.3} {
		c := newCluster(t, 1, 5, 0)
		c.setFault(2, fault{sendLoss: 0.7, receiveLoss: 0.7})
		c.run(5 * time.Second)
		c.setFault(1, fault{sendLoss: loss, receiveLoss: loss})
		c.run(12 * time.Second)
		c.expectHandoffs(1)
	}
}

func TestOneLinkDegradesNeitherEnd(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		c := newCluster(t, 1, voterCount, 0)
		c.setFault(1, fault{blockedPeer: 2})
		c.run(3 * time.Second)
		if status, _ := c.members[1].monitor.GetPeer(c.now, 1); status.HealthStatus.Code != health.CodeUnresponsive || status.Inactivity < 2*time.Second {
			t.Errorf("member 2 sees member 1 as %+v, expected silent", status)
		}
		c.setFault(2, fault{blockedPeer: 1})
		c.run(3 * time.Second)
		c.setFault(1, fault{})
		c.setFault(2, fault{})
		c.run(3 * time.Second)
		c.expectNoAlarm(0)
	}
}

func TestTwoMembersCompareDisksButNotLinks(t *testing.T) {
	c := newCluster(t, 1, 2, 0)
	c.setFault(2, heavyLoss)
	c.run(10 * time.Second)
	c.expectNoAlarm(0)
	c.setFault(2, fault{})
	c.setFault(1, periodicStall)
	c.run(time.Second)
	c.expectHandoffs(1)
}

func TestFaultyLearnersDoNotDegradeVoters(t *testing.T) {
	c := newCluster(t, 1, 3, 4)
	for id := uint64(4); id <= 7; id++ {
		c.setFault(id, fault{sendLoss: 0.3, receiveLoss: 0.3, sendDelay: 200 * time.Millisecond})
	}
	c.run(5 * time.Second)
	for _, m := range c.members {
		if isLearner := m.id >= 4; m.alarm.IsHealthy() == isLearner {
			t.Errorf("member %d: isLearner=%t, first verdict %q", m.id, isLearner, m.alarm)
		}
	}
}

func TestInboundPartitionIsolatesOnlyItsMember(t *testing.T) {
	c := newCluster(t, 1, 5, 0)
	c.setFault(2, fault{receiveLoss: 1})
	c.run(time.Second)
	if status, _ := c.members[0].monitor.GetPeer(c.now, 2); status.HealthStatus.String() != "isolated silent_voters=4 threshold=3" {
		t.Errorf("verdict=%q", status.HealthStatus)
	}
	c.expectNoAlarm(2)
}

func TestPausesAndRestartsDegradeNoOtherMember(t *testing.T) {
	c := newCluster(t, 1, 5, 0)
	for _, pause := range []time.Duration{150 * time.Millisecond, 350 * time.Millisecond, time.Second, 600 * time.Millisecond} {
		c.members[0].resumeAt = c.now + pause
		c.run(3 * time.Second)
		if pause < 200*time.Millisecond { // A longer pause makes its own member slow.
			c.expectNoAlarm(0)
		}
		c.setFault(2, fault{isDead: true})
		c.setFault(3, fault{isDead: true})
		c.run(pause)
		c.restartMember(2)
		c.restartMember(3)
	}
	c.run(time.Second)
	c.expectNoAlarm(1)
}

func TestPeriodicStallStaysOneFault(t *testing.T) {
	c := newCluster(t, 1, 5, 0)
	c.setFault(2, periodicStall)
	c.run(30 * time.Second)
	monitor := c.members[1].monitor
	if healthStatus := monitor.GetHealthStatus(); healthStatus.Code != health.CodeDiskStalled || healthStatus.Duration < 29*time.Second || !healthStatus.HasDiskFault() || healthStatus.HasLinkFault() {
		t.Errorf("verdict=%q for %v, expected one disk_stalled for 29 s", healthStatus, healthStatus.Duration)
	}
	c.setFault(2, fault{})
	c.run(health.DefaultHealthyWindow)
	if healthStatus := monitor.GetHealthStatus(); !healthStatus.IsHealthy() {
		t.Errorf("verdict=%q after the healthy window", healthStatus)
	}
}

func TestBacklogThatFollowsLeadershipCausesOneHandoff(t *testing.T) {
	c := newCluster(t, 1, 5, 0)
	for range 600 {
		for _, m := range c.members {
			if isLeader := m.id == c.leaderID; m.fault.sendLimit != isLeader {
				c.setFault(m.id, fault{sendLimit: isLeader})
			}
		}
		c.run(100 * time.Millisecond)
	}
	c.expectHandoffs(1)
	c.expectNoMove()
}

func TestRelayIsSelectedOnlyForCutLink(t *testing.T) {
	c := newCluster(t, 1, 5, 0)
	c.setFault(1, fault{blockedPeer: 2})
	c.setFault(3, fault{isDead: true})
	for range 100 {
		c.run(health.DefaultProbeInterval)
		if relay := c.members[0].monitor.GetRelay(3); relay != 0 {
			t.Fatalf("relay=%d to a dead member at %v, expected 0", relay, c.now)
		}
	}
	if forward, reverse := c.members[0].monitor.GetRelay(2), c.members[1].monitor.GetRelay(1); forward < 4 || reverse < 4 {
		t.Errorf("relays=%d and %d, expected member 4 or 5", forward, reverse)
	}
	c.setFault(1, fault{})
	c.run(100 * time.Millisecond)
	if relay := c.members[0].monitor.GetRelay(2); relay != 0 {
		t.Errorf("relay=%d after the recovery, expected 0", relay)
	}
}

func TestRelayWithStalledMessagesIsReplaced(t *testing.T) {
	for _, stall := range []fault{{sendLimit: true}, {receiveLimit: true}} {
		c := newCluster(t, 1, 5, 0)
		c.setFault(1, fault{blockedPeer: 2})
		c.run(time.Second)
		stalledID := c.members[0].monitor.GetRelay(2)
		c.setFault(stalledID, stall)
		c.run(2 * time.Second)
		if relay := c.members[0].monitor.GetRelay(2); relay == 0 || relay == stalledID {
			t.Errorf("relay=%d after fault %+v on member %d, expected another peer", relay, stall, stalledID)
		}
	}
}

func TestBacklogWhilePeerCatchesUpCausesNoHandoff(t *testing.T) {
	c := newCluster(t, 1, 5, 0)
	c.setFault(2, fault{isDead: true})
	c.run(2 * time.Second)
	c.setFault(2, fault{})
	c.setFault(1, fault{sendLimit: true})
	c.run(catchUpPeriod)
	c.expectHandoffs(0)
	c.run(time.Second)
	c.expectHandoffs(1)
}

func TestSlowSyncsFromCPUCongestionCauseNoHandoff(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int{300 * time.Millisecond: 0, time.Second: 1} {
		c, slow := newCluster(t, 1, 5, 0), delayEverySync(delay)
		slow.isCPUCongested = true
		c.setFault(1, slow)
		c.run(10 * time.Second)
		c.expectHandoffs(expectedCount)
	}
}

func TestBacklogFromCPUCongestionCausesNoHandoff(t *testing.T) {
	for _, congestedIDs := range [][]uint64{{1}, {2, 3, 4, 5}} {
		c := newCluster(t, 1, 5, 0)
		for _, id := range congestedIDs {
			c.setFault(id, fault{isCPUCongested: true})
		}
		c.setFault(1, fault{isCPUCongested: congestedIDs[0] == 1, queueDelay: 500 * time.Millisecond})
		c.run(10 * time.Second)
		c.expectHandoffs(0)
		c.expectNoAlarm(0)
	}
}

func TestListMembersShowsWholeMatrix(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.setFault(2, fault{sendDelay: 30 * time.Millisecond})
	c.run(time.Second)
	members := c.members[2].monitor.ListMembers(c.now)
	if len(members) != 4 || members[0].ID != 3 || !members[3].IsLearner || members[1].Report.LeaderID != 1 {
		t.Fatalf("members=%+v", members)
	}
	if l := members[1].Links[0]; l.PeerID != 2 || l.RoundTrip != 32*time.Millisecond {
		t.Errorf("link from member 1=%+v, expected a round trip of 32 ms to member 2", l)
	}
	var code health.Code
	if text, _ := health.CodeDiskHung.MarshalText(); code.UnmarshalText(text) != nil || code != health.CodeDiskHung || code.UnmarshalText([]byte("x")) == nil {
		t.Errorf("code=%v after decoding %q", code, text)
	}
}

// newProbeRound returns a function that runs one probe interval of five members.
func newProbeRound(t testing.TB) func() {
	c := newCluster(t, 1, 5, 0)
	return func() {
		c.now += health.DefaultProbeInterval
		for _, m := range c.members {
			m.monitor.ObserveSynced(c.now, m.writeID)
			c.updatePolicy(m)
			m.monitor.Tick(c.now, m.signals.Self.Report, m.output.Slowness, func(to uint64, probe []byte) {
				if err := c.members[to-1].monitor.HandleProbe(c.now, m.id, probe); err != nil {
					t.Fatal(err)
				}
			})
		}
	}
}

func TestProbeRoundDoesNotAllocate(t *testing.T) {
	if count := testing.AllocsPerRun(100, newProbeRound(t)); count != 0 {
		t.Errorf("%v allocations per round, expected 0", count)
	}
}

func BenchmarkProbeRoundOfFiveMembers(b *testing.B) {
	runRound := newProbeRound(b)
	for b.Loop() {
		runRound()
	}
}

// Bug 1286: a full queue passes some of the probes to the first peer, and none to the others.
func TestTwoCappedSendersOfFiveDegradeNoOtherMember(t *testing.T) {
	c := newCluster(t, 1, 5, 0)
	c.run(5 * time.Second)
	for _, id := range []uint64{4, 5} {
		c.setFault(id, fault{sendLossTo: map[uint64]float64{1: 0.5, 2: 1, 3: 1, 4: 1, 5: 1}})
	}
	c.run(20 * time.Second)
	for _, m := range c.members[:3] {
		if !m.alarm.IsHealthy() {
			t.Errorf("false alarm on member %d at %v: %v", m.id, m.alarmAt, m.alarm)
		}
	}
	c.expectHandoffs(0)
}

// Bug 2361: the other links of both peers are clean, so the fault is the leader's.
func TestLeaderOfFiveWithTwoLossyLinksHandsOff(t *testing.T) {
	for _, loss := range []float64{0.3, 0.6, 0.8} {
		c := newCluster(t, 1, 5, 0)
		c.run(10 * time.Second)
		c.setFault(1, fault{sendLossTo: map[uint64]float64{2: loss, 3: loss}})
		for _, id := range []uint64{2, 3} {
			c.setFault(id, fault{sendLossTo: map[uint64]float64{1: loss}})
		}
		c.run(2 * time.Second)
		c.expectHandoffs(1)
		c.run(10 * time.Second)
		c.expectNoAlarm(1)
		c.expectHandoffs(1)
	}
}

// Member 1 still counts the lost probes when the others have discarded theirs.
func TestRecoveryOfTwoCappedSendersOfFiveCausesNoHandoff(t *testing.T) {
	for _, loss := range []float64{0.2, 0.5, 0.8} {
		c := newCluster(t, 1, 5, 0)
		for _, next := range []fault{{}, {sendLossTo: map[uint64]float64{1: loss, 2: 1, 3: 1, 4: 1, 5: 1}}, {}} {
			c.setFault(4, next)
			c.setFault(5, next)
			c.run(10 * time.Second)
		}
		c.expectHandoffs(0)
	}
}
