package raft

import (
	"cmp"
	"slices"
)

// maxStalledTerms bounds commitStall.earlierTerms. The entries of a term that is not recorded count as acknowledged.
const maxStalledTerms = 4096

// observedTerm is a term whose leader this process has seen.
type observedTerm struct {
	term, leaderIncarnation uint64
	// hasEnded is set once that process has reported commitIndex in its resignation or in a later term. It committed nothing beyond it.
	hasEnded    bool
	commitIndex uint64
}

// observeFormerLeader takes a message that carries its sender's commit index.
func (s *commitStall) observeFormerLeader(message *Message) {
	for i := range s.earlierTerms {
		if earlier := &s.earlierTerms[i]; !earlier.hasEnded && earlier.leaderIncarnation == message.Incarnation && earlier.term < message.Term {
			earlier.hasEnded, earlier.commitIndex = true, message.CommitIndex
		}
	}
}

// observeResignation takes a MessageResign. Those of release 0.5.0 and earlier have no commit index.
func (s *commitStall) observeResignation(message *Message) {
	if last := &s.lastTerm; message.CommitIndex != 0 && last.term == message.Term && last.leaderIncarnation == message.Incarnation {
		last.hasEnded, last.commitIndex = true, message.CommitIndex
	}
}

// findCommitBound returns an index beyond which the leader of term has committed nothing, if one is known.
func (s *stallTracker) findCommitBound(term uint64) (index uint64, isKnown bool) {
	observed := s.lastTerm
	if i, isFound := slices.BinarySearchFunc(s.earlierTerms, term, func(t observedTerm, term uint64) int { return cmp.Compare(t.term, term) }); isFound {
		observed = s.earlierTerms[i]
	}
	return max(observed.commitIndex, s.log.commitIndex), observed.term == term && (observed.hasEnded || observed.leaderIncarnation == s.config.Incarnation)
}

// findUnacknowledgedSuffix returns the first entry of a suffix of the log that holds no acknowledged write, or zero.
// Without it, members that win elections in turn and cannot replicate would block a recovery with their longer logs.
func (s *stallTracker) findUnacknowledgedSuffix() RecoveryEntry {
	if first := s.getUncommittedRecovery(); first.Index != 0 || !s.hasStalledLeaders() {
		return first
	}
	end := s.findLastPossibleCommit()
	if end == s.log.getLastIndex() {
		return RecoveryEntry{}
	}
	return RecoveryEntry{end + 1, s.log.getTerm(end + 1), s.log.getTerm(end)}
}

// findLastPossibleCommit returns the last index that the leader of its term may have committed.
func (s *stallTracker) findLastPossibleCommit() uint64 {
	end := s.log.getLastIndex()
	for end > s.log.commitIndex {
		term := s.log.getTerm(end)
		bound, isKnown := s.findCommitBound(term)
		if !isKnown || bound >= end {
			break
		}
		end = max(bound, s.log.findLastPossibleMatch(end, term-1))
	}
	return end
}

// blocksAcceptedDisks reports whether this member, which has failed as leader, alone has an entry
// that may be committed. The disks that the operator has accepted then elect no other member.
func (s *stallTracker) blocksAcceptedDisks() bool {
	followsOther := s.leaderID != 0 && s.role != RoleLeader
	if followsOther || !s.hasFailedToReplicate || s.leaderCount < 2 || !slices.ContainsFunc(s.peers, func(p *peer) bool { return p.preVote.flags.has(acceptanceFlags) }) {
		return false
	}
	index := s.findLastPossibleCommit()
	return !slices.ContainsFunc(s.peers, func(p *peer) bool {
		return p.preVote.hasResponse && p.logReport.writeEnd.Compare(LogEnd{index, s.log.getTerm(index)}) >= 0
	})
}
