package raft

import (
	"strconv"
)

// leaderRole has the protocols that run only on a leader. The invariants are:
//
//   - A leader only appends to its log, and commits only an entry of its own term that is durable on a quorum, or that fences allow.
//   - It appends no request during a handoff, before a recovery is committed, or with a full buffer.
//   - endTerm clears all of its state, except the round counter and the measured sync duration.
type leaderRole struct {
	*memberState
	stall *stallTracker

	rounds       confirmationRounds
	monitor      leaderMonitor
	fences       fenceRequester
	replication  replicator
	handoff      leaderHandoff
	reconfigurer reconfigurer
}

func formatID(id uint64) string { return strconv.FormatUint(id, 16) }

// beginTerm follows a won election. isRecovery says that the election counted accepted disks.
func (l *leaderRole) beginTerm(isRecovery bool) {
	l.leadership = leadership{firstIndex: l.log.getLastIndex() + 1, startTime: l.clock}
	l.monitor.startTimers()
	l.rounds.confirmedRound = l.rounds.round
	for _, peer := range l.peers {
		peer.resetProgress(&l.log, &l.timing)
		if vote := peer.vote; vote.isGranted {
			peer.diskReport, peer.contactTime = vote.diskReport, l.clock
		}
	}
	l.config.Logger.Info("became leader", "term", l.term, "reason", l.changeReason.String(), "last_index", l.log.getLastIndex())
	l.reconfigurer.appendFirstEntry(isRecovery)
	l.replication.sendHeartbeats()
}

// endTerm clears all state that is valid for one term.
func (l *leaderRole) endTerm() {
	l.leadership = leadership{}
	l.monitor.leaderTimers = leaderTimers{}
	l.fences.fenceRequest = fenceRequest{}
	l.replication.heartbeatSchedule = heartbeatSchedule{}
	l.handoff.handoffState = handoffState{}
	l.rounds.isRoundUnsent, l.rounds.confirmedRound = false, 0
	l.reconfigurer.resizeDeadline = 0
}

// Propose appends a command entry with a copy of data. It returns ErrNotLeader, ErrBusy or nil.
func (c *Core) Propose(data []byte) error {
	if err := c.leader.checkCanAppend(); err != nil {
		return err
	} else if c.log.disk.budget.isExhausted() {
		return ErrBusy
	}
	c.log.disk.budget.countEntry(data)
	c.appendEntry(EntryCommand, data)
	return nil
}

func (l *leaderRole) checkCanAppend() error {
	switch {
	case l.role != RoleLeader:
		return ErrNotLeader
	case l.handoff.isActive(), l.stall.getUncommittedRecovery().Index != 0,
		l.log.getBytesAfter(min(l.log.disk.durableIndex, l.log.commitIndex)) >= l.config.MaxUnsyncedBytes:
		return ErrBusy
	default:
		return nil
	}
}

// advanceLeaderCommit commits the highest entry of this term that is durable
// on a quorum, or that fences allow. The leader need not be part of that quorum.
func (c *Core) advanceLeaderCommit() {
	index := c.quorum.getQuorumValue(c.log.disk.durableIndex, func(p *peer) uint64 { return p.durableIndex })
	index = max(index, c.leader.fences.findCommittableIndex())
	if index > c.log.commitIndex && index >= c.leadership.firstIndex {
		c.leader.monitor.observeCommit()
		// The operator's command has had its effect. It does not cover the disks of a later outage.
		c.recovery.acceptance.forwardedAction = RecoveryNone
		c.commitTo(index)
	}
}

// tickLeader returns why the leader must resign now, or ReasonNone.
func (l *leaderRole) tickLeader() LeaderChangeReason {
	if !l.monitor.checkQuorum() {
		return ReasonQuorumLost
	}
	for _, peer := range l.peers {
		peer.tickProgress(&l.log, &l.timing)
	}
	l.fences.tickRequest()
	l.monitor.detectUnverifiedCommit()
	if l.clock >= l.replication.nextHeartbeatTime && !l.monitor.isIsolated() {
		l.replication.sendHeartbeats()
	}
	if l.handoff.isActive() {
		return l.handoff.tickHandoff()
	}
	l.reconfigurer.maintainConfiguration()
	if reason := l.monitor.findDemotionReason(); reason != ReasonNone {
		l.demotionDeadline = l.clock + declineTimeouts*l.getTimeout(1)
		l.stall.hasFailedAsLeader = reason == ReasonNoCommitProgress
		l.stall.hasFailedToReplicate = l.stall.hasFailedAsLeader && !l.monitor.isTermOnMajority()
		if !l.handoff.startHandoff(nil, reason) {
			return reason
		}
	}
	return ReasonNone
}

func (c *Core) handleResponse(response *Message) {
	peer := c.leader.replication.recordResponse(response)
	if peer == nil {
		return
	}
	status := peer.getQuorumStatus()
	if status == DiskUnverified && c.leader.reconfigurer.needsElectionForJump() {
		c.election.resign(ReasonQuorumLost)
		return
	}
	if status < DiskStale {
		peer.namedDiskContactTime, peer.highestDurableIndex = c.clock, max(peer.highestDurableIndex, peer.durableIndex)
	}
	if max(peer.durableIndex, peer.fenceIndex) > c.log.commitIndex {
		c.advanceLeaderCommit()
	}
}
