package raft

import "fmt"

const (
	// acceptTimeouts is how many election timeouts AcceptUnverifiedDisks stays in effect.
	acceptTimeouts = 50
	// blockedCommitTimeouts is how many election timeouts a leader waits for one
	// more disk before it reports NeedsOperator. It outlasts a 1 s disk stall.
	blockedCommitTimeouts = 10
)

// restoreDiskStatus combines the persisted status with the marker's verdict.
// The first output persists the result before any other write.
func (c *Core) restoreDiskStatus(markerStatus DiskStatus) {
	c.hardState.DiskStatus = max(c.hardState.DiskStatus, markerStatus)
	if c.config.IsFounder {
		c.hardState.DiskStatus, c.isPromoted = DiskVerified, true
	}
}

func (c *Core) setDiskStatus(status DiskStatus) {
	c.hardState.DiskStatus = status
	c.disk.markHardStateChanged()
}

// detectLostEntries marks the disk stale if the log ends before
// acknowledgedIndex, which an earlier incarnation reported as durable.
func (c *Core) detectLostEntries(acknowledgedIndex uint64) {
	if !c.isPromoted && c.hardState.DiskStatus != DiskStale && c.log.getLastIndex() < acknowledgedIndex {
		c.config.Logger.Warn("disk is behind what this member acknowledged; it counts in no quorum until promoted",
			"last_index", c.log.getLastIndex(), "acknowledged_index", acknowledgedIndex)
		c.setDiskStatus(DiskStale)
	}
}

func (c *Core) isPeerPromoted(peer *peer) bool {
	return peer.flags.has(FlagPromoted) || (peer.incarnation != 0 && peer.incarnation == peer.promotedIncarnation)
}

// buildPromotion returns the configuration that names the current incarnation
// of this member and of each eligible peer that needs it, or nil if none does.
func (c *Core) buildPromotion(isEligible func(*peer) bool) *Configuration {
	var next *Configuration
	promote := func(id, incarnation uint64) {
		if member := c.getConfiguration().FindMember(id); member != nil && member.Incarnation != incarnation {
			if next == nil {
				next = c.getConfiguration().clone()
			}
			next.FindMember(id).Incarnation = incarnation
		}
	}
	if !c.isPromoted {
		promote(c.config.ID, c.config.Incarnation)
	}
	for _, peer := range c.peers {
		if !peer.flags.has(FlagPromoted|FlagImporting) && isEligible(peer) {
			promote(peer.id, peer.incarnation)
		}
	}
	return next
}

// detectPromotion checks whether the committed configuration names this incarnation.
func (c *Core) detectPromotion() {
	committed := c.configurations[0]
	if member := committed.configuration.FindMember(c.config.ID); !c.isPromoted && member != nil && member.Incarnation == c.config.Incarnation {
		c.isPromoted, c.promotionIndex = true, committed.index
		c.config.Logger.Info("promoted after catching up", "index", committed.index, "disk_status", c.hardState.DiskStatus.String())
		c.verifyPromotedDisk()
	}
}

// verifyPromotedDisk resets the disk status once the promotion entry is
// committed and durable. The disk then holds everything that this member ever
// helped to commit.
func (c *Core) verifyPromotedDisk() {
	if c.isPromoted && c.hardState.DiskStatus != DiskVerified && c.disk.durableIndex >= c.promotionIndex {
		c.setDiskStatus(DiskVerified)
	}
}

// updateNeedsOperator checks whether the members that answered the last poll
// lack a quorum only because of their disk status.
func (c *Core) updateNeedsOperator() {
	if !c.election.isPolling {
		return
	}
	votes := c.countVoters(c.hardState.DiskStatus, func(p *peer) (DiskStatus, bool) {
		// A member with a stalled disk answers, but refuses every vote.
		return p.preVote.diskStatus, p.preVote.isGranted || p.preVote.isAnswered && !p.preVote.flags.has(FlagUnhealthy)
	})
	acceptableCount := votes[DiskVerified] + votes[DiskUnverified]
	isTwoVoterQuorum := c.voterCount == 2 && acceptableCount == 1 && votes[DiskStale] == 1
	c.needsOperator = !c.hasQuorum(votes) && (acceptableCount > c.voterCount/2 || isTwoVoterQuorum)
}

