package raft

import (
	"cmp"
	"slices"
	"time"
)

// LogEnd identifies the last entry of a log.
type LogEnd struct {
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
}

// Compare orders logs as the election restriction does.
func (e LogEnd) Compare(other LogEnd) int {
	return cmp.Or(cmp.Compare(e.Term, other.Term), cmp.Compare(e.Index, other.Index))
}

// trimRecoverySuffix returns e without the entries from first on, which hold no write. first may be zero.
func (e LogEnd) trimRecoverySuffix(first RecoveryEntry) LogEnd {
	if first.Index == 0 {
		return e
	}
	return LogEnd{first.Index - 1, first.PreviousTerm}
}

// TrimRecoveryEntries returns e without the recovery entries at its end, which hold no write. latest is the log's last configuration, or nil.
func (e LogEnd) TrimRecoveryEntries(latest *Configuration) LogEnd {
	if latest == nil {
		return e
	}
	for _, entry := range slices.Backward(append(slices.Clone(latest.EarlierRecoveries), latest.RecoveryEntry)) {
		if e == (LogEnd{entry.Index, entry.Term}) {
			e = e.trimRecoverySuffix(entry)
		}
	}
	return e
}

func (l *raftLog) getEnd() LogEnd { return LogEnd{l.getLastIndex(), l.getLastTerm()} }

// getWriteEnd returns the last entry that can hold an acknowledged write.
func (s *stallTracker) getWriteEnd() LogEnd {
	return s.log.getEnd().trimRecoverySuffix(s.findUnacknowledgedSuffix())
}

// logReport is what a peer's latest poll, or answer to one, said about its log.
type logReport struct {
	writeEnd      LogEnd
	importedEntry LogEnd
	flags         MessageFlags
	disk          diskReport
	accessDigest  uint64
	time          time.Duration
}

func newLogReport(message *Message, clock time.Duration) logReport {
	writeEnd := LogEnd{message.Index, message.LogTerm}.trimRecoverySuffix(message.Extension.RecoveryEntry)
	return logReport{writeEnd, message.Extension.ImportedEntry, message.Flags, newDiskReport(message), message.Extension.AccessDigest, clock}
}

// getReportLifetime returns for how long a report of a log shows that its member is running.
func (r *recoveryCoordinator) getReportLifetime() time.Duration {
	return declineTimeouts * r.config.ElectionTimeout
}

// hasCurrentReport reports whether peer is a voter that has described its log recently, or in the
// poll from which action results. A member with a stalled disk starts no new poll, so that one can be of any age.
func (r *recoveryCoordinator) hasCurrentReport(peer *peer) bool {
	return peer.isVoter && (r.clock-peer.logReport.time <= r.getReportLifetime() ||
		r.poll.isPolling && !r.isDiskStalled() && peer.logReport.time >= max(r.poll.previousPollTime, 1))
}

// findLongestLog returns the running voter with the longest log among those that isIncluded
// selects, or nil if none has a write end beyond this member's log.
func (r *recoveryCoordinator) findLongestLog(isIncluded func(logReport) bool) (longest *peer) {
	end := r.log.getEnd()
	for _, peer := range r.peers {
		if r.hasCurrentReport(peer) && isIncluded(peer.logReport) && peer.logReport.writeEnd.Compare(end) > 0 {
			longest, end = peer, peer.logReport.writeEnd
		}
	}
	return longest
}

// findRequiredLog returns the longest of minLog and the logs of the running voters that can lead.
func (r *recoveryCoordinator) findRequiredLog(minLog LogEnd) requiredLog {
	known := requiredLog{commandTime: r.clock}
	if longest := r.findLongestLog(func(report logReport) bool { return !report.flags.has(FlagImporting) }); longest != nil {
		known.end, known.memberID = longest.logReport.writeEnd, longest.id
	} else if !r.isImporting {
		known.end, known.memberID = r.stall.getWriteEnd(), r.config.ID
	}
	if known.end.Compare(minLog) >= 0 {
		return known
	}
	return requiredLog{end: minLog, commandTime: r.clock}
}

// requiredLog is the longest log of a running voter at the time of an operator's command.
type requiredLog struct {
	end         LogEnd
	commandTime time.Duration
	// memberID is that voter's, or 0 if it is unknown.
	memberID uint64
}

// merge keeps the longer log of two commands that are at most tolerance apart, and otherwise that of the later one.
func (r *requiredLog) merge(other requiredLog, tolerance time.Duration) {
	delay := other.commandTime - r.commandTime
	if order := other.end.Compare(r.end); delay > tolerance || order > 0 && delay >= -tolerance || order == 0 && delay > 0 {
		*r = other
	}
}

