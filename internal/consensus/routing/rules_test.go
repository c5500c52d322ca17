package routing

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
)

// phase applies changes to the signals of a healthy follower for duration.
type phase struct {
	duration time.Duration
	changes  []func(*Signals)
}

func runFor(duration time.Duration, changes ...func(*Signals)) phase { return phase{duration, changes} }

func runTick(changes ...func(*Signals)) phase { return phase{health.DefaultProbeInterval, changes} }

// runPhases returns the last output of member 5 of five.
func runPhases(phases ...phase) (output Output) {
	policy, now := NewPolicy(Config{ElectionTimeout: 200 * millisecond}, time.Hour), time.Hour
	members := make([]health.MemberStatus, 5)
	for _, current := range phases {
		for range current.duration / health.DefaultProbeInterval {
			for i := range members {
				members[i] = healthyPeer
				members[i].ID, members[i].Report.LeaderID, members[i].Report.Term = uint64(i+1), 1, 2
				members[i].Report.Clients = health.ClientReport{IsKnown: true, ConnectionCount: 1000, StreamCount: 100}
			}
			s := Signals{Self: members[4], Peers: members[:4], HasQuorum: true, Clients: Clients{ConnectionCount: 1000, WatchStreamCount: 100, MovableStreamCount: 100}}
			for _, change := range current.changes {
				change(&s)
			}
			now += health.DefaultProbeInterval + s.Pause
			s.Now = now
			output = policy.Update(&s)
		}
	}
	return output
}

func setLag(lag time.Duration) func(*Signals)     { return func(s *Signals) { s.Lag = lag } }
func setPause(pause time.Duration) func(*Signals) { return func(s *Signals) { s.Pause = pause } }
func setFill(fill float64) func(*Signals) {
	return func(s *Signals) { s.Self.Report.BufferFill = fill }
}

func setRoundTrip(roundTrip time.Duration) func(*Signals) {
	return func(s *Signals) { s.Delays.RoundTrip = roundTrip }
}

func setLeaderInactivity(inactivity time.Duration) func(*Signals) {
	return func(s *Signals) { s.LeaderInactivity = inactivity }
}

func addCode(code health.Code) func(*Signals) {
	return func(s *Signals) {
		s.Self.HealthStatus = s.Self.HealthStatus.AddSlowness(health.Slowness{Code: code})
		s.CurrentHealthStatus = s.Self.HealthStatus
	}
}

// changePeers applies change to the first count peers.
func changePeers(count int, change func(*health.MemberStatus)) func(*Signals) {
	return func(s *Signals) {
		for i := range count {
			change(&s.Peers[i])
		}
	}
}

func stallCommits(s *Signals)    { s.IsCommitPathStalled = true }
func loseQuorum(s *Signals)      { s.HasQuorum = false }
func loseLeader(s *Signals)      { s.Self.Report.LeaderID = 0 }
func blockLeaderLink(s *Signals) { s.LeaderUnacknowledgedAge = 1100 * millisecond }
func startImport(s *Signals)     { s.IsImporting = true }
func removeMember(s *Signals)    { s.IsRemoved = true }
func congestCPU(s *Signals)      { s.Self.Report.IsCPUCongested = true }
func muteQuorum(s *Signals)      { s.QuorumInactivity = 70 * millisecond }
func addRequests(s *Signals)     { s.Clients.Arrivals.RequestCount = 1000 }
func addLossyClient(s *Signals) {
	s.Clients.SampledCount, s.Clients.SlowShare = s.Clients.SampledCount+1, 1
}
func becomeLeader(s *Signals) { s.Self.Report.LeaderID, s.Successors = s.Self.ID, []uint64{4} }

var (
	addLoss      = addCode(health.CodeSendLoss)
	stopOnePeer  = changePeers(1, func(peer *health.MemberStatus) { peer.IsReachable = false })
	stopTwoPeers = changePeers(2, func(peer *health.MemberStatus) { peer.IsReachable = false })
	// repeatedPauses makes a member slow and drains it.
	repeatedPauses = runFor(40*millisecond, setPause(250*millisecond))
)

