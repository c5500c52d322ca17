package raft

import "slices"

// stalledLeaderCount is the number of consecutive leaders without a commit from
// which an unverified voter reports NeedsOperator. The last one may have just begun.
const stalledLeaderCount = 4

// stallTracker knows which leaders have committed nothing, and so which entries hold no acknowledged write. The invariants are:
//
//   - An entry counts as possibly acknowledged unless its leader is known not to have committed it.
//   - No client's request follows recoverySuffix before its first entry is committed.
type stallTracker struct {
	*memberState

	commitStall
	recoverySuffix recoverySuffix
}

// commitStall describes the time since this member last learned of a new commit.
// It spans terms: members whose datagrams pass while their sequenced messages are
// stuck can win every election in turn, and commit nothing.
type commitStall struct {
	// leaderCount counts the terms that had a leader, the last of which is lastTerm.
	leaderCount int
	lastTerm    observedTerm
	// earlierTerms has the former values of lastTerm, oldest first.
	earlierTerms []observedTerm
	// hasFailedAsLeader is set once this member has stepped down for lack of progress.
	hasFailedAsLeader bool
	// hasFailedToReplicate is set if no majority had an entry of its term by then. Otherwise only their disk status prevented the commit.
	hasFailedToReplicate bool
}

// observeNewLeader records the leader of the current term, which is later than lastTerm.
func (s *stallTracker) observeNewLeader(incarnation uint64) {
	if MaySpanRecovery(s.lastTerm.term, s.term) {
		// The former leader's commits may have been given up.
		s.leaderCommitIndex = 0
	}
	if len(s.earlierTerms) < maxStalledTerms {
		s.earlierTerms = append(s.earlierTerms, s.lastTerm)
	}
	s.lastTerm = observedTerm{term: s.term, leaderIncarnation: incarnation}
	s.leaderCount++
	if s.changeReason != ReasonHandoff {
		s.detector.observeElection(s.clock)
	}
}

// observeCommitIndex ends the stall if index exceeds every commit index known so far.
func (s *stallTracker) observeCommitIndex(index uint64) {
	if index > max(s.log.commitIndex, s.leaderCommitIndex) {
		s.commitStall = commitStall{lastTerm: s.lastTerm}
	}
}

// hasStalledLeaders reports whether stalledLeaderCount-1 consecutive leaders have ended without a commit.
// It does not wait for their successor, which may decline leadership for seconds.
func (s *stallTracker) hasStalledLeaders() bool {
	return s.leaderCount >= stalledLeaderCount || s.leaderCount == stalledLeaderCount-1 && s.leaderID == 0
}

// isUnverifiedInStall reports whether this member's disk status may be what makes
// every quorum depend on the members that lead without a commit.
func (s *stallTracker) isUnverifiedInStall() bool {
	hasRecentLeader := s.role == RoleLeader || s.clock-s.leaderContactTime < s.getTimeout(blockedCommitTimeouts)
	return s.hasStalledLeaders() && hasRecentLeader && s.members.isVoter && s.getOwnQuorumStatus() == DiskUnverified
}

// isStallingRecovery reports whether accepted disks have elected this member or wait for its log, and a majority does not receive its
// entries. It is then either re-elected after each demotion, or remains leader because the others are no quorum.
func (s *stallTracker) isStallingRecovery() bool {
	isReelected := s.leaderCount >= stalledLeaderCount && s.hasFailedToReplicate
	if s.getUncommittedRecovery().Index == 0 {
		return s.blocksAcceptedDisks() || isReelected && slices.ContainsFunc(s.peers, func(p *peer) bool { return p.preVote.flags.has(acceptanceFlags) && p.preVote.hasShorterLog })
	}
	waitingCount := 0
	for _, peer := range s.peers {
		if s.role == RoleLeader && peer.isVoter && s.isPeerActive(peer) && !peer.flags.has(FlagImporting|FlagNeedsSnapshot) &&
			s.clock-peer.waitStartTime > s.getTimeout(blockedCommitTimeouts) {
			waitingCount++
		}
	}
	return waitingCount > s.members.voterCount/2 || isReelected
}
