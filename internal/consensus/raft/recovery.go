package raft

import (
	"cmp"
	"slices"
	"time"
)

const (
	// acceptTimeouts is how many election timeouts AcceptUnverifiedDisks stays in effect.
	acceptTimeouts = 50
	// blockedCommitTimeouts is how many election timeouts a leader waits for one
	// more disk before it asks for the operator. It outlasts a 1 s disk stall.
	blockedCommitTimeouts = 10
	// minSkippedTerms is how many terms an election with accepted disks skips at least. Those disks
	// may have forgotten terms, and a second leader of one would hide a conflict between logs.
	minSkippedTerms = 1 << 20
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
	// RecoveryAcceptOld means that a majority has data, but only with stale or foreign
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

// acceptance is the operator's command, which is in effect until deadline.
type acceptance struct {
	deadline time.Duration
	// forwardedAction and forwardedLog are passed on to the peers. They are set only on the member that got the command.
	forwardedAction RecoveryAction
	forwardedLog    requiredLog
}

func (c *Core) getRecoveryAction() RecoveryAction {
	if !c.recoveryAction.NeedsOperator() && c.isUnverifiedInStall() {
		return RecoveryAcceptUnverified
	}
	if c.recoveryAction == RecoveryNone && c.isStallingRecovery() {
		return RecoveryStopMember
	}
	return c.recoveryAction
}

// hasData reports whether this member's log can take part in an election with old disks.
func (c *Core) hasData() bool { return c.log.getLastIndex() > 0 || c.trust.status != DiskStale }

// findRecoveryAction evaluates the answers to a poll that has run for an election timeout.
func (c *Core) findRecoveryAction() RecoveryAction {
	// An earlier command is left out, because it has not had its effect yet and may have to be repeated.
	ownStatus := c.trust.getReport().classifyDisk(c.members.namedGeneration)
	// A voter whose import is beyond every candidate votes for none, so it counts like a foreign disk, even if it is accepted.
	if c.isBeyondCandidates(c.importedEntry) {
		ownStatus = diskForeign
	}
	getStatus := func(p *peer) DiskStatus {
		if c.isBeyondCandidates(p.logReport.importedEntry) {
			return diskForeign
		}
		if p.preVote.hasLongerLog {
			// This member's configuration may name an outdated generation.
			return p.preVote.diskStatus
		}
		return p.preVote.classifyDisk(p.namedGeneration)
	}
	getAcceptedStatus := func(hasData bool, importedEntry LogEnd) DiskStatus {
		if c.isBeyondCandidates(importedEntry) {
			return diskForeign
		}
		if hasData {
			return DiskVerified
		}
		return DiskStale
	}
	// A member with a stalled disk answers, but refuses every vote.
	canVote := func(p *peer) bool {
		return p.preVote.isGranted || p.preVote.isAnswered && !p.preVote.flags.has(FlagUnhealthy)
	}
	answered := c.countVoters(ownStatus, func(p *peer) (DiskStatus, bool) { return getStatus(p), p.preVote.isAnswered })
	votes := c.countVoters(ownStatus, func(p *peer) (DiskStatus, bool) { return getStatus(p), canVote(p) })
	informedAction, hasLeader, isLongest := RecoveryNone, false, true
	// If this disk is old and alone has the longest log, it must be accepted too.
	isOnlyCopyOld := ownStatus >= DiskStale && !c.isImporting
	for _, peer := range c.peers {
		if answer := &peer.preVote; answer.isAnswered && (answer.hasLongerLog || !answer.hasShorterLog && getStatus(peer) < DiskStale) {
			isOnlyCopyOld = false
		}
		hasLeader, isLongest = hasLeader || peer.preVote.flags.has(FlagHasLeader), isLongest && !peer.preVote.hasLongerLog
		if peer.preVote.hasLongerLog && peer.preVote.recoveryAction.NeedsOperator() {
			informedAction = peer.preVote.recoveryAction
		}
	}
	// An importing member cannot lead, and votes for no shorter log.
	withData := c.countVoters(getAcceptedStatus(c.hasData() && (!c.isImporting || !isLongest), c.importedEntry), func(p *peer) (DiskStatus, bool) {
		return getAcceptedStatus(p.preVote.hasData && (!p.preVote.flags.has(FlagImporting) || !p.preVote.hasLongerLog), p.logReport.importedEntry), canVote(p)
	})
	switch {
	case c.members.hasQuorum(votes, false), informedAction == RecoveryAcceptOld:
		// A longer log may show that one of these disks is foreign.
		return informedAction
	case c.members.hasAcceptableQuorum(votes) && isOnlyCopyOld:
		return RecoveryAcceptOld
	case c.members.hasAcceptableQuorum(votes):
		return RecoveryAcceptUnverified
	case hasLeader:
		return RecoveryNone
	case c.members.hasAcceptableQuorum(answered), withData[DiskVerified]+withData[DiskStale]+withData[diskForeign] <= c.members.voterCount/2:
		return RecoveryStartMembers
	case c.members.hasQuorum(withData, true):
		return RecoveryAcceptOld
	default:
		return RecoveryRestore
	}
}

// detectUnverifiedCommit is findRecoveryAction for a leader. A member whose disk
// hangs still answers heartbeats, so it keeps a leader in office that can commit
// only with a majority that includes unverified disks.
func (c *Core) detectUnverifiedCommit() {
	nextIndex := max(c.log.commitIndex+1, c.leader.firstIndex)
	ownStatus := c.getOwnQuorumStatus()
	if c.log.disk.durableIndex < nextIndex {
		ownStatus = DiskStale
	}
	votes := c.countVoters(ownStatus, func(p *peer) (DiskStatus, bool) { return p.getQuorumStatus(), p.durableIndex >= nextIndex })
	if c.hasQuorum(votes) || votes[DiskVerified]+votes[DiskUnverified] <= c.members.voterCount/2 {
		c.leader.unblockedTime = c.clock
	} else if !c.hasReplacementQuorum() {
		// A majority has the entry, and another leader would find no quorum either.
		c.leader.progressTime = c.clock
	}
	// A raised election timeout must not delay the request, but it can keep a deposed leader in office for that long.
	isWaitingForDisk := c.getQuorumContactTime()-c.leader.unblockedTime > c.getDiskTimeout(blockedCommitTimeouts)
	if !isWaitingForDisk && c.clock-c.leader.unblockedTime <= c.getTimeout(blockedCommitTimeouts) {
		c.recoveryAction = RecoveryNone
		return
	}
	c.recoveryAction = RecoveryAcceptUnverified
	for _, peer := range c.peers {
		if peer.isVoter && peer.getQuorumStatus() == DiskUnverified {
			c.forwardAcceptance(peer.id, peer.incarnation)
		}
	}
}

// hasReplacementQuorum reports whether the peers could commit without this leader.
func (c *Core) hasReplacementQuorum() bool {
	return c.hasQuorum(c.countVoters(DiskStale, func(p *peer) (DiskStatus, bool) { return p.getQuorumStatus(), c.canReplaceLeader(p) }))
}

// AcceptUnverifiedDisks is the operator's command. It applies to this member, and to
// each one that answers its polls in the next 50 election timeouts. It has an effect
// only if Status.Recovery is RecoveryAcceptUnverified or RecoveryAcceptOld.
func (c *Core) AcceptUnverifiedDisks() { c.AcceptDisksForLog(LogEnd{}) }

// AcceptDisksForLog is AcceptUnverifiedDisks by an operator who knows of a running voter
// whose log ends at minLog. The accepted disks elect no shorter one.
func (c *Core) AcceptDisksForLog(minLog LogEnd) {
	if action := c.getRecoveryAction(); action.IsAcceptance() {
		required := requiredLog{c.findRequiredLog(minLog), c.clock}
		c.acceptance = acceptance{}
		c.acceptOwnDisk(action, required)
		if c.leaderID == 0 || c.role == RoleLeader {
			c.acceptance.forwardedAction, c.acceptance.forwardedLog = action, required
		}
	}
}

func (c *Core) forwardAcceptance(id, incarnation uint64) {
	action, required := c.acceptance.forwardedAction, c.acceptance.forwardedLog
	if commandAge := c.clock - required.commandTime; action != RecoveryNone && commandAge < c.getTimeout(acceptTimeouts) {
		c.send(Message{
			Type: MessageAcceptDisk, To: id, ToIncarnation: incarnation, Round: uint64(commandAge),
			Index: required.end.Index, LogTerm: required.end.Term, Extension: Extension{Recovery: action},
		})
	}
}

func (c *Core) handleAcceptDisk(message *Message) {
	if c.leaderID == 0 || c.leaderID == message.From {
		commandTime := c.clock - time.Duration(min(message.Round, uint64(c.clock)))
		required := requiredLog{LogEnd{message.Index, message.LogTerm}, commandTime}
		c.acceptOwnDisk(message.Extension.Recovery, required)
	}
}

// acceptOwnDisk lets the disk count until its promotion, and only in this process. The new
// generation of an old disk makes every other disk of this member foreign.
func (c *Core) acceptOwnDisk(action RecoveryAction, required requiredLog) {
	c.election.commandTime = max(c.election.commandTime, required.commandTime)
	c.election.requiredLog.merge(required, c.getReportLifetime())
	if c.acceptance.forwardedAction == RecoveryNone {
		// Two members that both got the command must not extend each other's deadline.
		c.acceptance.deadline = c.clock + c.getTimeout(acceptTimeouts)
	}
	trust, status := &c.trust, c.trust.status
	switch {
	case action != RecoveryAcceptOld && status == DiskUnverified && !trust.isUnverifiedAccepted:
		trust.prepareGeneration()
		trust.isUnverifiedAccepted = true
	case action == RecoveryAcceptOld && !trust.isAccepted && c.hasData():
		trust.isAccepted = true
		trust.drawGeneration()
	default:
		return
	}
	c.config.Logger.Warn("operator accepted this member's disk", "disk_status", status.String(), "last_index", c.log.getLastIndex())
}

// tickAcceptance ends the operator's command. An accepted disk counts for as long as
// it has a leader, because its promotion can need an import.
func (c *Core) tickAcceptance() {
	if c.trust.isAccepted && c.leaderID != 0 && c.acceptance.forwardedAction != RecoveryAcceptUnverified {
		c.acceptance = acceptance{deadline: c.clock + c.getTimeout(acceptTimeouts)}
	} else if c.trust.hasAcceptance() && c.leaderID != 0 {
		// A leader may still have to pass the command on.
		c.acceptance.deadline = c.clock + c.getTimeout(acceptTimeouts)
	} else if c.clock >= c.acceptance.deadline {
		c.endAcceptance()
	}
}

// endBlockingAcceptance follows a poll that has timed out. If the voters are a quorum without the operator's command,
// and none that can lead has the required log, the command would only keep them from voting until its deadline.
func (c *Core) endBlockingAcceptance() {
	required := c.election.requiredLog.end
	if c.recoveryAction == RecoveryNone && c.log.getEnd().Compare(required) < 0 && !slices.ContainsFunc(c.peers, func(p *peer) bool {
		// A stale or foreign disk without the command may have the log, and can never win with it.
		canLead := p.preVote.isAnswered && !p.preVote.flags.has(FlagUnhealthy|FlagImporting) && !p.cannotCampaign
		return p.preVote.flags.has(FlagHasLeader) || canLead && p.logReport.writeEnd.Compare(required) >= 0
	}) {
		c.endAcceptance()
	}
}

func (c *Core) endAcceptance() {
	c.acceptance, c.trust.isAccepted, c.trust.isUnverifiedAccepted = acceptance{}, false, false
}

// observedLog is the end of another member's log, and when that member reported it.
type observedLog struct {
	lastIndex, lastTerm uint64
	reportTime          time.Duration
}

// blocksOldDisks reports whether the log in message, a poll or its answer, forbids this member to win
// with old disks. A longer one does, unless this member has every entry of it that can hold a write.
func (c *Core) blocksOldDisks(message *Message) bool {
	entry := message.Extension.RecoveryEntry
	hasAllWrites := entry.Index != 0 && c.log.contains(entry.Index-1, entry.PreviousTerm)
	return c.log.compareWith(message) > 0 && !message.Flags.has(FlagImporting) && !hasAllWrites
}

// observeLog takes a poll or its answer. The sender need not be in this member's configuration.
func (c *Core) observeLog(message *Message) {
	if peer := c.findPeer(message.From); peer != nil {
		peer.logReport = newLogReport(message, c.clock)
		if message.Type == MessagePreVoteRequest {
			peer.cannotCampaign = message.Flags.has(FlagCannotCampaign)
		}
	}
	if c.blocksOldDisks(message) {
		c.election.longerLog = observedLog{message.Index, message.LogTerm, c.clock}
	}
}

// knowsLongerLog reports whether a member with a longer log was running at the operator's latest command, or
// since. Its silence proves nothing: it may be paused, or have lost its links.
func (c *Core) knowsLongerLog() bool {
	other := c.election.longerLog
	return c.election.commandTime-other.reportTime <= c.getReportLifetime() &&
		c.log.compareWith(&Message{Index: other.lastIndex, LogTerm: other.lastTerm}) > 0
}

// hasLongestLog reports whether this member may win with accepted disks. A majority of them need not have every
// committed entry, so only the longest reachable log may. Until isFinal, a voter that has not answered may still have a longer one.
func (c *Core) hasLongestLog(isFinal bool) bool {
	return !c.knowsLongerLog() && c.hasRequiredLog(c.log.getEnd()) && !slices.ContainsFunc(c.peers, func(p *peer) bool {
		return p.isVoter && (!p.preVote.isAnswered && !isFinal || p.preVote.blocksOldDisks)
	})
}

// hasElectionQuorum reports whether the records that getRecord selects elect this member.
// Unless isRecovery, they count as if the operator had accepted no disk.
func (c *Core) hasElectionQuorum(getRecord func(*peer) *voteRecord, isRecovery bool) bool {
	classify := diskReport.classifyDisk
	if isRecovery {
		classify = diskReport.getCountedStatus
	}
	ownStatus := classify(c.trust.getReport(), c.members.namedGeneration)
	votes := c.countVoters(ownStatus, func(p *peer) (DiskStatus, bool) {
		record := getRecord(p)
		return classify(record.diskReport, p.namedGeneration), record.isGranted
	})
	if isRecovery {
		return c.hasQuorum(votes)
	}
	return (!c.trust.isAccepted || ownStatus < DiskStale) && c.members.hasQuorum(votes, false)
}

// skipTerms precedes an election with accepted disks. The wall clock orders two such elections that
// start from the same copy. Otherwise one member of the first could depose the majority of the second.
func (c *Core) skipTerms() {
	c.term = max(c.term+minSkippedTerms+c.config.Random.Uint64N(minSkippedTerms), c.readWallClock())
}

// recoverySuffix describes the entries that this process appended in consecutive terms
// that it won with accepted disks. None holds a client's request until the first one commits.
type recoverySuffix struct {
	firstEntry RecoveryEntry
	lastTerm   uint64
}

// getUncommittedRecovery returns the first entry of recoverySuffix if the log
// ends with that suffix and none of it is committed. Otherwise it returns zero.
func (c *Core) getUncommittedRecovery() RecoveryEntry {
	if suffix := &c.election.recoverySuffix; c.log.commitIndex < suffix.firstEntry.Index && c.log.getLastTerm() == suffix.lastTerm {
		return suffix.firstEntry
	}
	return RecoveryEntry{}
}

// recordRecovery precedes the first entry of a leader that accepted disks elected. It extends recoverySuffix,
// and returns that entry's configuration. promotion may be nil.
func (c *Core) recordRecovery(promotion *Configuration) *Configuration {
	entry := RecoveryEntry{c.leader.firstIndex, c.term, c.log.getLastTerm()}
	c.election.recoverySuffix = recoverySuffix{cmp.Or(c.getUncommittedRecovery(), entry), c.term}
	next := cmp.Or(promotion, c.members.getLatest().clone())
	if next.RecoveryEntry.Index != 0 {
		earlier := append(slices.Clone(next.EarlierRecoveries), next.RecoveryEntry)
		if len(earlier) > maxEarlierRecoveries {
			// Repeated elections of one recovery must not displace the oldest ones.
			earlier = slices.Delete(earlier, maxEarlierRecoveries/2, maxEarlierRecoveries/2+1)
		}
		next.EarlierRecoveries = earlier
	}
	next.RecoveryEntry = entry
	return next
}
