package raft

import (
	"cmp"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/version"
)

const (
	// acceptTimeouts is how many election timeouts AcceptUnverifiedDisks stays in effect.
	acceptTimeouts = 50
	// blockedCommitTimeouts is how many election timeouts a leader waits for one
	// more disk before it asks for the operator. It outlasts a 1 s disk stall.
	blockedCommitTimeouts = 10
	// minSkippedTerms is how many terms an election without a verified majority skips at least. Its disks
	// may have forgotten terms, and a second leader of one would hide a conflict between logs.
	minSkippedTerms = 1 << 20
	// maxClockWaitMicros bounds the time for which such an election waits for the clock to reach its term. It allows for a skew of 1 s.
	maxClockWaitMicros = 2 * minSkippedTerms
	// maxEarlierRecoveries bounds Configuration.EarlierRecoveries.
	maxEarlierRecoveries = 64
)

// RecoveryAction is what would give a quorum to the voters that a member reaches.
type RecoveryAction uint8

const (
	// RecoveryNone means that they are a quorum, or that the member has not polled them yet.
	RecoveryNone RecoveryAction = iota
	// RecoveryStartMembers means that no majority answers with a working disk.
	RecoveryStartMembers
	// RecoveryAcceptUnverified means that a majority answers, but is no quorum because of its unverified disks.
	// AcceptUnverifiedDisks loses nothing, unless one of them is an old copy.
	RecoveryAcceptUnverified
	// RecoveryAcceptOld means that a majority has data, but only with stale or mismatched
	// disks. AcceptUnverifiedDisks loses the writes that none of these members has.
	RecoveryAcceptOld
	// RecoveryRestore means that a majority answers, but too few of its disks have data.
	RecoveryRestore
	// RecoveryStopMember means that accepted disks elect only this member, for its longer log, but that its
	// entries reach no quorum. A recovery without it loses the writes that no other member has.
	RecoveryStopMember
	recoveryActionCount
)

// String returns a stable code for status. It is empty for RecoveryNone.
func (a RecoveryAction) String() string {
	return [...]string{"", "start_members", "accept_unverified", "accept_old", "restore", "stop_member"}[a]
}

// NeedsOperator reports whether a majority answers, and still is no quorum.
func (a RecoveryAction) NeedsOperator() bool { return a > RecoveryStartMembers }

// IsAcceptance reports whether AcceptUnverifiedDisks would give the voters a quorum.
func (a RecoveryAction) IsAcceptance() bool {
	return a == RecoveryAcceptUnverified || a == RecoveryAcceptOld
}

// recoveryCoordinator finds out what would give the voters a quorum, and executes the operator's command. The invariants are:
//
//   - A disk is accepted only after that command, and only in the process that received it.
//   - An accepted disk helps to elect no log that is shorter than requiredLog.
//   - A member wins with accepted disks only if it has the longest log that it knows to be running.
type recoveryCoordinator struct {
	*memberState
	outbox *outbox
	quorum *quorumCounter
	stall  *stallTracker
	// poll belongs to the elector, and is only read here.
	poll *pollState

	// action is the result of the last poll, or of a leader's last tick.
	action RecoveryAction
	// absentVoters has the voters for whose lack action asks for the operator.
	absentVoters []*Member
	acceptance   acceptance
	// longerLog is the latest report of a log that was longer than this member's.
	longerLog observedLog
	// commandTime is when the operator last ran AcceptUnverifiedDisks, on this member or on one that passed it on.
	commandTime time.Duration
	requiredLog requiredLog
	// accessDigest is the argument of SetAccessDigest.
	accessDigest uint64
}

// acceptance is the operator's command, which is in effect until deadline.
type acceptance struct {
	deadline time.Duration
	// forwardedAction and forwardedLog are passed on to the peers. They are set only on the member that got the command.
	forwardedAction RecoveryAction
	forwardedLog    requiredLog
}

func (r *recoveryCoordinator) getRecoveryAction() RecoveryAction {
	if !r.action.NeedsOperator() && r.stall.isUnverifiedInStall() {
		return RecoveryAcceptUnverified
	}
	if r.action == RecoveryNone && r.stall.isStallingRecovery() {
		return RecoveryStopMember
	}
	return r.action
}