func TestSelectMode(t *testing.T) {
	for expected, cases := range map[Mode]map[string][]phase{
		ModeServe: {
			"only the leader is heard": {runFor(time.Second, loseQuorum)},
			"election":                 {runTick(setLeaderInactivity(900*millisecond), blockLeaderLink)},
			"election on long links":   {runTick(setLeaderInactivity(1100*millisecond), func(s *Signals) { s.Delays.BestRoundTrip = 250 * millisecond })},
			"emptied buffer":           {runTick(setFill(0.8)), runTick(setFill(0.3))},
			"no forward target":        {runTick(setFill(0.8), func(s *Signals) { s.Peers = nil })},
			"short pause":              {runTick(setPause(unavailableLag/2), setLag(50*millisecond))},
			"past pause":               {runTick(setPause(redirectAllLag)), runFor(recoveryDelay)},
			"30 ms of lag":             {runTick(setLag(30 * millisecond))},
			"past lag":                 {runTick(setLag(2 * time.Second)), runFor(time.Second)},
			"short delay":              {runTick(), runFor(40*millisecond, setRoundTrip(time.Second))},
			"stall":                    {runTick(stallCommits)},
			"late probes":              {runTick(muteQuorum)},
			"loss after a stall":       {runTick(stallCommits), runTick(addLoss)},
			"loss in an election":      {runTick(addLoss, stallCommits, loseLeader)},
			"past loss":                {runTick(addLoss, stallCommits), runTick()},
		},
		ModeRedirectCalls: {
			"recent lag":           {runTick(setLag(40 * millisecond)), runFor(300 * millisecond)},
			"pause":                {runTick(setPause(2*time.Second), blockLeaderLink)},
			"recent pause":         {runTick(setPause(unavailableLag)), runFor(recoveryDelay - health.DefaultProbeInterval)},
			"lag after a pause":    {runTick(setPause(300 * millisecond)), runFor(50*millisecond, setLag(100*millisecond))},
			"stall without probes": {runTick(stallCommits, muteQuorum)},
			"loss with a stall":    {runTick(addLoss, stallCommits), runFor(9*time.Second, addLoss)},
			"loss with lag":        {runTick(addLoss, setLag(40*millisecond)), runFor(9*time.Second, addLoss)},
		},
		ModeRedirectAll: {
			"falling lag":        {runTick(setLag(500 * millisecond)), runFor(time.Second, setLag(50*millisecond))},
			"outbound partition": {runTick(addCode(health.CodeSendBlocked))},
		},
		ModeForward: {
			"full buffer": {runTick(setFill(0.8)), runTick(setFill(0.4)), runTick(startImport), runTick(setLag(time.Second))},
		},
		ModeUnavailable: {
			"removed":                 {runTick(removeMember)},
			"no quorum":               {runFor(300*millisecond, loseQuorum, setLeaderInactivity(300*millisecond))},
			"no leader":               {runTick(setLeaderInactivity(1100 * millisecond))},
			"unsynced term":           {runTick(addCode(health.CodeDiskStalled), loseLeader, setLeaderInactivity(1100*millisecond), func(s *Signals) { s.Self.Report.Term++ })},
			"leader receives nothing": {runTick(blockLeaderLink)},
			"import during a drain":   {repeatedPauses, runTick(startImport)},
			"not promoted":            {runTick(func(s *Signals) { s.Self.Report.IsPromoted = false })},
			"2 s of lag":              {runTick(setLag(2 * time.Second))},
		},
	} {
		for name, phases := range cases {
			if decision := runPhases(phases...).Decision; decision.Mode != expected {
				t.Errorf("%s: decision=%+v, expected mode %v", name, decision, expected)
			}
		}
	}
}

