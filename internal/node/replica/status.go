package replica

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
)

// Environment is what the member knows outside the Replica and shares with its peers.
type Environment struct {
	HasCompleteHistory bool
	historyGap         health.HistoryGap
	IsDiskFull         bool
	IsCPUCongested     bool
	ClaimsMaintenance  bool
	// IsStopping keeps leadership and forwarded requests away from this member.
	IsStopping bool
	CatchUp    health.CatchUp
	Clients    routing.Clients
}

// Counters count events since the start of the process.
type Counters struct {
	LeaderChanges, Handoffs, ExpiredLeases, RenewedLeases uint64
	Forwarding                                            ForwardingCounters
	lastLeaderTerm                                        uint64
}

// HandoffRecord describes a handoff that this member started.
type HandoffRecord struct {
	Term   uint64
	Time   time.Duration
	Reason string
}

// Status is a copy of a Replica's state.
type Status struct {
	Raft         raft.Status
	AppliedIndex uint64
	Mode         routing.Mode
	ModeReason   string
	Lag          time.Duration
	// Members starts with this member.
	Members []health.MemberStatus
	// Versions is in the order of the configuration.
	Versions         []raft.MemberVersion
	LastHandoff      *HandoffRecord
	PendingProposals int64
	// OverdueLeases counts leases that are live only because their TTL was restarted.
	OverdueLeases int
	// DurableWriteEnd is that of raft.Core.GetDurableWriteEnd.
	DurableWriteEnd raft.LogEnd
	Counters
}

// FormatID returns a member or cluster ID as etcd prints it.
func FormatID(id uint64) string { return strconv.FormatUint(id, 16) }

// GetTerm returns the current term without a lock.
func (r *Replica) GetTerm() uint64 { return r.published.term.Load() }

// GetLeader returns the leader's ID, or 0, without a lock.
func (r *Replica) GetLeader() uint64 { return r.published.leader.Load() }

// GetRaftStatus returns the core's status as of the last Step.
func (r *Replica) GetRaftStatus() raft.Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.status
}

// GetStatus returns the state as of the last Step.
func (r *Replica) GetStatus() Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := Status{
		Raft: r.status, AppliedIndex: r.applied.Index, Mode: r.serving.mode, ModeReason: r.serving.reason,
		Lag: r.serving.signals.Lag, Members: r.monitor.ListMembers(r.now), LastHandoff: r.lastHandoff,
		PendingProposals: r.inbox.pendingProposalCount.Load(), Counters: r.counters, Versions: r.core.ListMemberVersions(),
		DurableWriteEnd: r.core.GetDurableWriteEnd(),
	}
	status.ExpiredLeases, status.RenewedLeases = r.applier.CountExpiredLeases(), r.leases.renewalCount
	if r.isLeader() {
		status.OverdueLeases = r.leases.expiryTracker.CountOverdue(r.leases.clock.Now())
	}
	return status
}

// UpdateEnvironment calls update with the current Environment.
func (r *Replica) UpdateEnvironment(update func(*Environment)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.environment)
}

// VisitPeerReports calls visit with the last report of each peer that is heard.
// visit must not call the Replica.
func (r *Replica) VisitPeerReports(visit func(id uint64, report health.Report)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, member := range r.peers.Members {
		if peer, ok := r.monitor.GetPeer(r.now, member.ID); ok && peer.IsReachable {
			visit(member.ID, peer.Report)
		}
	}
}

// ListServingPeers returns the peers that are heard, answer calls themselves and are not drained. A voter omits the fed learners.
// One of those omits the voters if there are several groups, and two members of its own serve.
func (r *Replica) ListServingPeers() (ids []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var learnerIDs []uint64
	peers := r.monitor.ListRoutingPeers(r.now, nil)
	for _, peer := range peers {
		if !peer.IsReachable || !peer.Report.IsServing || peer.Report.RequestsDrain {
			continue
		}
		ids = append(ids, peer.ID)
		if peer.IsFed {
			learnerIDs = append(learnerIDs, peer.ID)
		}
	}
	if len(learnerIDs) >= 2 && len(peers)+1 < len(r.peers.Members) {
		return learnerIDs
	}
	return ids
}

