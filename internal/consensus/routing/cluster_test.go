package routing

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// The simulation advances in steps of one millisecond.
const step = time.Millisecond

// fault describes what is wrong with one member. The zero value is healthy.
type fault struct {
	// getSyncDelay returns the extra duration of a sync that starts now.
	getSyncDelay func(random *rand.Rand, now time.Duration) time.Duration
	// getPause returns how long the process stops after a tick.
	getPause                func(random *rand.Rand) time.Duration
	sendLoss, receiveLoss   float64
	blockedPeer             uint64 // receives nothing from the member
	isBursty                bool   // loses everything for 50 ms of every 250 ms
	sendDelay               time.Duration
	sendLimit, receiveLimit bool // a cap at half of the member's traffic
	isDiskFull, isDead      bool
	isCPUCongested          bool
	stealDelay              time.Duration
	// stalledPeer acknowledges none of the member's sequenced messages.
	stalledPeer uint64
	// queueDelay is added to the age of the messages that the member sends.
	queueDelay time.Duration
	bufferFill float64
	// isDiskCurrent means that bufferFill comes from a burst of writes.
	isDiskCurrent       bool
	isSendingLargeWrite bool
	pauseHasLargeCopy   bool
	// The process is stopped for the first stopDuration of each stopPeriod.
	stopDuration, stopPeriod       time.Duration
	receiveDelay, clientDelay, lag time.Duration
	slowClientShare                float64
	// sendLossTo has the loss of what the member sends to each receiver.
	sendLossTo map[uint64]float64
}

type packet struct {
	from uint64
	data []byte
}

type simulatedMember struct {
	id      uint64
	monitor *health.Monitor
	policy  *Policy
	signals Signals
	output  Output
	// drainTimes has the start of each drain. hasMoved is set once a decision has permitted a move.
	drainTimes                []time.Duration
	hasMoved                  bool
	fault                     fault
	faultStart                time.Duration
	tickAt, resumeAt, syncEnd time.Duration
	writeID                   uint64
	inbox                     map[time.Duration][]packet // by arrival time
	readAt                    time.Duration
	// alarmAt is the time of the first health status that was not healthy.
	alarmAt time.Duration
	alarm   health.HealthStatus
}

// cluster runs monitors and policies under seeded faults. Member 1 leads at first, and a
// handoff takes effect at once.
type cluster struct {
	t             testing.TB
	random        *rand.Rand
	now           time.Duration
	members       []*simulatedMember // member i has the ID i+1
	voterCount    int
	configuration []health.Member
	// placements has the members of configuration.
	placements      raft.Configuration
	hasOverdueLease bool
	term, leaderID  uint64
	handoffs        []Handoff
	handoffTimes    []time.Duration
	ignoresHandoff  bool
	// byteRate is the number of bytes committed per second.
	byteRate, committedBytes uint64
}

// newCluster returns a cluster that has run for three seconds, in which its first members had initialFaults.
func newCluster(t testing.TB, seed uint64, voterCount, learnerCount int, initialFaults ...fault) *cluster {
	c := &cluster{t: t, random: rand.New(rand.NewPCG(seed, 1)), voterCount: voterCount, term: 1, leaderID: 1, byteRate: 20e6}
	for i := range voterCount + learnerCount {
		c.configuration = append(c.configuration, health.Member{ID: uint64(i + 1), IsLearner: i >= voterCount})
	}
	for _, member := range c.configuration {
		c.members = append(c.members, &simulatedMember{id: member.ID, inbox: map[time.Duration][]packet{}})
		c.placements.Members = append(c.placements.Members, raft.Member{ID: member.ID, IsLearner: member.IsLearner})
		c.restartMember(member.ID)
	}
	for i, initial := range initialFaults {
		c.setFault(uint64(i+1), initial)
	}
	c.run(3 * time.Second)
	for _, m := range c.members {
		m.hasMoved = false
	}
	return c
}

func (c *cluster) restartMember(id uint64) {
	m := c.members[id-1]
	m.monitor, m.fault = health.New(health.Config{ID: id, Incarnation: c.random.Uint64()}, c.now), fault{}
	m.policy, m.output = NewPolicy(Config{ElectionTimeout: 200 * time.Millisecond}, c.now), Output{}
	m.monitor.SetMembers(c.now, c.configuration)
	m.tickAt = c.now + time.Duration(c.random.IntN(10))*step
}