// hasData reports whether this member's log can take part in an election with old disks.
func (r *recoveryCoordinator) hasData() bool {
	return r.log.getLastIndex() > 0 || r.trust.status != DiskStale
}

// findRecoveryAction evaluates the responses to a poll that has run for an election timeout.
func (r *recoveryCoordinator) findRecoveryAction() RecoveryAction {
	// An earlier command is left out, because it has not had its effect yet and may have to be repeated.
	ownStatus := r.getCandidateReport().classifyDisk(r.members.namedGeneration)
	// A voter whose import is beyond every candidate votes for none, so it counts like a mismatched disk, even if it is accepted.
	if r.isBeyondCandidates(r.importedEntry) {
		ownStatus = diskMismatched
	}
	getStatus := func(p *peer) DiskStatus {
		if r.isBeyondCandidates(p.logReport.importedEntry) {
			return diskMismatched
		}
		if p.preVote.hasLongerLog {
			// This member's configuration may name an outdated generation.
			return p.preVote.diskStatus
		}
		return p.preVote.classifyDisk(p.namedGeneration)
	}
	getAcceptedStatus := func(hasData bool, importedEntry LogEnd) DiskStatus {
		if r.isBeyondCandidates(importedEntry) {
			return diskMismatched
		}
		if hasData {
			return DiskVerified
		}
		return DiskStale
	}
	// A member with a stalled disk answers, but rejects every vote.
	canVote := func(p *peer) bool {
		return p.preVote.isGranted || p.preVote.hasResponse && !p.preVote.flags.has(FlagUnhealthy)
	}
	responded := r.quorum.countVoters(ownStatus, func(p *peer) (DiskStatus, bool) { return getStatus(p), p.preVote.hasResponse })
	votes := r.quorum.countVoters(ownStatus, func(p *peer) (DiskStatus, bool) { return getStatus(p), canVote(p) })
	r.recordAbsentVoters(func(p *peer) bool { return canVote(p) && getStatus(p) < DiskStale })
	informedAction, hasLeader, isLongest := RecoveryNone, false, true
	// If this disk is old and alone has the longest log, it must be accepted too.
	isOnlyCopyOld := ownStatus >= DiskStale && !r.isImporting
	for _, peer := range r.peers {
		if response := &peer.preVote; response.hasResponse && (response.hasLongerLog || !response.hasShorterLog && getStatus(peer) < DiskStale) {
			isOnlyCopyOld = false
		}
		hasLeader, isLongest = hasLeader || peer.preVote.flags.has(FlagHasLeader), isLongest && !peer.preVote.hasLongerLog
		if peer.preVote.hasLongerLog && peer.preVote.recoveryAction.NeedsOperator() {
			informedAction = peer.preVote.recoveryAction
		}
	}
	// An importing member cannot lead, and votes for no shorter log.
	withData := r.quorum.countVoters(getAcceptedStatus(r.hasData() && (!r.isImporting || !isLongest), r.importedEntry), func(p *peer) (DiskStatus, bool) {
		return getAcceptedStatus(p.preVote.hasData && (!p.preVote.flags.has(FlagImporting) || !p.preVote.hasLongerLog), p.logReport.importedEntry), canVote(p)
	})
	switch {
	case r.members.hasQuorum(votes, false), informedAction == RecoveryAcceptOld:
		// A longer log may show that one of these disks is mismatched.
		return informedAction
	case r.members.hasAcceptableQuorum(votes) && isOnlyCopyOld:
		return RecoveryAcceptOld
	case r.members.hasAcceptableQuorum(votes):
		return RecoveryAcceptUnverified
	case hasLeader:
		return RecoveryNone
	case r.members.hasAcceptableQuorum(responded), withData[DiskVerified]+withData[DiskStale]+withData[diskMismatched] <= r.members.voterCount/2:
		return RecoveryStartMembers
	case r.members.hasQuorum(withData, true):
		return RecoveryAcceptOld
	default:
		return RecoveryRestore
	}
}

