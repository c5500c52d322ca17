package raft

import "time"

// leaderMonitor decides when a leader must step down. It affects availability, and never which entries commit. The invariants are:
//
//   - A leader resigns if no quorum answers it. If it hears no peer at all, it first falls unresponsive.
//   - It steps down for lack of progress only while the voters that could replace it are a majority.
type leaderMonitor struct {
	*memberState
	quorum   *quorumCounter
	recovery *recoveryCoordinator

	leaderTimers
}

// leaderTimers is the zero value on a member that does not lead.
type leaderTimers struct {
	// progressTime is the last time at which the commit index advanced, a voter
	// advanced toward it, or no other leader could have done better.
	progressTime time.Duration
	// commitTime is the last time at which the commit index advanced or was the last index.
	commitTime time.Duration
	// unblockedTime is the last time at which no commit was waiting only because of unverified disks.
	unblockedTime time.Duration
	// backlogIndex was the last index at backlogTime. isBacklogDelayingPromotions sets both.
	backlogIndex uint64
	backlogTime  time.Duration
	// voterChangeTime is when the voters last changed. The new quorum has a full timeout from then.
	voterChangeTime time.Duration
	// quorumTime is when checkQuorum last had a quorum's responses. quorumConnectedTime is the same on the connectedClock.
	quorumTime, quorumConnectedTime time.Duration
}

func (m *leaderMonitor) startTimers() {
	m.leaderTimers = leaderTimers{
		progressTime: m.clock, commitTime: m.clock, unblockedTime: m.clock,
		quorumTime: m.clock, quorumConnectedTime: m.detector.connected.now,
	}
}

func (m *leaderMonitor) observeCommit() {
	m.progressTime, m.commitTime, m.unblockedTime = m.clock, m.clock, m.clock
}

// findDemotionReason says why this leader must step down. Heartbeats do not
// wait for the disk or the sequenced channel, so they do not prove it useful.
func (m *leaderMonitor) findDemotionReason() LeaderChangeReason {
	if m.members.getCommitted().IsRemoved(m.config.ID) {
		return ReasonLeaderRemoved
	}
	delaysPromotions, unheardCount := m.isBacklogDelayingPromotions(), m.countUnheardVoters()
	// A restarted peer counts although it takes no handoff: its promotion needs a commit.
	replacementCount, successorCount, stalledLinkCount := 0, 0, 0
	for _, peer := range m.peers {
		if m.canReplaceLeader(peer) && m.hasFreeBuffer(peer) {
			replacementCount++
			if m.canSucceed(peer) {
				successorCount++
			}
			if peer.flags.has(FlagStalledLink) {
				stalledLinkCount++
			}
		}
	}
	// A leader that most voters' proposals do not reach has nothing to commit, but is not idle.
	if m.log.commitIndex == m.log.getLastIndex() && stalledLinkCount+unheardCount <= m.members.voterCount/2 {
		m.progressTime, m.commitTime = m.clock, m.clock
	}
	switch {
	case m.isBlockedByBudget():
		return ReasonBufferFull
	case replacementCount+unheardCount <= m.members.voterCount/2:
		m.progressTime = m.clock
		return ReasonNone
	case successorCount > m.members.voterCount/2 && m.log.getUnsyncedBytes() > m.config.MaxUnsyncedBytes/2 && m.isDiskBehindQuorum():
		// health.Monitor.DecideHandoff has a similar rule, and neither implies the other.
		// That one needs only one successor, but it must serve clients, request no drain
		// and have sent a recent probe. This one needs a quorum, and none of those.
		return ReasonBufferFull
	case m.clock-m.progressTime > m.getTimeout(2)+m.getCongestionMargin(), delaysPromotions:
		return ReasonNoCommitProgress
	default:
		return ReasonNone
	}
}

// countUnheardVoters returns how many voters at least do not answer this leader, but have a link to one that could replace it.
// Such voters cannot depose the leader, because that one still hears it. Those with a stalled disk do not count.
func (m *leaderMonitor) countUnheardVoters() int {
	activeCount, unhealthyCount, unheardCount := 0, 0, 0
	for _, peer := range m.peers {
		if peer.isVoter && m.isPeerActive(peer) {
			activeCount++
			if peer.flags.has(FlagUnhealthy) {
				unhealthyCount++
			}
		}
	}
	for _, peer := range m.peers {
		if m.canReplaceLeader(peer) {
			// Up to unhealthyCount of the stalled disks belong to voters that activeCount already includes.
			unheardCount = max(unheardCount, 1+peer.linkedVoterCount-activeCount-max(0, peer.stalledDiskCount-unhealthyCount))
		}
	}
	return unheardCount
}

// hasFreeBuffer reports whether three quarters of peer's buffer of unsynced entries are free. Its limit may be below this member's.
func (m *leaderMonitor) hasFreeBuffer(peer *peer) bool {
	if peer.flags.has(FlagHasFreeBuffer) {
		return true
	}
	// Only responses to appends and heartbeats have that flag, and a budget can clear it, so the limit is also estimated.
	unsyncedBytes := m.log.getBytesAfter(max(peer.durableIndex, m.log.baseIndex)) - m.log.getBytesAfter(max(peer.receivedIndex, m.log.baseIndex))
	return peer.freeBufferBytes > min(m.config.MaxUnsyncedBytes*3/4, max(m.config.getUnrestrictedBytes(), 3*unsyncedBytes))
}

