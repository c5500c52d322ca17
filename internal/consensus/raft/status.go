package raft

import "time"

// Role is a member's part in the current term.
type Role uint8

// The roles. A pre-candidate polls the voters without raising its term.
const (
	RoleFollower Role = iota
	RolePreCandidate
	RoleCandidate
	RoleLeader
)

// String returns the role's name in lower case.
func (r Role) String() string {
	return [...]string{"follower", "pre-candidate", "candidate", "leader"}[r]
}

// LeaderChangeReason says why leadership last changed, as far as this member knows.
type LeaderChangeReason uint8

// The reasons for a leader change.
const (
	ReasonNone LeaderChangeReason = iota
	ReasonStartup
	ReasonElectionTimeout
	ReasonHandoff
	ReasonQuorumLost
	ReasonNoCommitProgress
	ReasonBufferFull
	ReasonLeaderRemoved
	reasonCount
)

// String returns a stable code for logs, metrics and status.
func (r LeaderChangeReason) String() string {
	return [...]string{
		"none", "startup", "election_timeout", "handoff", "quorum_lost", "no_commit_progress",
		"unsynced_buffer_full", "leader_removed",
	}[r]
}

// Status is a copy of a core's state.
type Status struct {
	Role Role
	Term uint64
	// Leader is 0 while no leader is known.
	Leader uint64
	// LeaderCommitIndex is the highest commit index that a leader announced.
	LeaderCommitIndex uint64
	// LastLeaderContact is when the leader was last heard; on the leader, the current time.
	LastLeaderContact  time.Duration
	LeaderChangeReason LeaderChangeReason
	// IsHandingOff is true while this leader appends nothing because of a handoff.
	IsHandingOff bool

	// BaseIndex precedes the first entry in memory. It is constant during an import.
	BaseIndex     uint64
	LastIndex     uint64
	DurableIndex  uint64
	CommitIndex   uint64
	LogBytes      int
	UnsyncedBytes int
	// IsDiskBehindQuorum is true if the disk is stalled and lacks a committed entry.
	IsDiskBehindQuorum bool
	// Configuration is the latest one in the log, which may be uncommitted.
	Configuration *Configuration
	// CommittedConfiguration is the one at CommitIndex. The core exchanges
	// messages with the members of both.
	CommittedConfiguration *Configuration
	// FeedConfiguration is nil unless this member is a fed learner. It is newer than Configuration while a new learner replays the log.
	FeedConfiguration *Configuration
	// FeedSource is the member to which it subscribes, or 0. FeedRoute rises when a new source answers, or when its route to the leader is reset.
	FeedSource, FeedRoute uint64

	// IsPromoted is true once this incarnation is an initial member or is named by a
	// committed promotion entry. Permanent learners are promoted in this sense too.
	IsPromoted bool
	DiskStatus DiskStatus
	// Recovery says what would let the voters elect a leader, or let this leader commit. It is also
	// RecoveryAcceptUnverified on a voter with an unverified disk while one leader after another commits nothing.
	Recovery RecoveryAction
	// AbsentVoters has the other voters that did not contribute to that quorum. It is nil unless Recovery is RecoveryAcceptUnverified, and is immutable.
	AbsentVoters []*Member
	// BlockingMember, unless 0, has the longest log but cannot lead, so the operator's command elects nobody.
	BlockingMember uint64
	// WriteEnd is the last entry that can hold an acknowledged write.
	WriteEnd LogEnd
	// MayHaveAbandonedEntries is true from a recovery until the leader's log is known to have the committed entries.
	MayHaveAbandonedEntries bool
	// ComparedTerm is the latest term up to which no recorded recovery has abandoned an entry of the committed log.
	ComparedTerm uint64
	// ComparedRecoveries is the latest list of a leader that had no conflict with the committed log or the import.
	ComparedRecoveries RecoveryList
	// IsStopped is true once the process may exit after BeginStop.
	IsStopped bool
	// IsRemoved is true once this member knows that its removal is committed.
	IsRemoved bool
	// Failure, if not nil, is why the member must stop and leave its files as they are.
	Failure error

	// NeedsSnapshot is true while the leader lacks the entries that this member
	// needs. The member must import state at MinSnapshotIndex and MinSnapshotTerm, or later.
	NeedsSnapshot    bool
	MinSnapshotIndex uint64
	MinSnapshotTerm  uint64
	IsImporting      bool
}

// Progress is the leader's view of one other member.
type Progress struct {
	ID            uint64
	InflightBytes int
	// IsActive is true if the member answered within the election timeout.
	IsActive      bool
	NeedsSnapshot bool
}

// Status returns the current state without allocating.
func (c *Core) Status() Status {
	status := Status{
		Role: c.role, Term: c.term, Leader: c.leaderID,
		LeaderCommitIndex:  max(c.leaderCommitIndex, c.log.commitIndex),
		LastLeaderContact:  c.lastLeaderContact,
		LeaderChangeReason: c.changeReason,
		IsHandingOff:       c.leader.handoff.isActive(),

		BaseIndex: c.log.baseIndex, LastIndex: c.log.getLastIndex(),
		DurableIndex: c.log.disk.durableIndex, CommitIndex: c.log.commitIndex,
		LogBytes: c.log.getBytesAfter(c.log.baseIndex), UnsyncedBytes: c.log.getUnsyncedBytes(), IsDiskBehindQuorum: c.isDiskBehindQuorum(),
		Configuration: c.members.getLatest(), CommittedConfiguration: c.members.getCommitted(),
		FeedConfiguration: c.feedConfiguration, FeedSource: c.subscriber.sourceID, FeedRoute: c.subscriber.routeCount,

		IsPromoted: c.trust.isPromoted, DiskStatus: c.trust.status,
		Recovery: c.recovery.getRecoveryAction(), IsStopped: c.stop.isStopped(), IsRemoved: c.isRemoved, Failure: c.failure,
		BlockingMember: c.recovery.findBlockingMember(), WriteEnd: c.stall.getWriteEnd(), MayHaveAbandonedEntries: c.follower.mayHaveAbandonedEntries(),

		NeedsSnapshot: c.minSnapshotIndex != 0, MinSnapshotIndex: c.minSnapshotIndex,
		MinSnapshotTerm: c.minSnapshotTerm, IsImporting: c.isImporting,
		ComparedTerm: max(c.follower.comparedRecoveries.Term, c.log.getLastTerm()), ComparedRecoveries: c.follower.comparedRecoveries,
	}
	if c.recovery.action == RecoveryAcceptUnverified {
		status.AbsentVoters = c.recovery.absentVoters
	}
	if c.role == RoleLeader {
		status.LastLeaderContact = c.now
	}
	return status
}

// AppendProgress appends the leader's view of each other member, in ID order.
// It appends nothing on a member that does not lead.
func (c *Core) AppendProgress(destination []Progress) []Progress {
	if c.role != RoleLeader {
		return destination
	}
	for _, peer := range c.peers {
		destination = append(destination, Progress{
			ID: peer.id, InflightBytes: peer.getInflightBytes(&c.log), IsActive: c.isPeerActive(peer),
			NeedsSnapshot: peer.flags.has(FlagNeedsSnapshot | FlagImporting),
		})
	}
	return destination
}