// detectUnverifiedCommit is updateNeedsOperator for a leader. A member whose disk
// hangs still answers heartbeats, so it keeps a leader in office that can commit
// only with a bare majority that includes unverified disks.
func (c *Core) detectUnverifiedCommit() {
	nextIndex := max(c.commitIndex+1, c.leader.firstIndex)
	ownStatus := c.getOwnQuorumStatus()
	if c.disk.durableIndex < nextIndex {
		ownStatus = DiskStale
	}
	votes := c.countVoters(ownStatus, func(p *peer) (DiskStatus, bool) { return c.getQuorumStatus(p), p.durableIndex >= nextIndex })
	if c.hasQuorum(votes) || votes[DiskVerified]+votes[DiskUnverified] <= c.voterCount/2 {
		c.leader.unblockedTime = c.clock
	} else if !c.hasReplacementQuorum() {
		// A majority has the entry, and another leader would find no quorum either.
		c.leader.progressTime = c.clock
	}
	c.needsOperator = c.clock-c.leader.unblockedTime > blockedCommitTimeouts*c.config.ElectionTimeout
	if !c.needsOperator || c.clock >= c.acceptDeadline {
		return
	}
	for _, peer := range c.peers {
		if peer.isVoter && peer.diskStatus == DiskUnverified {
			c.send(Message{Type: MessageAcceptDisk, To: peer.id, ToIncarnation: peer.incarnation})
		}
	}
}

// hasReplacementQuorum reports whether the peers could commit without this leader.
func (c *Core) hasReplacementQuorum() bool {
	return c.hasQuorum(c.countVoters(DiskStale, func(p *peer) (DiskStatus, bool) { return c.getQuorumStatus(p), c.canReplaceLeader(p) }))
}

// AcceptUnverifiedDisks is the operator's statement that no unverified disk is
// old. This member, and each one that answers its polls in the next 50 election
// timeouts, becomes verified, so a bare majority can elect a leader. It has no
// effect on stale disks. While there is a leader it has an effect
// only on a member that reports NeedsOperator; if that is the leader, its followers become verified too.
func (c *Core) AcceptUnverifiedDisks() {
	if c.leaderID == 0 || c.needsOperator {
		c.acceptDeadline = c.clock + acceptTimeouts*c.config.ElectionTimeout
		c.acceptOwnDisk()
	} else if c.isUnverifiedInStall() {
		c.acceptOwnDisk()
	}
}

func (c *Core) acceptOwnDisk() {
	if c.hardState.DiskStatus == DiskUnverified {
		c.config.Logger.Warn("operator accepted this member's unverified disk", "last_index", c.log.getLastIndex())
		c.setDiskStatus(DiskVerified)
	}
}

// BeginImport stops the member from campaigning, accepting entries and
// outputting entries until FinishImport. It still votes by its old log.
func (c *Core) BeginImport() {
	if c.role == RoleLeader {
		c.resign(ReasonNoCommitProgress)
	}
	c.role, c.isImporting = RoleFollower, true
	c.election.isPolling, c.election.isCampaigning = false, false
}

// FinishImport moves the log to position, where the state machine durably is.
// Committed entries resume after position.Index. The entries after it are kept
// only if the log has that very entry. position must not precede the log's base index.
func (c *Core) FinishImport(position Position) {
	if position.Index < c.log.baseIndex {
		panic(fmt.Sprintf("raft: imported index=%d precedes the log's base index=%d", position.Index, c.log.baseIndex))
	}
	if position.Term > c.hardState.Term {
		c.enterTerm(position.Term)
	}
	if c.log.contains(position.Index, position.Term) {
		c.commitTo(position.Index)
	} else {
		previous := c.getCommittedConfiguration()
		c.log.reset(position.Index, position.Term)
		c.disk.truncateAfter(position.Index)
		c.follower.receivedIndex, c.follower.reportedDurableIndex, c.follower.rejection = 0, 0, rejection{}
		c.commitIndex = position.Index
		c.configurations = []indexedConfiguration{{position.Index, position.Configuration}}
		c.handleConfigurationCommit(previous)
	}
	c.disk.writtenIndex = max(c.disk.writtenIndex, position.Index)
	c.disk.durableIndex = max(c.disk.durableIndex, position.Index)
	c.isImporting, c.deliveredIndex = false, position.Index
	c.follower.minSnapshotIndex, c.follower.needsResponse = 0, true
	c.verifyPromotedDisk()
}

// ObserveCommitted says that the entry with index and term is committed. A
// leader whose only quorum partner is importing can commit nothing itself, yet
// must apply as far as the importer's earlier source had.
func (c *Core) ObserveCommitted(index, term uint64) {
	if !c.isImporting && c.log.contains(index, term) {
		c.commitTo(index)
	}
}