// checkProperty expects hasProperty to return each key of cases for the outputs of its phases.
func checkProperty(t *testing.T, hasProperty func(Output) bool, cases map[bool]map[string][]phase) {
	t.Helper()
	for expected, named := range cases {
		for name, phases := range named {
			if output := runPhases(phases...); hasProperty(output) != expected {
				t.Errorf("%s: output=%+v, expected %t", name, output, expected)
			}
		}
	}
}

func TestHasNoState(t *testing.T) {
	checkProperty(t, func(output Output) bool { return output.Decision.HasNoState }, map[bool]map[string][]phase{
		true:  {"import": {runTick(startImport)}, "removed": {runTick(removeMember)}},
		false: {"lag": {runTick(setLag(time.Hour))}},
	})
}

func TestSecondMemberRedirectsOnlyWithASymptom(t *testing.T) {
	addSlowPeer := changePeers(1, func(peer *health.MemberStatus) { peer.Report.Mode = uint8(ModeRedirectCalls) })
	checkProperty(t, func(output Output) bool { return output.Decision.MayRedirect }, map[bool]map[string][]phase{
		true: {
			"import": {runTick(addSlowPeer, startImport)}, "lag": {runTick(addSlowPeer, setLag(time.Second), func(s *Signals) { s.Self.Report.AppliedIndex = 1 })},
			"stall": {runTick(addSlowPeer, stallCommits)}, "loss": {runTick(addSlowPeer, addLoss)}, "slow": {runTick(setPause(400 * millisecond)), runFor(100*millisecond, addSlowPeer)},
			"no quorum": {runTick(addSlowPeer, congestCPU, loseQuorum)}, "forwarding": {runTick(addSlowPeer, congestCPU, setFill(0.8))},
			"outbound partition": {runTick(addSlowPeer, congestCPU, addCode(health.CodeSendBlocked))},
			"drained":            {repeatedPauses, runFor(time.Second, addSlowPeer, congestCPU)},
		},
		false: {"past pause": {runTick(setPause(400 * millisecond)), runFor(time.Second, addSlowPeer)}, "short pause": {runTick(addSlowPeer, setPause(50*millisecond))}},
	})
}

func TestMovesNeedTheBudget(t *testing.T) {
	checkProperty(t, func(output Output) bool { return output.Decision.MoveRate > 0 }, map[bool]map[string][]phase{
		true: {"lag": {runTick(setLag(time.Second))}, "drain": {repeatedPauses, runFor(20 * time.Second)}},
		false: {
			"lag from congestion":     {runTick(setLag(time.Second), congestCPU)},
			"brief unavailability":    {runFor(10 * time.Second), runTick(setLag(time.Hour), congestCPU)},
			"drain of a third member": {repeatedPauses, runTick(stopTwoPeers)},
		},
	})
}

func TestRequestsThatArrivedInAPauseAreNoSurge(t *testing.T) {
	checkProperty(t, func(output Output) bool { return output.Decision.MustPaceArrivals }, map[bool]map[string][]phase{
		true:  {"burst": {runTick(), runFor(time.Second, addRequests, stallCommits)}},
		false: {"pause": {runTick(), runTick(setPause(time.Second)), runFor(time.Second, addRequests, stallCommits)}},
	})
}

