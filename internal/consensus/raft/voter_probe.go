package raft

import (
	"fmt"
	"slices"
	"time"
)

// probeTimeouts is how many margin units the voters have to sync the entry of a VoterProbe after the leader.
// By default that covers two syncs of 2 s, and the rejection precedes etcdctl's timeout of 5 s.
const probeTimeouts = 21

// VoterProbe is the state of one request to ProposeProbedChange. Its zero value has appended nothing.
type VoterProbe struct {
	index uint64
	// firstUnsyncedIndex is the first entry that no member had synced at the time of the request.
	firstUnsyncedIndex uint64
	startTime          time.Duration
}

// ProposeProbedChange is ProposeChange, but changes the voters only after a quorum of the resulting
// ones has synced an entry since the request. A member that answers heartbeats may have
// a hung or full disk, and one that has just stopped still counts as active.
//
// A removed voter relays no more messages, so a removal also requires HasLinkedQuorum with isLinkCut.
func (c *Core) ProposeProbedChange(change Change, probe *VoterProbe, isLinkCut func(id, otherID uint64) bool) error {
	if err := c.leader.checkCanAppend(); err != nil {
		return err
	}
	current := c.members.getLatest()
	if change.IsReflectedIn(current) || change.Validate(current) != nil {
		return c.ProposeChange(change)
	}
	next := change.applyTo(current)
	if next.CountVoters() == c.members.voterCount {
		return c.ProposeChange(change)
	}
	if probe.index == 0 {
		if err := c.leader.reconfigurer.checkVoterChange(change, next, 0); err != nil {
			return c.ProposeChange(change)
		}
		c.appendEntry(EntryNoop, nil)
		*probe = VoterProbe{index: c.log.getLastIndex(), firstUnsyncedIndex: c.log.disk.durableIndex + 1, startTime: c.clock}
		for _, peer := range c.peers {
			probe.firstUnsyncedIndex = max(probe.firstUnsyncedIndex, peer.durableIndex+1)
		}
	}
	minDurableIndex := probe.index
	// A sync that was in progress suffices, unless its report could come from a member that has stopped since.
	if !slices.ContainsFunc(c.peers, func(p *peer) bool { return p.isVoter && c.isPeerActive(p) && p.receivedIndex < probe.index }) {
		minDurableIndex = min(minDurableIndex, probe.firstUnsyncedIndex)
	}
	if c.log.disk.durableIndex < minDurableIndex {
		// All disks may be slow. The caller's request timeout bounds this wait.
		probe.startTime = c.clock
	}
	err := c.leader.reconfigurer.checkVoterChange(change, next, minDurableIndex)
	if err == nil && change.Type == ChangeRemove {
		if ids, quorum := c.leader.reconfigurer.listReadyVoters(next, minDurableIndex), next.CountVoters()/2+1; !HasLinkedQuorum(ids, quorum, isLinkCut) {
			err = fmt.Errorf("%w: without %x, none of the active voters %x has links to a quorum of %d", ErrQuorumLoss, change.Member.ID, ids, quorum)
		}
	}
	switch {
	case err == nil:
		return c.ProposeChange(change)
	case c.clock-probe.startTime < c.getDiskTimeout(probeTimeouts):
		return ErrBusy
	default:
		return err
	}
}

// HasLinkedQuorum reports whether one of voterIDs has links in both directions to enough of the others to form a quorum.
// isLinkCut reports whether the member with id receives no probes from the one with otherID.
func HasLinkedQuorum(voterIDs []uint64, quorum int, isLinkCut func(id, otherID uint64) bool) bool {
	return slices.ContainsFunc(voterIDs, func(id uint64) bool {
		linkedCount := 0 // It includes id.
		for _, otherID := range voterIDs {
			if otherID == id || !isLinkCut(id, otherID) && !isLinkCut(otherID, id) {
				linkedCount++
			}
		}
		return linkedCount >= quorum
	})
}
