package raft

import (
	"cmp"
	"fmt"
	"slices"
)

const (
	// maxPendingConfigurations bounds the uncommitted configuration entries that
	// a leader appends. At most one of them changes the set of voters.
	maxPendingConfigurations = 16
	// resizeTimeouts is how many election timeouts an unused IsResizing stays set.
	resizeTimeouts = 10
)

func (c *Core) findPeer(id uint64) *peer {
	for _, peer := range c.peers {
		if peer.id == id {
			return peer
		}
	}
	return nil
}

// trackConfiguration puts entry into effect if it is a configuration.
func (c *Core) trackConfiguration(entry *Entry) {
	if entry.Type != EntryConfiguration {
		return
	}
	configuration, err := DecodeConfiguration(entry.Data)
	if err != nil {
		// DecodeMessage validates configurations and storage checksums them.
		panic(fmt.Sprintf("raft: entry index=%d term=%d: %v", entry.Index, entry.Term, err))
	}
	c.members.append(entry.Index, configuration)
	c.updatePeers()
}

// updatePeers follows each change of the configurations. A member stays a peer
// until its removal is committed.
func (c *Core) updatePeers() {
	latest, committed := c.members.getLatest(), c.members.getCommitted()
	peers := make([]*peer, 0, len(latest.Members))
	for _, members := range [][]Member{latest.Members, committed.Members} {
		for i := range members {
			id := members[i].ID
			if id != c.config.ID && !slices.ContainsFunc(peers, func(p *peer) bool { return p.id == id }) {
				peers = append(peers, c.updatePeer(id))
			}
		}
	}
	slices.SortFunc(peers, func(a, b *peer) int { return cmp.Compare(a.id, b.id) })
	c.peers = peers
	c.subscriber.updateConfiguration(&c.config, latest)
}

func (c *Core) updatePeer(id uint64) *peer {
	updated := c.findPeer(id)
	if updated == nil {
		updated = &peer{id: id}
		updated.resetProgress(&c.log, &c.timing)
	}
	latest := c.members.getLatest()
	updated.isVoter, updated.namedGeneration = latest.IsVoter(id), latest.getGeneration(id)
	updated.isFedLearner = latest.IsFedLearner(id)
	updated.committedMember = c.members.getCommitted().FindMember(id)
	return updated
}

// handleConfigurationCommit reacts to a new committed configuration.
func (c *Core) handleConfigurationCommit() {
	committed := c.members.getCommitted()
	if c.role == RoleLeader {
		for _, peer := range c.peers {
			if committed.IsRemoved(peer.id) {
				// The commit index comes first, so that the member can apply its own removal.
				c.send(c.newLeaderMessage(MessageHeartbeat, peer))
				c.notifyIfRemoved(peer.id)
			}
		}
	} else if committed.IsRemoved(c.config.ID) {
		c.handleRemoved()
	}
	c.updatePeers()
	c.detectPromotion()
}

// IsRemovalCommitted reports whether this member knows that the removal of id is
// committed. InitialConfiguration does not prove that: it is a peer's latest one.
func (c *Core) IsRemovalCommitted(id uint64) bool {
	committed := c.members.getCommitted()
	return committed != c.config.InitialConfiguration && committed.IsRemoved(id)
}

// notifyIfRemoved reports whether the removal of id is committed, and tells that member.
func (c *Core) notifyIfRemoved(id uint64) bool {
	isRemoved := c.IsRemovalCommitted(id)
	if isRemoved {
		c.send(Message{Type: MessageRemoved, To: id})
	}
	return isRemoved
}

func (c *Core) handleRemoved() {
	c.config.Logger.Warn("this member was removed from the cluster")
	c.becomeFollower()
	c.isRemoved = true
}

func (c *Core) appendConfiguration(configuration *Configuration) {
	c.appendEntry(EntryConfiguration, AppendConfiguration(nil, configuration))
}

// ProposeChange appends a configuration entry, unless the log already reflects
// change. After ErrBusy or ErrNotLeader the requester must try again.
func (c *Core) ProposeChange(change Change) error {
	if err := c.checkCanAppend(); err != nil {
		return err
	}
	current := c.members.getLatest()
	if change.IsReflectedIn(current) {
		return nil
	}
	if err := change.Validate(current); err != nil {
		return err
	}
	return c.appendChange(change)
}