func TestDrainRules(t *testing.T) {
	lossyClients := runFor(time.Second, addLossyClient, addLossyClient)
	checkProperty(t, func(output Output) bool { return output.Decision.IsDrained && output.RequestsDrain }, map[bool]map[string][]phase{
		true: {
			"leader that a pause deposed":   {runTick(becomeLeader), runTick(setPause(300 * millisecond)), runFor(time.Second)},
			"hold-down":                     {repeatedPauses, runFor(29 * time.Second)},
			"hold-down of a link fault":     {lossyClients, runFor(59 * time.Second)},
			"repeated drain":                {repeatedPauses, runFor(40 * time.Second), repeatedPauses, runFor(40 * time.Second)},
			"lag":                           {repeatedPauses, runFor(time.Minute, setLag(time.Second))},
			"isolation":                     {repeatedPauses, runFor(time.Second, loseQuorum, stopTwoPeers)},
			"one lossy client, lossy peers": {runFor(time.Second, addLossyClient, addLoss)},
			"slow learners": {runFor(time.Second, setPause(250*millisecond), changePeers(2, func(peer *health.MemberStatus) {
				peer.IsLearner, peer.SlowShare = true, 1
			}))},
		},
		false: {
			"one pause of a follower": {runTick(setPause(300 * millisecond)), runFor(time.Second)},
			"former leader":           {runTick(becomeLeader), runFor(time.Second), runTick(setPause(300 * millisecond)), runFor(time.Second)},
			"separate drains":         {repeatedPauses, runFor(70 * time.Second), repeatedPauses, runFor(31 * time.Second)},
			"one lossy client":        {runFor(time.Second, addLossyClient)},
			"clients that are slow everywhere": {runFor(time.Second, func(s *Signals) { s.Clients.SampledCount, s.Clients.SlowShare = 64, 0.4 },
				changePeers(2, func(peer *health.MemberStatus) { peer.Report.Clients.SlowShare = 0.2 }))},
			"two peers are down":   {runFor(40*millisecond, setPause(250*millisecond), stopTwoPeers)},
			"two peers fail later": {repeatedPauses, runFor(time.Second, stopTwoPeers)},
		},
	})
}

func TestSlownessRules(t *testing.T) {
	delay := setRoundTrip(50 * millisecond)
	checkProperty(t, func(output Output) bool { return output.Slowness.Code != health.CodeHealthy }, map[bool]map[string][]phase{
		true: {
			"follower during a catch-up": {runTick(), runTick(stopOnePeer), runFor(time.Second, delay)},
			"280 ms of a CPU quota":      {runTick(setPause(40 * millisecond)), runFor(30*millisecond, setPause(80*millisecond))},
		},
		false: {
			"pause that may be shared": {runTick(setPause(80 * millisecond)), runFor(50 * millisecond), runTick(setPause(time.Second)), runTick()},
			"leader during a catch-up": {runTick(), runTick(stopOnePeer), runFor(time.Second, delay, becomeLeader)},
			"peers report a pause":     {runTick(setPause(180*millisecond), delay), runFor(20*millisecond, delay), runFor(50 * millisecond)},
			"sole member":              {runFor(time.Second, setPause(time.Second), func(s *Signals) { s.Peers = nil })},
		},
	})
}

func TestHandoffRules(t *testing.T) {
	addLoad := func(s *Signals) { s.CommittedBytes, s.Delays.UnacknowledgedAge = 1<<30, 50*millisecond }
	// addBacklog adds a backlog that began duration ago, and a handoff for one in term a minute ago.
	addBacklog := func(term uint64, duration time.Duration) []phase {
		change := func(s *Signals) {
			s.Delays.UnacknowledgedAge, s.Self.HealthStatus.Duration = time.Second, duration
			s.LastHandoff = health.HandoffRecord{Term: term, FaultKinds: 0xff, Time: 59 * time.Minute}
		}
		return []phase{runFor(time.Second, change), runTick(change, becomeLeader)}
	}
	checkProperty(t, func(output Output) bool { return len(output.Handoff.Successors) > 0 }, map[bool]map[string][]phase{
		true: {
			"drain in the hold-down": {repeatedPauses, runTick(becomeLeader, func(s *Signals) {
				s.LastHandoff = health.HandoffRecord{Term: 1, FaultKinds: 1 << 1, Time: time.Hour}
			})},
			"disk fault under load": {runTick(becomeLeader, addLoad, addCode(health.CodeDiskFull))},
			"another kind of fault": {runTick(becomeLeader, addLoss, func(s *Signals) { s.LastHandoff = health.HandoffRecord{Term: 1, Time: time.Hour} })},
			"new backlog":           addBacklog(1, time.Second), "retry for a backlog": addBacklog(2, time.Minute),
		},
		false: {
			"past pauses": {repeatedPauses, runFor(time.Second), runTick(becomeLeader)},
			"pause in the hold-down": {runTick(setPause(300 * millisecond)), runFor(100 * millisecond), runTick(becomeLeader, func(s *Signals) {
				s.LastHandoff = health.HandoffRecord{Term: 1, FaultKinds: 1 << 1, Time: time.Hour}
			})},
			"briefly slow clients":      {runFor(400*millisecond, addLossyClient, addLossyClient), runTick(becomeLeader)},
			"backlog that has followed": addBacklog(1, time.Minute),
			"no probe from this term":   {runTick(becomeLeader, addLoss, func(s *Signals) { s.Self.Report.Term++ })},
		},
	})
}

