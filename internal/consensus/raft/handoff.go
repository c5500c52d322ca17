package raft

import (
	"cmp"
	"slices"
	"time"
)

const (
	// handoffCopies is the number of datagrams per transmission. At 30% loss,
	// all three are lost in 2.7% of transmissions, and the next tick repeats them.
	handoffCopies = 3
	// maxHandoffAttempts bounds the successors tried, each for half an election timeout, two round trips and handoffSyncCount syncs.
	maxHandoffAttempts = 3
	// entryWaitTimeouts is how many election timeouts an unhealthy peer waits for
	// entries before the leader attributes the stall to itself.
	entryWaitTimeouts = 4
	// handoffSyncCount covers the successor's sync in flight, its queued entries and its own vote, with one to spare.
	handoffSyncCount = 4
	// maxQuorumSyncDuration bounds the time for which a failed handoff stops appends.
	maxQuorumSyncDuration = time.Second
)

// handoffState is the leader's side of a handoff.
type handoffState struct {
	// successors[0] has been asked since startTime.
	successors []uint64
	startTime  time.Duration
	reason     LeaderChangeReason
	// commitIndex was first seen at commitTime.
	commitIndex uint64
	commitTime  time.Duration
}

func (h *handoffState) isActive() bool { return len(h.successors) > 0 }

// tailRequest is a successor's log position in one poll.
type tailRequest struct {
	successor, pollID, index uint64
}

// SetQuorumSyncDuration reports the time within which the disks of a quorum finish a sync.
func (c *Core) SetQuorumSyncDuration(duration time.Duration) {
	c.quorumSyncDuration = min(duration, maxQuorumSyncDuration)
}

// StartHandoff passes leadership to the first of successors that can take it,
// or to the voter with the longest log if successors is empty. It reports
// whether a handoff is now in progress. If none takes over in maxHandoffAttempts
// attempts, the leader resumes appending.
func (c *Core) StartHandoff(now time.Duration, successors []uint64) bool {
	c.advanceClock(now)
	return c.role == RoleLeader && (c.leader.handoff.isActive() || c.startHandoff(successors, ReasonHandoff))
}

func (c *Core) startHandoff(successors []uint64, reason LeaderChangeReason) bool {
	if len(successors) == 0 {
		byLogLength := func(a, b *peer) int {
			if reason == ReasonBufferFull && min(a.freeBufferBytes, b.freeBufferBytes) < c.getUnrestrictedBytes() {
				return cmp.Compare(b.freeBufferBytes, a.freeBufferBytes) // A successor without room would pause too.
			}
			return cmp.Compare(b.durableIndex, a.durableIndex)
		}
		for _, peer := range slices.SortedStableFunc(slices.Values(c.peers), byLogLength) {
			successors = append(successors, peer.id)
		}
	}
	successors = slices.DeleteFunc(slices.Clone(successors), func(id uint64) bool {
		peer := c.findPeer(id)
		return !c.mayBecomeSuccessor(peer) || !c.isActive(peer)
	})
	if len(successors) == 0 {
		return false
	}
	c.leader.handoff = handoffState{
		successors: successors[:min(len(successors), maxHandoffAttempts)],
		startTime:  c.clock, reason: reason, commitIndex: c.log.commitIndex, commitTime: c.clock,
	}
	c.config.Logger.Info("handing off leadership", "term", c.term, "successor", formatID(successors[0]),
		"reason", reason.String(), "uncommitted_entries", c.log.getLastIndex()-c.log.commitIndex, "unsynced_bytes", c.log.getUnsyncedBytes())
	c.sendHandoff()
	return true
}

// canSucceed reports whether peer would accept a handoff.
func (c *Core) canSucceed(peer *peer) bool {
	return peer.isPromotedVoter() && c.isActive(peer) && !peer.flags.has(FlagUnhealthy)
}

// mayBecomeSuccessor is canSucceed for a peer that may be nil. If a quorum's disks are slow, every peer
// seems stalled until it has synced the leader's last entry, and the successor is silent while it syncs its vote.
func (c *Core) mayBecomeSuccessor(peer *peer) bool {
	switch {
	case peer == nil:
		return false
	case handoffSyncCount*c.quorumSyncDuration <= c.config.ElectionTimeout/2:
		return c.canSucceed(peer)
	default:
		return peer.isPromotedVoter() && (!peer.flags.has(FlagUnhealthy) || peer.durableIndex < c.log.getLastIndex())
	}
}

// isUsableVoter reports whether p counts in quorums and accepts entries.
func (p *peer) isUsableVoter() bool {
	return p.isVoter && p.getCountedStatus(p.namedGeneration) < DiskStale && !p.flags.has(FlagImporting|FlagNeedsSnapshot)
}