// AcceptUnverifiedDisks lets a majority elect a leader although it cannot verify its disks.
func (r *Replica) AcceptUnverifiedDisks() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.core.AcceptUnverifiedDisks()
}

// firstProbesTimeout is the time in which a fed learner that has just started hears its peers, and they report that they hear it.
const firstProbesTimeout = 500 * time.Millisecond

// ListSources returns the peers that can serve state, best first: healthy before
// faulty, and followers before the leader. A fed learner prefers its group and then its zone, and a voter prefers voters.
// A peer with a gap in its history can serve the revisions outside it, and rejects the others.
func (r *Replica) ListSources() []uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	peers := r.rankPeers(false)
	// Learners that join at once wait for each other's streams, and must not all turn to the leader then.
	awaitsProbes := r.runningTime < firstProbesTimeout && r.peers.CountVoters() > 1
	sparesLeader := r.isFed() && (awaitsProbes || slices.ContainsFunc(peers, func(peer health.MemberStatus) bool {
		return peer.ID != r.status.Leader && peer.Report.IsServing && peer.HealthStatus.IsHealthy() && peer.Report.HasCompleteHistory && !r.monitor.IsUnresponsiveFor(peer.ID)
	}))
	var ids []uint64
	for _, peer := range peers {
		if !sparesLeader || peer.ID != r.status.Leader && peer.Report.IsPromoted {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}

// SelectForwardTarget returns the best peer that serves clients itself and hears this member, or 0.
func (r *Replica) SelectForwardTarget(needsCompleteHistory bool) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.selectForwardTarget(needsCompleteHistory)
}

func (r *Replica) selectForwardTarget(needsCompleteHistory bool) uint64 {
	for _, peer := range r.rankPeers(needsCompleteHistory) {
		// A forwarded call needs both directions of the direct link.
		if peer.Report.IsServing && !r.monitor.IsUnresponsiveFor(peer.ID) {
			return peer.ID
		}
	}
	return 0
}

// IsClusterLeaderless reports whether neither this member nor a peer that it hears has a leader,
// and the other voters are too few for a quorum. A member that is cut off cannot know that.
func (r *Replica) IsClusterLeaderless() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.peers.Members) > 0 && isLeaderExcluded(append(r.monitor.ListPeers(r.now, nil), r.monitor.GetSelf()))
}

func isLeaderExcluded(members []health.MemberStatus) bool {
	voterCount, unresponsiveCount := 0, 0
	for _, member := range members {
		if member.IsReachable && member.Report.LeaderID != 0 {
			return false
		}
		if member.IsLearner {
			continue
		}
		voterCount++
		if !member.IsReachable {
			unresponsiveCount++
		}
	}
	return unresponsiveCount <= voterCount/2
}

func (r *Replica) rankPeers(needsCompleteHistory bool) []health.MemberStatus {
	var peers []health.MemberStatus
	for _, member := range r.peers.Members {
		if peer, ok := r.monitor.GetPeer(r.now, member.ID); ok && peer.IsReachable && (peer.Report.HasCompleteHistory || !needsCompleteHistory) {
			peers = append(peers, peer)
		}
	}
	if r.isFed() {
		// Each learner has its own order, so that equal peers share their load. Member IDs are random.
		slices.SortFunc(peers, func(a, b health.MemberStatus) int { return cmp.Compare(a.ID*(r.id|1), b.ID*(r.id|1)) })
	}
	getPenalty := func(peer health.MemberStatus) (penalty int) {
		isOtherTier, isRemote := peer.IsFed != r.isFed(), r.isFed() && r.peers.FindMember(peer.ID).Zone != r.config.Zone
		for _, isWorse := range [...]bool{
			!peer.Report.IsServing, !peer.HealthStatus.IsHealthy(), !peer.Report.HasCompleteHistory, peer.ID == r.status.Leader, isOtherTier, isRemote,
		} {
			penalty *= 2
			if isWorse {
				penalty++
			}
		}
		return penalty
	}
	slices.SortStableFunc(peers, func(a, b health.MemberStatus) int { return cmp.Compare(getPenalty(a), getPenalty(b)) })
	return peers
}