func TestRebalanceRules(t *testing.T) {
	removeStreams := func(peer *health.MemberStatus) { peer.Report.Clients.StreamCount = 0 }
	removeConnections := func(peer *health.MemberStatus) { peer.Report.Clients.ConnectionCount = 0 }
	// recoverPeer lets a peer return without streams, and then applies change.
	recoverPeer := func(change func(*Signals)) []phase {
		return []phase{runTick(stopOnePeer), runTick(changePeers(1, removeStreams), change)}
	}
	checkProperty(t, func(output Output) bool { return output.Decision.RebalanceRate > 0 }, map[bool]map[string][]phase{
		true: {
			"recovery":            recoverPeer(func(*Signals) {}),
			"lasting skew":        {runTick(), runFor(6*time.Second, changePeers(1, removeStreams))},
			"no client uses peer": {runTick(stopOnePeer), runTick(changePeers(2, removeStreams), changePeers(1, removeConnections))},
			"clients return late": {runTick(stopOnePeer), runFor(2*time.Minute, changePeers(1, removeStreams), changePeers(1, removeConnections)), runTick(changePeers(1, removeStreams))},
		},
		false: {
			"lag": recoverPeer(setLag(40 * millisecond)), "congestion": recoverPeer(congestCPU),
			"streams after the start":        {runTick(func(s *Signals) { s.Clients.WatchStreamCount = 0 }, changePeers(4, removeConnections)), runTick(changePeers(1, removeStreams))},
			"short skew":                     {runTick(), runFor(4*time.Second, changePeers(1, removeStreams))},
			"skew that moves do not correct": {runTick(), runFor(4*time.Minute, changePeers(1, removeStreams))},
			"few streams":                    recoverPeer(func(s *Signals) { s.Clients.WatchStreamCount = 70 }),
			"peer stops":                     recoverPeer(func(s *Signals) { s.Peers[0].Report.IsServing = false }),
			"peer drains":                    recoverPeer(func(s *Signals) { s.Peers[0].Report.RequestsDrain = true }),
			"peer has no count":              recoverPeer(func(s *Signals) { s.Peers[0].Report.Clients.IsKnown = false }),
			"peer is lossy":                  recoverPeer(func(s *Signals) { s.Peers[0].HealthStatus = lossyPeer.HealthStatus }),
			"clients back off":               recoverPeer(func(s *Signals) { s.Peers[0].Report.Clients.ConnectionCount = 400 }),
			"another peer lags":              recoverPeer(func(s *Signals) { s.Peers[1].Report.Mode = uint8(ModeRedirectCalls) }),
			"another is busy":                recoverPeer(func(s *Signals) { s.Peers[1].Report.IsCPUCongested = true }),
		},
	})
}

func TestSilentQuorumIsReportedBesideAnotherCause(t *testing.T) {
	if decision := runPhases(runTick(setLag(50*millisecond), stallCommits, muteQuorum)).Decision; !decision.IsQuorumSilent {
		t.Errorf("decision=%+v, expected IsQuorumSilent", decision)
	}
	if decision := runPhases(runTick(setLag(50*millisecond), stallCommits)).Decision; decision.IsQuorumSilent {
		t.Errorf("decision=%+v, although the probes arrive", decision)
	}
}