// hasRequiredLog reports whether this member's disk may count for a candidate whose log ends at
// end. An accepted disk helps to give up no write that a voter had when the command was run.
func (r *recoveryCoordinator) hasRequiredLog(end LogEnd) bool {
	return !r.trust.hasAcceptance() || end.Compare(r.requiredLog.end) >= 0
}

// findBlockingMember returns the ID of a running voter, or former voter, that has the longest log and cannot lead at present, or 0.
func (r *recoveryCoordinator) findBlockingMember() uint64 {
	if !r.action.IsAcceptance() {
		return 0
	}
	longest := r.findLongestLog(func(logReport) bool { return true })
	// The member that has passed the command on may have missed a removal.
	if required := r.requiredLog; r.members.getLatest().IsRemoved(required.memberID) && !r.hasRequiredLog(r.log.getEnd()) &&
		(longest == nil || !r.hasRequiredLog(longest.logReport.writeEnd)) {
		return required.memberID
	}
	if longest == nil {
		return 0
	}
	for _, peer := range r.peers {
		if !r.hasCurrentReport(peer) || peer.logReport.writeEnd != longest.logReport.writeEnd {
			continue
		}
		// A degraded member can lead, unless it only polls and hears nobody.
		flags := peer.logReport.flags
		if peer.preVote.hasResponse {
			flags = peer.preVote.flags
		}
		if flags.has(FlagUnhealthy | FlagImporting) {
			return peer.id
		}
		// A stale or mismatched disk can lead only after RecoveryAcceptOld. Otherwise the next voter with this log decides.
		if !peer.cannotCampaign || r.action == RecoveryAcceptOld {
			return 0
		}
	}
	return 0
}

// SetAccessDigest sets an opaque digest of the credentials that authorize the operator's
// command, as of the end of this member's log. It is 0 if the command needs none.
func (c *Core) SetAccessDigest(digest uint64) { c.recovery.accessDigest = digest }

// FindNewerCredentials returns the ID of a running voter whose longer log requires other credentials
// than this member's, or 0. This member then cannot authorize the operator's command.
func (c *Core) FindNewerCredentials() uint64 {
	longest := c.recovery.findLongestLog(func(logReport) bool { return true })
	if longest == nil || longest.logReport.accessDigest == 0 || longest.logReport.accessDigest == c.recovery.accessDigest {
		return 0
	}
	return longest.id
}

// ListUnreportedVoters returns the IDs of the other voters whose logs this member does not know at present.
func (c *Core) ListUnreportedVoters() (ids []uint64) {
	for _, peer := range c.peers {
		if peer.isVoter && !c.recovery.hasCurrentReport(peer) {
			ids = append(ids, peer.id)
		}
	}
	return ids
}

// GetEntriesAfter returns the entries after index that are in memory. They are valid until the core changes.
func (c *Core) GetEntriesAfter(index uint64) []*Entry {
	return c.log.getEntries(max(index, c.log.baseIndex), c.log.getLastIndex())
}

// MaySpanRecovery reports whether an election without a verified majority can lie between two terms.
func MaySpanRecovery(earlierTerm, laterTerm uint64) bool {
	return laterTerm >= earlierTerm+minSkippedTerms
}

// mayHaveAbandonedEntries reports whether this follower's committed entries precede an election without
// a verified majority, and are not known to be in the leader's log.
func (f *followerRole) mayHaveAbandonedEntries() bool {
	return f.role != RoleLeader && f.receivedIndex < f.log.commitIndex && MaySpanRecovery(f.log.getTerm(f.log.commitIndex), f.term)
}

// HasMatchingPrefix reports whether this leader knows that its log has every entry
// that the member with id has committed. Otherwise a read index says nothing about that member's state.
func (c *Core) HasMatchingPrefix(id uint64) bool {
	if id == c.config.ID || !MaySpanRecovery(0, c.term) {
		return true
	}
	peer := c.findPeer(id)
	return peer != nil && peer.receivedIndex >= max(peer.commitIndex, 1)
}

// mayLackCommits reports whether the open poll could owe its quorum to several old copies. It does if a
// voter has committed beyond this log. A voter gets a quarter of the poll to show that.
func (e *elector) mayLackCommits(isFinal bool) bool {
	votes := e.quorum.countVoters(e.getCandidateReport().diskStatus, func(p *peer) (DiskStatus, bool) { return p.preVote.diskStatus, p.preVote.isGranted })
	// Waiting for the end of the poll would let the polls of a faulty member postpone it for ever.
	isWaiting := !isFinal && !e.isHandoff && e.clock-e.pollTime < e.getTimeout(0.25)
	return votes[DiskVerified] <= e.members.voterCount/2 && slices.ContainsFunc(e.peers, func(p *peer) bool {
		return p.isVoter && (p.preVote.hasLaterCommit || !p.preVote.hasResponse && isWaiting)
	})
}