func (c *cluster) setFault(id uint64, f fault) {
	c.members[id-1].fault, c.members[id-1].faultStart = f, c.now
}

func (c *cluster) run(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.now += step {
		c.committedBytes += c.byteRate / uint64(time.Second/step)
		for _, m := range c.members {
			if m.fault.stopPeriod > 0 && (c.now-m.faultStart)%m.fault.stopPeriod < m.fault.stopDuration {
				continue
			}
			if !m.fault.isDead && c.now >= m.resumeAt {
				c.runMember(m)
			}
		}
	}
}

// runMember ticks before it reads, which is the worst order after a pause.
func (c *cluster) runMember(m *simulatedMember) {
	if c.now >= m.tickAt {
		c.tickMember(m)
	}
	c.readProbes(m, c.now)
	if c.now >= m.syncEnd {
		m.monitor.ObserveSynced(c.now, m.writeID)
		m.writeID++
		m.monitor.ObserveWrite(c.now, m.writeID)
		m.syncEnd = c.now + drawHealthySync(c.random)
		if m.fault.getSyncDelay != nil {
			m.syncEnd += m.fault.getSyncDelay(c.random, c.now-m.faultStart)
		}
	}
}

// readProbes passes the probes that have arrived to the monitor, with the time now.
func (c *cluster) readProbes(m *simulatedMember, now time.Duration) {
	for ; m.readAt <= c.now; m.readAt += step {
		for _, p := range m.inbox[m.readAt] {
			if err := m.monitor.HandleProbe(now, p.from, p.data); err != nil {
				c.t.Fatal(err)
			}
		}
		delete(m.inbox, m.readAt)
	}
}

// drawHealthySync is log-normal with a median of 2 ms and a p99 of 8 ms.
func drawHealthySync(random *rand.Rand) time.Duration {
	return time.Duration(float64(2*time.Millisecond) * math.Exp(0.596*random.NormFloat64()))
}

func (c *cluster) tickMember(m *simulatedMember) {
	for _, other := range c.members {
		age := time.Duration(c.random.IntN(2000)) * time.Microsecond
		age += min(m.fault.sendDelay+m.fault.receiveDelay+other.fault.sendDelay+other.fault.receiveDelay, c.now-max(m.faultStart, other.faultStart))
		age += min(m.fault.queueDelay, c.now-m.faultStart)
		if m.fault.stalledPeer == other.id {
			age += c.now - m.faultStart
		}
		if m.fault.sendLimit {
			age += (c.now - m.faultStart) / 2
		}
		if other.fault.receiveLimit || other.fault.isDead {
			age += (c.now - other.faultStart) / 2
		}
		m.monitor.ObserveLink(other.id, age)
	}
	c.updatePolicy(m)
	m.monitor.Tick(c.now, m.signals.Self.Report, m.output.Slowness, func(to uint64, probe []byte) {
		if receiver := c.members[to-1]; !c.isLost(m, receiver) {
			arrival := c.now + step + m.fault.sendDelay + receiver.fault.receiveDelay
			receiver.inbox[arrival] = append(receiver.inbox[arrival], packet{m.id, bytes.Clone(probe)})
		}
	})
	if healthStatus := m.monitor.GetHealthStatus(); !healthStatus.IsHealthy() && m.alarm.IsHealthy() {
		m.alarm, m.alarmAt = healthStatus, c.now
	}
	if handoff := m.output.Handoff; len(handoff.Successors) > 0 {
		m.monitor.SetLastHandoff(handoff.Record)
		handoff.Successors = slices.Clone(handoff.Successors)
		c.handoffs, c.handoffTimes = append(c.handoffs, handoff), append(c.handoffTimes, c.now)
		if !c.ignoresHandoff {
			c.term, c.leaderID = c.term+1, handoff.Successors[0]
		}
	}
	if m.fault.getPause != nil {
		m.resumeAt = c.now + m.fault.getPause(c.random)
	}
}

