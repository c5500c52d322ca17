package raft

import (
	"fmt"
	"slices"
	"time"
)

const (
	// maxPendingConfigurations bounds the uncommitted configuration entries that
	// a leader appends. At most one of them changes the set of voters.
	maxPendingConfigurations = 16
	// resizeTimeouts is how many election timeouts an unused IsResizing stays set.
	resizeTimeouts = 10
	// removalTimeouts is for how many margin units a removed member awaits its last entries. Its peers close their sessions after 1 s.
	removalTimeouts = 3
)

// reconfigurer appends a leader's configuration entries: changes of members, promotions, and rises of the cluster version. The invariants are:
//
//   - A configuration is in effect from its append.
//   - The voters change by one member at a time, after a commit in the current term, and with no other configuration uncommitted.
//   - A new voter joins as a learner, and becomes a voter once it has caught up with a verified disk.
//   - No change of voters leaves the active ones without a quorum.
type reconfigurer struct {
	*memberState
	quorum   *quorumCounter
	versions *versionTracker
	stall    *stallTracker
	monitor  *leaderMonitor

	// resizeDeadline is when an unused Configuration.IsResizing is withdrawn.
	resizeDeadline time.Duration
}

// handleConfigurationCommit reacts to a new committed configuration.
func (c *Core) handleConfigurationCommit() {
	committed := c.members.getCommitted()
	if c.role == RoleLeader {
		for _, peer := range c.peers {
			if committed.IsRemoved(peer.id) {
				// The entries and the commit index come first, so that the member can apply its own removal.
				c.leader.replication.sendLastEntries(peer)
				c.outbox.send(c.leader.replication.newLeaderMessage(MessageHeartbeat, peer))
				c.outbox.notifyIfRemoved(peer.id)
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
func (c *Core) IsRemovalCommitted(id uint64) bool { return c.isRemovalCommitted(id) }

// IsRemovalAppended reports whether the latest configuration, which may be uncommitted, has removed id.
func (c *Core) IsRemovalAppended(id uint64) bool { return c.members.getLatest().IsRemoved(id) }

// handleRemoved takes the commit of this member's removal, or a notice of it. A notice can overtake the entries that tell the outcomes of
// this member's writes, so a member with a leader ignores the notices for removalTimeouts. Each of its later polls causes another.
func (c *Core) handleRemoved() {
	if c.follower.removalDeadline == 0 && c.leaderID != 0 && c.role != RoleLeader && !c.isImporting {
		c.follower.removalDeadline = c.clock + c.config.getMargin(removalTimeouts)
	}
	if c.clock < c.follower.removalDeadline && !c.members.getCommitted().IsRemoved(c.config.ID) {
		return
	}
	c.config.Logger.Warn("this member was removed from the cluster")
	c.election.becomeFollower()
	c.isRemoved = true
}

func (r *reconfigurer) appendConfiguration(configuration *Configuration) {
	r.appendEntry(EntryConfiguration, AppendConfiguration(nil, configuration))
}

// ProposeChange appends a configuration entry, unless the log already reflects
// change. After ErrBusy or ErrNotLeader the requester must try again.
func (c *Core) ProposeChange(change Change) error {
	if err := c.leader.checkCanAppend(); err != nil {
		return err
	}
	current := c.members.getLatest()
	if change.IsReflectedIn(current) {
		return nil
	}
	if err := change.Validate(current); err != nil {
		return err
	}
	return c.leader.reconfigurer.appendChange(change)
}

// appendChange is ProposeChange for a valid change.
func (r *reconfigurer) appendChange(change Change) error {
	if r.members.countUncommitted() >= maxPendingConfigurations {
		return ErrBusy
	}
	current := r.members.getLatest()
	next := change.applyTo(current)
	if next.CountVoters() == r.members.voterCount {
		r.appendConfiguration(next)
		return nil
	}
	// Voters change one at a time, and only after a commit in this term has
	// ruled out a competing change from an earlier one. A new leader also needs
	// a few heartbeats to learn which members are active.
	if r.members.countUncommitted() > 0 || r.log.commitIndex < r.leadership.firstIndex {
		return ErrBusy
	}
	if err := r.checkVoterChange(change, next, 0); err != nil {
		if r.clock-r.leadership.startTime < r.getTimeout(1) {
			return ErrBusy
		}
		return err
	}
	if learner := r.findPeer(change.Member.ID); change.Type == ChangePromote && !learner.hasSyncedVerification() {
		// A second voter that restarted as stale would leave no quorum.
		return ErrBusy
	}
	if change.Type == ChangeAdd {
		// A voter without data would raise the quorum and be part of none.
		added := next.FindMember(change.Member.ID)
		added.IsLearner, added.IsJoining = true, true
		r.appendConfiguration(next)
		return nil
	}
	if hasResizeGuard(r.members.voterCount) && !current.IsResizing {
		r.resizeDeadline = r.clock + r.getTimeout(resizeTimeouts)
		r.appendResizing(true)
		return ErrBusy
	}
	next.IsResizing, r.monitor.voterChangeTime = false, r.clock
	r.appendConfiguration(next)
	return nil
}

func (r *reconfigurer) appendResizing(isResizing bool) {
	next := r.members.getLatest().clone()
	next.IsResizing = isResizing
	r.appendConfiguration(next)
}

// checkVoterChange rejects a change after which the active voters that have synced minDurableIndex are no quorum.
func (r *reconfigurer) checkVoterChange(change Change, next *Configuration, minDurableIndex uint64) error {
	if change.Type == ChangePromote {
		if learner := r.findPeer(change.Member.ID); learner == nil || !r.isPeerReady(learner, minDurableIndex) || !learner.isCaughtUp {
			return fmt.Errorf("%w: %x", ErrLearnerNotReady, change.Member.ID)
		}
	}
	if change.Type == ChangeAdd && r.members.voterCount == 1 {
		// The second voter cannot start before it is added.
		return nil
	}
	for _, peer := range r.peers {
		if r.members.voterCount == 2 && peer.isVoter && !r.isPeerReady(peer, minDurableIndex) {
			return fmt.Errorf("%w: both of two voters must be active, and %x is not", ErrQuorumLoss, peer.id)
		}
	}
	activeCount := len(r.listReadyVoters(next, minDurableIndex))
	if voterCount := next.CountVoters(); activeCount <= voterCount/2 {
		return fmt.Errorf("%w: %d of %d voters would be active, and a quorum needs %d", ErrQuorumLoss, activeCount, voterCount, voterCount/2+1)
	}
	return nil
}

func (r *reconfigurer) isPeerReady(p *peer, minDurableIndex uint64) bool {
	return r.isPeerActive(p) && p.getQuorumStatus() == DiskVerified && !p.flags.has(FlagImporting|FlagNeedsSnapshot) && p.durableIndex >= minDurableIndex
}

// listReadyVoters returns the IDs of the active voters of next that have synced minDurableIndex, which may include this leader.
func (r *reconfigurer) listReadyVoters(next *Configuration, minDurableIndex uint64) (ids []uint64) {
	if next.IsVoter(r.config.ID) && r.log.disk.durableIndex >= minDurableIndex {
		ids = append(ids, r.config.ID)
	}
	for _, peer := range r.peers {
		if next.IsVoter(peer.id) && r.isPeerReady(peer, minDurableIndex) {
			ids = append(ids, peer.id)
		}
	}
	return ids
}

// maintainConfiguration appends the configuration entries that need no request.
func (r *reconfigurer) maintainConfiguration() {
	if r.members.countUncommitted() >= maxPendingConfigurations {
		return
	}
	if promoted := r.buildPromotion(r.isReadyForPromotion); promoted != nil {
		r.appendConfiguration(promoted)
	}
	if r.members.getLatest().IsResizing && r.clock >= r.resizeDeadline {
		r.appendResizing(false)
	}
	r.raiseVersion()
	for _, peer := range r.peers {
		member := r.members.getLatest().FindMember(peer.id)
		if member != nil && member.IsJoining && peer.diskStatus == DiskVerified && r.isPeerActive(peer) {
			_ = r.appendChange(Change{Type: ChangePromote, Member: Member{ID: peer.id}}) // The next tick repeats it.
		}
	}
}

// appendFirstEntry starts a leader's term. Winning promotes the winner and its voters. The first
// entry of a new cluster gives the state machine the initial configuration.
func (r *reconfigurer) appendFirstEntry(isRecovery bool) {
	promoted := r.buildPromotion(func(p *peer) bool { return p.vote.isGranted && p.getCountedStatus(p.namedGeneration) < DiskStale })
	promoted = r.migrateConfiguration(promoted)
	if isRecovery || r.isAtRestoredState() || !r.hasVerifiedVotes() {
		promoted = r.stall.recordRecovery(r.raiseVersionForJump(promoted), isRecovery)
	}
	promoted = r.recordRevisionJump(promoted, isRecovery)
	if promoted != nil {
		r.appendConfiguration(promoted)
	} else if r.members.getLatest() == r.config.InitialConfiguration {
		r.appendConfiguration(r.members.getLatest())
	} else {
		r.appendEntry(EntryNoop, nil)
	}
}

// sendLastEntries sends the commit index to peer, whose removal is committed, after the entries that fit into one window.
func (r *replicator) sendLastEntries(peer *peer) {
	if peer.isProbing || peer.sentIndex < r.log.baseIndex {
		return
	}
	for limit := r.log.getOffset(peer.sentIndex) + r.config.MaxInflightBytes; peer.sentIndex < r.log.commitIndex && r.log.getOffset(peer.sentIndex) < limit; {
		// TakeOutput trims the log before it takes this message.
		r.sendAppend(peer, slices.Clone(r.log.getBatch(peer.sentIndex, r.log.commitIndex, r.config.MaxAppendBytes)))
	}
	r.sendAppend(peer, nil)
}