func (r *recoveryCoordinator) recordAbsentVoters(isPresent func(*peer) bool) {
	r.absentVoters = nil
	for _, peer := range r.peers {
		if peer.isVoter && !isPresent(peer) {
			r.absentVoters = append(r.absentVoters, r.members.getLatest().FindMember(peer.id))
		}
	}
}

// AcceptUnverifiedDisks is the operator's command. It applies to this member, and to
// each one that answers its polls in the next 50 election timeouts. It has an effect
// only if Status.Recovery is RecoveryAcceptUnverified or RecoveryAcceptOld.
func (c *Core) AcceptUnverifiedDisks() { c.AcceptDisksForLog(LogEnd{}) }

// AcceptDisksForLog is AcceptUnverifiedDisks by an operator who knows of a running voter
// whose log ends at minLog. The accepted disks elect no shorter one.
func (c *Core) AcceptDisksForLog(minLog LogEnd) { c.recovery.handleOperatorCommand(minLog) }

func (r *recoveryCoordinator) handleOperatorCommand(minLog LogEnd) {
	if action := r.getRecoveryAction(); action.IsAcceptance() {
		required := r.findRequiredLog(minLog)
		r.acceptance = acceptance{}
		r.acceptOwnDisk(action, required)
		if r.leaderID == 0 || r.role == RoleLeader {
			r.acceptance.forwardedAction, r.acceptance.forwardedLog = action, required
		}
	}
}

func (r *recoveryCoordinator) forwardAcceptance(id, incarnation uint64) {
	action, required := r.acceptance.forwardedAction, r.acceptance.forwardedLog
	if commandAge := r.clock - required.commandTime; action != RecoveryNone && commandAge < r.getTimeout(acceptTimeouts) {
		r.outbox.send(Message{
			Type: MessageAcceptDisk, To: id, ToIncarnation: incarnation, Round: uint64(commandAge),
			Index: required.end.Index, LogTerm: required.end.Term, Epoch: required.memberID, Extension: Extension{Recovery: action},
		})
	}
}

func (r *recoveryCoordinator) handleAcceptDisk(message *Message) {
	if r.leaderID == 0 || r.leaderID == message.From {
		commandTime := r.clock - time.Duration(min(message.Round, uint64(r.clock)))
		required := requiredLog{LogEnd{message.Index, message.LogTerm}, commandTime, message.Epoch}
		r.acceptOwnDisk(message.Extension.Recovery, required)
	}
}

// acceptOwnDisk lets the disk count until its promotion, and only in this process. The new
// generation of an old disk makes every other disk of this member mismatched.
func (r *recoveryCoordinator) acceptOwnDisk(action RecoveryAction, required requiredLog) {
	r.commandTime = max(r.commandTime, required.commandTime)
	r.requiredLog.merge(required, r.getReportLifetime())
	if r.acceptance.forwardedAction == RecoveryNone {
		// Two members that both got the command must not extend each other's deadline.
		r.acceptance.deadline = r.clock + r.getTimeout(acceptTimeouts)
	}
	trust, status := &r.trust, r.trust.getDurableStatus()
	switch {
	case action != RecoveryAcceptOld && status == DiskUnverified && !trust.isUnverifiedAccepted:
		trust.prepareGeneration()
		trust.isUnverifiedAccepted = true
	case action == RecoveryAcceptOld && !trust.isAccepted && r.hasData():
		trust.isAccepted = true
		trust.drawGeneration()
	default:
		return
	}
	r.config.Logger.Warn("operator accepted this member's disk", "disk_status", status.String(), "last_index", r.log.getLastIndex())
}

// tickAcceptance ends the operator's command. An accepted disk counts for as long as
// it has a leader, because its promotion can need an import.
func (r *recoveryCoordinator) tickAcceptance() {
	if r.trust.isAccepted && r.leaderID != 0 && r.acceptance.forwardedAction != RecoveryAcceptUnverified {
		r.acceptance = acceptance{deadline: r.clock + r.getTimeout(acceptTimeouts)}
	} else if r.trust.hasAcceptance() && r.leaderID != 0 {
		// A leader may still have to pass the command on.
		r.acceptance.deadline = r.clock + r.getTimeout(acceptTimeouts)
	} else if r.clock >= r.acceptance.deadline {
		r.endAcceptance()
	}
}