func (c *cluster) updatePolicy(m *simulatedMember) {
	s, previous := &m.signals, m.output.Decision
	s.Now, s.Pause, s.Delay = c.now, max(c.now-m.tickAt, 0), max(c.now-m.tickAt, 0)
	m.monitor.ObservePause(s.Pause)
	s.Delays, s.CurrentHealthStatus, s.LastHandoff = m.monitor.MeasureDelays(c.now), m.monitor.GetCurrentHealthStatus(), m.monitor.GetLastHandoff()
	s.Self, s.Peers = m.monitor.GetSelf(), m.monitor.ListPeers(c.now, s.Peers)
	s.Clients.ConnectionCount, s.Clients.SampledCount, s.Clients.SlowShare, s.Clients.RoundTrip = 1000, 64, m.fault.slowClientShare, m.fault.clientDelay
	s.Self.Report = health.Report{
		Term: c.term, LeaderID: c.leaderID, Mode: uint8(previous.Mode), IsServing: previous.Mode <= ModeRedirectCalls, IsPromoted: true, HasCompleteHistory: true,
		StealDelay: m.fault.stealDelay, AcceptsDeadlines: m.fault.stealDelay > 0,
		IsDiskFull: m.fault.isDiskFull, BufferFill: m.fault.bufferFill, IsCPUCongested: m.fault.isCPUCongested, RequestsDrain: m.output.RequestsDrain,
		Clients: health.ClientReport{IsKnown: true, ConnectionCount: s.Clients.ConnectionCount, StreamCount: s.Clients.WatchStreamCount, RoundTrip: s.Clients.RoundTrip},
	}
	isQuorum := func(maxInactivity time.Duration) bool {
		return 2*s.countPeers(func(peer *health.MemberStatus) bool { return peer.Inactivity < maxInactivity && !peer.IsLearner })+2 > c.voterCount
	}
	s.QuorumInactivity += health.DefaultProbeInterval
	if isQuorum(2 * health.DefaultProbeInterval) {
		s.QuorumInactivity = 0
	}
	s.HasQuorum, s.Lag, s.CommittedBytes, s.IsDiskBehindQuorum = isQuorum(time.Hour), m.fault.lag, c.committedBytes, !m.fault.isDiskCurrent
	s.Configuration, s.HasOverdueLease = &c.placements, c.hasOverdueLease
	s.IsSendingLargeWrite, s.PauseHasLargeCopy = m.fault.isSendingLargeWrite, m.fault.pauseHasLargeCopy
	if s.PauseHasLargeCopy {
		s.Delay = 0 // A member reports none for a tick that becomes due during a Step.
	}
	s.Successors = s.Successors[:0]
	if m.id == c.leaderID {
		s.Successors = m.monitor.RankSuccessors(c.now, s.Successors)
	}
	m.output, m.tickAt = m.policy.Update(s), c.now+health.DefaultProbeInterval
	if m.output.Decision.IsDrained && !previous.IsDrained {
		m.drainTimes = append(m.drainTimes, c.now)
	}
	m.hasMoved = m.hasMoved || m.output.Decision.MoveRate+m.output.Decision.RebalanceRate > 0
}

func (c *cluster) isLost(sender, receiver *simulatedMember) bool {
	isInBurst := c.now%(250*time.Millisecond) < 50*time.Millisecond
	return receiver.fault.isDead || sender.fault.blockedPeer == receiver.id ||
		(isInBurst && (sender.fault.isBursty || receiver.fault.isBursty)) ||
		c.random.Float64() < max(sender.fault.sendLoss, sender.fault.sendLossTo[receiver.id]) || c.random.Float64() < receiver.fault.receiveLoss
}

func (c *cluster) expectHandoffs(expected int) {
	c.t.Helper()
	if len(c.handoffs) != expected {
		c.t.Fatalf("handoffs=%v at %v, expected %d", c.handoffs, c.handoffTimes, expected)
	}
}

// expectNoAlarm fails if a member other than exceptID was ever degraded.
func (c *cluster) expectNoAlarm(exceptID uint64) {
	c.t.Helper()
	for _, m := range c.members {
		if m.id != exceptID && !m.alarm.IsHealthy() {
			c.t.Errorf("false alarm on member %d of %d at %v: %v", m.id, len(c.members), m.alarmAt, m.alarm)
		}
	}
}