func (p *peer) isPromotedVoter() bool {
	return p.isUsableVoter() && p.diskStatus == DiskVerified && p.flags.has(FlagPromoted)
}

// canReplaceLeader reports whether peer could be part of a quorum if this leader resigned. An unhealthy
// peer counts once it has long had nothing to sync, or has synced an entry that has long
// been uncommitted, because its condition then does not explain the stall.
func (c *Core) canReplaceLeader(peer *peer) bool {
	timeout := c.getPeerTimeout(peer, entryWaitTimeouts)
	isWaiting := c.clock-peer.waitStartTime > timeout || peer.durableIndex > c.log.commitIndex && c.clock-c.leader.commitTime > timeout
	return peer.isUsableVoter() && c.isActive(peer) && (isWaiting || !peer.flags.has(FlagUnhealthy))
}

func (c *Core) sendHandoff() {
	handoff := &c.leader.handoff
	for range handoffCopies {
		c.send(Message{Type: MessageHandoff, To: handoff.successors[0], Index: c.log.getLastIndex(), Reason: handoff.reason})
	}
}

// tickHandoff repeats the request or moves to the next successor. After the
// last one, a requested handoff ends and a self-demotion resigns.
func (c *Core) tickHandoff() {
	handoff := &c.leader.handoff
	if c.log.commitIndex > handoff.commitIndex {
		handoff.commitIndex, handoff.commitTime = c.log.commitIndex, c.clock
	}
	// A successor that needs this leader's vote needs its whole log. While that
	// is still committing, the entries of a resumed leader would only wait behind it.
	if len(handoff.successors) == 1 && handoff.reason == ReasonHandoff {
		handoff.startTime = max(handoff.startTime, handoff.commitTime)
	}
	timeout := c.getTimeout(0.5) + handoffSyncCount*c.quorumSyncDuration
	if c.clock-handoff.startTime >= timeout || !c.mayBecomeSuccessor(c.findPeer(handoff.successors[0])) {
		handoff.successors, handoff.startTime = handoff.successors[1:], c.clock
	}
	switch {
	case handoff.isActive():
		c.sendHandoff()
	case handoff.reason == ReasonHandoff:
		c.config.Logger.Warn("no successor took over; resuming as leader", "term", c.term)
		c.leader.progressTime = c.clock
	default:
		c.resign(handoff.reason)
	}
}

// handleHandoff polls the voters before raising the term, so a successor that
// cannot win disturbs nobody.
func (c *Core) handleHandoff(message *Message) {
	// The leader appends nothing during a handoff, so a longer log marks a delayed request.
	isObsolete := message.From != c.leaderID || message.Index < c.follower.receivedIndex
	if !isObsolete {
		c.startHandoffPoll(message.Reason)
	}
}

// TakeOver acts as if the leader had asked this follower to succeed it. That leader may go on appending, but the poll freezes the voters' logs.
func (c *Core) TakeOver(now time.Duration) {
	c.advanceClock(now)
	if c.role == RoleFollower && c.leaderID != 0 {
		c.startHandoffPoll(ReasonHandoff)
	}
}

func (c *Core) startHandoffPoll(reason LeaderChangeReason) {
	if !c.trust.isPromoted || !c.members.isVoter || !c.canCampaign() || c.declinesLeadership() {
		return
	}
	c.election.handoffDeadline, c.election.reason = c.clock+c.config.ElectionTimeout/4, reason
	if !c.election.isPolling {
		c.startPoll(true)
	}
}

// assistSuccessor freezes this follower's log, so that its pre-vote still holds
// when the vote request arrives, and sends the successor what it lacks. The
// handoff thus needs neither the old leader's disk nor its sequenced channels.
func (c *Core) assistSuccessor(request *Message) {
	if c.role == RoleLeader {
		return
	}
	follower := &c.follower
	follower.freezeDeadline = c.clock + c.config.ElectionTimeout/4
	tail := tailRequest{request.From, request.Round, request.Index}
	if tail == follower.sentTail || request.Index >= follower.receivedIndex || !c.log.contains(request.Index, request.LogTerm) {
		return
	}
	follower.sentTail = tail
	entries := c.log.getBatch(request.Index, follower.receivedIndex, c.config.MaxAppendBytes)
	c.send(Message{Type: MessageTail, To: request.From, Index: request.Index, LogTerm: request.LogTerm, Entries: slices.Clone(entries)})
}

func (c *Core) handleTail(message *Message) {
	if !c.election.isPolling || !c.election.isHandoff {
		return
	}
	if previous := c.follower.receivedIndex; c.acceptEntries(message) && c.follower.receivedIndex > previous {
		c.sendVoteRequests()
	}
}