// endBlockingAcceptance follows a poll that has timed out. If the voters are a quorum without the operator's command,
// and none that can lead has the required log, the command would only keep them from voting until its deadline.
func (r *recoveryCoordinator) endBlockingAcceptance() {
	required := r.requiredLog.end
	if r.action == RecoveryNone && r.log.getEnd().Compare(required) < 0 && !slices.ContainsFunc(r.peers, func(p *peer) bool {
		// A stale or mismatched disk without the command may have the log, and can never win with it.
		canLead := p.preVote.hasResponse && !p.preVote.flags.has(FlagUnhealthy|FlagImporting) && !p.cannotCampaign
		return p.preVote.flags.has(FlagHasLeader) || canLead && p.logReport.writeEnd.Compare(required) >= 0
	}) {
		r.endAcceptance()
	}
}

func (r *recoveryCoordinator) endAcceptance() {
	r.acceptance, r.trust.isAccepted, r.trust.isUnverifiedAccepted = acceptance{}, false, false
}

// observedLog is the end of another member's log, and when that member reported it.
type observedLog struct {
	lastIndex, lastTerm uint64
	reportTime          time.Duration
}

// blocksOldDisks reports whether the log in message, a poll or its response, forbids this member to win
// with old disks. A longer one does, unless this member has every entry of it that can hold a write.
func (r *recoveryCoordinator) blocksOldDisks(message *Message) bool {
	entry := message.Extension.RecoveryEntry
	hasAllWrites := entry.Index != 0 && r.log.contains(entry.Index-1, entry.PreviousTerm)
	return r.log.compareWith(message) > 0 && !message.Flags.has(FlagImporting) && !hasAllWrites
}

// observeLog takes a poll or its response. The sender need not be in this member's configuration.
func (r *recoveryCoordinator) observeLog(message *Message) {
	if peer := r.findPeer(message.From); peer != nil {
		peer.logReport = newLogReport(message, r.clock)
		if message.Type == MessagePreVoteRequest {
			peer.cannotCampaign = message.Flags.has(FlagCannotCampaign)
		}
	}
	if r.blocksOldDisks(message) {
		r.longerLog = observedLog{message.Index, message.LogTerm, r.clock}
	}
}

// knowsLongerLog reports whether a member with a longer log was running at the operator's latest command, or
// since. Its silence proves nothing: it may be paused, or have lost its links.
func (r *recoveryCoordinator) knowsLongerLog() bool {
	other := r.longerLog
	return r.commandTime-other.reportTime <= r.getReportLifetime() &&
		r.log.compareWith(&Message{Index: other.lastIndex, LogTerm: other.lastTerm}) > 0
}

// hasLongestLog reports whether this member may win with accepted disks. A majority of them need not have every
// committed entry, so only the longest reachable log may. Until isFinal, a voter that has not answered may still have a longer one.
func (r *recoveryCoordinator) hasLongestLog(isFinal bool) bool {
	return !r.knowsLongerLog() && r.hasRequiredLog(r.log.getEnd()) && !slices.ContainsFunc(r.peers, func(p *peer) bool {
		return p.isVoter && (!p.preVote.hasResponse && !isFinal || p.preVote.blocksOldDisks)
	})
}

// hasElectionQuorum reports whether the records that getRecord selects elect this member.
// Unless isRecovery, they count as if the operator had accepted no disk.
func (e *elector) hasElectionQuorum(getRecord func(*peer) *voteRecord, isRecovery bool) bool {
	classify := diskReport.classifyDisk
	if isRecovery {
		classify = diskReport.getCountedStatus
	}
	ownStatus := classify(e.getCandidateReport(), e.members.namedGeneration)
	votes := e.quorum.countVoters(ownStatus, func(p *peer) (DiskStatus, bool) {
		record := getRecord(p)
		return classify(record.diskReport, p.namedGeneration), record.isGranted
	})
	if isRecovery {
		return e.quorum.hasQuorum(votes)
	}
	return (!e.trust.isAccepted || ownStatus < DiskStale) && e.members.hasQuorum(votes, false)
}

