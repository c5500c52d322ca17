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

// leaderHandoff is the leader's side of a handoff. The elector has the successor's side. The invariants are:
//
//   - The leader appends nothing while a handoff is active.
//   - The successor needs a poll and a vote like any candidate, so a lost or late request costs only time.
//   - A handoff tries at most maxHandoffAttempts successors. The leader then resumes, or resigns if it has demoted itself.
type leaderHandoff struct {
	*memberState
	outbox  *outbox
	monitor *leaderMonitor

	handoffState
	// quorumSyncDuration is the argument of SetQuorumSyncDuration.
	quorumSyncDuration time.Duration
}

// handoffState describes the handoff in progress.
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
	c.leader.handoff.quorumSyncDuration = min(duration, maxQuorumSyncDuration)
}

// StartHandoff passes leadership to the first of successors that can take it,
// or to the voter with the longest log if successors is empty. It reports
// whether a handoff is now in progress. If none takes over in maxHandoffAttempts
// attempts, the leader resumes appending.
func (c *Core) StartHandoff(now time.Duration, successors []uint64) bool {
	c.advanceClock(now)
	return c.role == RoleLeader && (c.leader.handoff.isActive() || c.leader.handoff.startHandoff(successors, ReasonHandoff))
}

func (h *leaderHandoff) startHandoff(successors []uint64, reason LeaderChangeReason) bool {
	if len(successors) == 0 {
		byLogLength := func(a, b *peer) int {
			if reason == ReasonBufferFull && min(a.freeBufferBytes, b.freeBufferBytes) < h.config.getUnrestrictedBytes() {
				return cmp.Compare(b.freeBufferBytes, a.freeBufferBytes) // A successor without room would pause too.
			}
			return cmp.Compare(b.durableIndex, a.durableIndex)
		}
		for _, peer := range slices.SortedStableFunc(slices.Values(h.peers), byLogLength) {
			successors = append(successors, peer.id)
		}
	}
	successors = slices.DeleteFunc(slices.Clone(successors), func(id uint64) bool {
		peer := h.findPeer(id)
		return !h.mayBecomeSuccessor(peer) || !h.isPeerActive(peer)
	})
	if len(successors) == 0 {
		return false
	}
	h.handoffState = handoffState{
		successors: successors[:min(len(successors), maxHandoffAttempts)],
		startTime:  h.clock, reason: reason, commitIndex: h.log.commitIndex, commitTime: h.clock,
	}
	h.config.Logger.Info("handing off leadership", "term", h.term, "successor", formatID(successors[0]),
		"reason", reason.String(), "uncommitted_entries", h.log.getLastIndex()-h.log.commitIndex, "unsynced_bytes", h.log.getUnsyncedBytes())
	h.sendHandoff()
	return true
}

// mayBecomeSuccessor is canSucceed for a peer that may be nil. If a quorum's disks are slow, every peer
// seems stalled until it has synced the leader's last entry, and the successor is unresponsive while it syncs its vote.
func (h *leaderHandoff) mayBecomeSuccessor(peer *peer) bool {
	switch {
	case peer == nil:
		return false
	case handoffSyncCount*h.quorumSyncDuration <= h.config.ElectionTimeout/2:
		return h.monitor.canSucceed(peer)
	default:
		return peer.isPromotedVoter() && (!peer.flags.has(FlagUnhealthy) || peer.durableIndex < h.log.getLastIndex())
	}
}

// isUsableVoter reports whether p counts in quorums and accepts entries.
func (p *peer) isUsableVoter() bool {
	return p.isVoter && p.getCountedStatus(p.namedGeneration) < DiskStale && !p.flags.has(FlagImporting|FlagNeedsSnapshot)
}

func (p *peer) isPromotedVoter() bool {
	return p.isUsableVoter() && p.diskStatus == DiskVerified && p.flags.has(FlagPromoted)
}

func (h *leaderHandoff) sendHandoff() {
	for range handoffCopies {
		h.outbox.send(Message{Type: MessageHandoff, To: h.successors[0], Index: h.log.getLastIndex(), Reason: h.reason})
	}
}

// tickHandoff repeats the request or moves to the next successor. After the
// last one, a requested handoff ends and a self-demotion returns its reason to resign. Otherwise the result is ReasonNone.
func (h *leaderHandoff) tickHandoff() LeaderChangeReason {
	if h.log.commitIndex > h.commitIndex {
		h.commitIndex, h.commitTime = h.log.commitIndex, h.clock
	}
	// A successor that needs this leader's vote needs its whole log. While that
	// is still committing, the entries of a resumed leader would only wait behind it.
	if len(h.successors) == 1 && h.reason == ReasonHandoff {
		h.startTime = max(h.startTime, h.commitTime)
	}
	timeout := h.getTimeout(0.5) + handoffSyncCount*h.quorumSyncDuration
	if h.clock-h.startTime >= timeout || !h.mayBecomeSuccessor(h.findPeer(h.successors[0])) {
		h.successors, h.startTime = h.successors[1:], h.clock
	}
	switch {
	case h.isActive():
		h.sendHandoff()
	case h.reason == ReasonHandoff:
		h.config.Logger.Warn("no successor took over; resuming as leader", "term", h.term)
		h.monitor.progressTime = h.clock
	default:
		return h.reason
	}
	return ReasonNone
}

// handleHandoff polls the voters before raising the term, so a successor that
// cannot win disturbs nobody.
func (e *elector) handleHandoff(message *Message) {
	// The leader appends nothing during a handoff, so a longer log marks a delayed request.
	isObsolete := message.From != e.leaderID || message.Index < e.follower.receivedIndex
	if !isObsolete {
		e.startHandoffPoll(message.Reason)
	}
}

// TakeOver acts as if the leader had asked this follower to succeed it. That leader may go on appending, but the poll freezes the voters' logs.
func (c *Core) TakeOver(now time.Duration) {
	c.advanceClock(now)
	if c.role == RoleFollower && c.leaderID != 0 {
		c.election.startHandoffPoll(ReasonHandoff)
	}
}

func (e *elector) startHandoffPoll(reason LeaderChangeReason) {
	if !e.trust.isPromoted || !e.members.isVoter || !e.canCampaign() || e.declinesLeadership() {
		return
	}
	e.handoffDeadline, e.reason = e.clock+e.config.ElectionTimeout/4, reason
	if !e.isPolling {
		e.startPoll(true)
	}
}

// assistSuccessor freezes this follower's log, so that its pre-vote still holds
// when the vote request arrives, and sends the successor what it lacks. The
// handoff thus needs neither the old leader's disk nor its sequenced channels.
func (f *followerRole) assistSuccessor(request *Message) {
	if f.role == RoleLeader {
		return
	}
	f.freezeDeadline = f.clock + f.config.ElectionTimeout/4
	tail := tailRequest{request.From, request.Round, request.Index}
	if tail == f.sentTail || request.Index >= f.receivedIndex || !f.log.contains(request.Index, request.LogTerm) {
		return
	}
	f.sentTail = tail
	entries := f.log.getBatch(request.Index, f.receivedIndex, f.config.MaxAppendBytes)
	f.outbox.send(Message{Type: MessageTail, To: request.From, Index: request.Index, LogTerm: request.LogTerm, Entries: slices.Clone(entries)})
}

func (e *elector) handleTail(message *Message) {
	if !e.isPolling || !e.isHandoff {
		return
	}
	if previous := e.follower.receivedIndex; e.follower.acceptEntries(message) && e.follower.receivedIndex > previous {
		e.sendVoteRequests()
	}
}