// appendChange is ProposeChange for a valid change.
func (c *Core) appendChange(change Change) error {
	if c.members.countUncommitted() >= maxPendingConfigurations {
		return ErrBusy
	}
	current := c.members.getLatest()
	next := change.applyTo(current)
	if next.CountVoters() == c.members.voterCount {
		c.appendConfiguration(next)
		return nil
	}
	// Voters change one at a time, and only after a commit in this term has
	// ruled out a competing change from an earlier one. A new leader also needs
	// a few heartbeats to learn which members are active.
	if c.members.countUncommitted() > 0 || c.log.commitIndex < c.leader.firstIndex {
		return ErrBusy
	}
	if err := c.checkVoterChange(change, next, 0); err != nil {
		if c.clock-c.leader.startTime < c.getTimeout(1) {
			return ErrBusy
		}
		return err
	}
	if learner := c.findPeer(change.Member.ID); change.Type == ChangePromote && !learner.hasSyncedVerification() {
		// A second voter that restarted as stale would leave no quorum.
		return ErrBusy
	}
	if change.Type == ChangeAdd {
		// A voter without data would raise the quorum and be part of none.
		added := next.FindMember(change.Member.ID)
		added.IsLearner, added.IsJoining = true, true
		c.appendConfiguration(next)
		return nil
	}
	if hasResizeGuard(c.members.voterCount) && !current.IsResizing {
		c.leader.resizeDeadline = c.clock + c.getTimeout(resizeTimeouts)
		c.appendResizing(true)
		return ErrBusy
	}
	next.IsResizing, c.leader.voterChangeTime = false, c.clock
	c.appendConfiguration(next)
	return nil
}

func (c *Core) appendResizing(isResizing bool) {
	next := c.members.getLatest().clone()
	next.IsResizing = isResizing
	c.appendConfiguration(next)
}

// checkVoterChange refuses a change after which the active voters that have synced minDurableIndex are no quorum.
func (c *Core) checkVoterChange(change Change, next *Configuration, minDurableIndex uint64) error {
	isReady := func(p *peer) bool {
		return c.isActive(p) && p.getQuorumStatus() == DiskVerified && !p.flags.has(FlagImporting|FlagNeedsSnapshot) && p.durableIndex >= minDurableIndex
	}
	if change.Type == ChangePromote {
		if learner := c.findPeer(change.Member.ID); learner == nil || !isReady(learner) || !learner.isCaughtUp {
			return fmt.Errorf("%w: %x", ErrLearnerNotReady, change.Member.ID)
		}
	}
	if change.Type == ChangeAdd && c.members.voterCount == 1 {
		// The second voter cannot start before it is added.
		return nil
	}
	activeCount := 0
	if next.IsVoter(c.config.ID) && c.log.disk.durableIndex >= minDurableIndex {
		activeCount++
	}
	for _, peer := range c.peers {
		if c.members.voterCount == 2 && peer.isVoter && !isReady(peer) {
			return fmt.Errorf("%w: both of two voters must be active, and %x is not", ErrQuorumLoss, peer.id)
		}
		if next.IsVoter(peer.id) && isReady(peer) {
			activeCount++
		}
	}
	if voterCount := next.CountVoters(); activeCount <= voterCount/2 {
		return fmt.Errorf("%w: %d of %d voters would be active, and a quorum needs %d", ErrQuorumLoss, activeCount, voterCount, voterCount/2+1)
	}
	return nil
}

// maintainConfiguration appends the configuration entries that need no request.
func (c *Core) maintainConfiguration() {
	if c.members.countUncommitted() >= maxPendingConfigurations {
		return
	}
	if promoted := c.buildPromotion(c.isReadyForPromotion); promoted != nil {
		c.appendConfiguration(promoted)
	}
	if c.members.getLatest().IsResizing && c.clock >= c.leader.resizeDeadline {
		c.appendResizing(false)
	}
	c.raiseVersion()
	for _, peer := range c.peers {
		member := c.members.getLatest().FindMember(peer.id)
		if member != nil && member.IsJoining && peer.diskStatus == DiskVerified && c.isActive(peer) {
			_ = c.appendChange(Change{Type: ChangePromote, Member: Member{ID: peer.id}}) // The next tick repeats it.
		}
	}
}