// mustSkipTerms reports whether a campaign after the current poll may start from a state that another history has continued.
func (e *elector) mustSkipTerms(isRecovery bool) bool {
	return isRecovery || e.isAtRestoredState() || !e.quorum.hasVerifiedMajority(func(p *peer) *voteRecord { return &p.preVote })
}

// isAtRestoredState reports whether the log has the state of a backup, and no entry yet. In cluster version 3, the founders begin in the term of their clock instead.
func (m *memberState) isAtRestoredState() bool {
	latest := m.members.getLatest()
	return latest == m.config.InitialConfiguration && latest.GetVersion() >= version.Cluster4 && m.log.getLastIndex() > 0
}

// getMinSkipTarget returns the lowest term to which skipTerms may go.
func (e *elector) getMinSkipTarget() uint64 { return max(e.term, e.log.getLastTerm()+minSkippedTerms) }

// awaitsClock reports whether a campaign that skips terms must wait, because its term would be ahead of a clock that may be right.
// A later rollback could then get a lower term, or the same.
func (e *elector) awaitsClock(isRecovery bool) bool {
	clock, target := e.config.readWallClock(), e.getMinSkipTarget()
	return clock >= uint64(RevisionClockEpoch) && clock < target && target-clock <= maxClockWaitMicros && e.mustSkipTerms(isRecovery)
}

// skipTerms precedes an election without a verified majority. The wall clock orders two such elections that
// start from the same copy. Otherwise one member of the first could depose the majority of the second.
func (e *elector) skipTerms() {
	clock := e.config.readWallClock()
	if clock >= max(e.getMinSkipTarget(), uint64(RevisionClockEpoch)) {
		e.term = clock
		return
	}
	// A clock is or was wrong, so only a random number separates two such elections.
	previousTerm := e.term
	if !e.isRecovery {
		previousTerm = e.log.getLastTerm()
	}
	e.term = max(e.term, previousTerm+minSkippedTerms+e.config.Random.Uint64N(minSkippedTerms), clock)
}

// recoverySuffix describes the entries that this process appended in consecutive terms
// that it won with accepted disks. None holds a client's request until the first one commits.
type recoverySuffix struct {
	firstEntry RecoveryEntry
	lastTerm   uint64
}

// getUncommittedRecovery returns the first entry of recoverySuffix if the log
// ends with that suffix and none of it is committed. Otherwise it returns zero.
func (s *stallTracker) getUncommittedRecovery() RecoveryEntry {
	if suffix := &s.recoverySuffix; s.log.commitIndex < suffix.firstEntry.Index && s.log.getLastTerm() == suffix.lastTerm {
		return suffix.firstEntry
	}
	return RecoveryEntry{}
}

// recordRecovery precedes the first entry of a leader without a verified majority, and returns that entry's configuration.
// promotion may be nil. isAccepted says that accepted disks elected the leader, and extends recoverySuffix.
func (s *stallTracker) recordRecovery(promotion *Configuration, isAccepted bool) *Configuration {
	entry := RecoveryEntry{s.leadership.firstIndex, s.term, s.log.getLastTerm()}
	if isAccepted {
		s.recoverySuffix = recoverySuffix{cmp.Or(s.getUncommittedRecovery(), entry), s.term}
	}
	next := cmp.Or(promotion, s.members.getLatest().clone())
	// In cluster version 3, a new RecoveryEntry skips revisions and compacts the history. A power loss must not, and never loses a recorded commit.
	if isAccepted || next.GetVersion() != version.Cluster3 || s.findLostCommit().Index != 0 {
		entry, next.RecoveryEntry = next.RecoveryEntry, entry
	}
	if entry.Index != 0 {
		earlier := append(slices.Clone(next.EarlierRecoveries), entry)
		if len(earlier) > maxEarlierRecoveries {
			// Repeated elections of one recovery must not displace the oldest ones.
			earlier = slices.Delete(earlier, maxEarlierRecoveries/2, maxEarlierRecoveries/2+1)
		}
		next.EarlierRecoveries = earlier
	}
	return next
}