// canSucceed reports whether peer would accept a handoff.
func (m *leaderMonitor) canSucceed(peer *peer) bool {
	return peer.isPromotedVoter() && m.isPeerActive(peer) && !peer.flags.has(FlagUnhealthy)
}

// canReplaceLeader reports whether peer could be part of a quorum if this leader resigned. An unhealthy
// peer counts once it has long had nothing to sync, or has synced an entry that has long
// been uncommitted, because its condition then does not explain the stall.
func (m *leaderMonitor) canReplaceLeader(peer *peer) bool {
	timeout := m.getPeerTimeout(peer, entryWaitTimeouts)
	isWaiting := m.clock-peer.waitStartTime > timeout || peer.durableIndex > m.log.commitIndex && m.clock-m.commitTime > timeout
	return peer.isUsableVoter() && m.isPeerActive(peer) && (isWaiting || !peer.flags.has(FlagUnhealthy))
}

// detectUnverifiedCommit is findRecoveryAction for a leader. A member whose disk
// hangs still answers heartbeats, so it keeps a leader in office that can commit
// only with a majority that includes unverified disks.
func (m *leaderMonitor) detectUnverifiedCommit() {
	nextIndex := max(m.log.commitIndex+1, m.leadership.firstIndex)
	ownStatus := m.getOwnQuorumStatus()
	if m.log.disk.durableIndex < nextIndex {
		ownStatus = DiskStale
	}
	votes := m.quorum.countVoters(ownStatus, func(p *peer) (DiskStatus, bool) { return p.getQuorumStatus(), p.durableIndex >= nextIndex })
	if m.quorum.hasQuorum(votes) || votes[DiskVerified]+votes[DiskUnverified] <= m.members.voterCount/2 {
		m.unblockedTime = m.clock
	} else if !m.hasReplacementQuorum() {
		// A majority has the entry, and another leader would find no quorum either.
		m.progressTime = m.clock
	}
	// A raised election timeout must not delay the request, but it can keep a deposed leader in office for that long.
	isWaitingForDisk := m.getQuorumContactTime()-m.unblockedTime > m.getDiskTimeout(blockedCommitTimeouts)
	if !isWaitingForDisk && m.clock-m.unblockedTime <= m.getTimeout(blockedCommitTimeouts) {
		m.recovery.action = RecoveryNone
		return
	}
	m.recovery.action = RecoveryAcceptUnverified
	m.recovery.recordAbsentVoters(func(p *peer) bool {
		return max(p.durableIndex, p.fenceIndex) >= nextIndex && p.getQuorumStatus() < DiskStale
	})
	for _, peer := range m.peers {
		if peer.isVoter && peer.getQuorumStatus() == DiskUnverified {
			m.recovery.forwardAcceptance(peer.id, peer.incarnation)
		}
	}
}

// hasReplacementQuorum reports whether the peers could commit without this leader.
func (m *leaderMonitor) hasReplacementQuorum() bool {
	return m.quorum.hasQuorum(m.quorum.countVoters(DiskStale, func(p *peer) (DiskStatus, bool) { return p.getQuorumStatus(), m.canReplaceLeader(p) }))
}

// isTermOnMajority reports whether a majority of disks, whatever their status, has synced an entry of this leader's term.
func (m *leaderMonitor) isTermOnMajority() bool {
	votes := m.quorum.countVoters(DiskVerified, func(p *peer) (DiskStatus, bool) { return DiskVerified, p.durableIndex >= m.leadership.firstIndex })
	return votes[DiskVerified] > m.members.voterCount/2
}

// isBacklogDelayingPromotions reports whether an entry has waited for blockedCommitTimeouts while the commits needed unverified disks.
// A successor promotes those with its first entry, so it does not step down for the same reason.
func (m *leaderMonitor) isBacklogDelayingPromotions() bool {
	commitIndex := m.log.commitIndex
	votes := m.quorum.countVoters(m.getOwnQuorumStatus(), func(p *peer) (DiskStatus, bool) {
		// A saturated interface drops a voter's responses for several timeouts at a time, which must not restart the wait.
		return p.getQuorumStatus(), m.clock-p.contactTime <= m.getPeerTimeout(p, blockedCommitTimeouts/2) && max(p.durableIndex, p.fenceIndex) >= commitIndex
	})
	needsUnverified := votes[DiskVerified] <= m.members.voterCount/2 && m.quorum.hasQuorum(votes)
	if !needsUnverified || commitIndex < m.leadership.firstIndex || commitIndex >= m.backlogIndex {
		m.backlogIndex, m.backlogTime = m.log.getLastIndex(), m.clock
	}
	return m.clock-m.backlogTime > m.getTimeout(blockedCommitTimeouts)
}
