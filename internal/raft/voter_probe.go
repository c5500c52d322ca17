package raft

import "time"

// probeTimeouts is how many election timeouts the voters have to sync the entry of a VoterProbe.
const probeTimeouts = 15

// VoterProbe is the state of one request to ProposeProbedChange. Its zero value has appended nothing.
type VoterProbe struct {
	index     uint64
	startTime time.Duration
}

// ProposeProbedChange is ProposeChange, but changes the voters only after a quorum of the resulting
// ones has synced an entry that follows the request. A member that answers heartbeats may have
// a hung or full disk, and one that has just stopped still counts as active.
func (c *Core) ProposeProbedChange(change Change, probe *VoterProbe) error {
	if err := c.checkCanAppend(); err != nil {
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
		if err := c.checkVoterChange(change, next, 0); err != nil {
			return c.ProposeChange(change)
		}
		c.appendEntry(EntryNoop, nil)
		*probe = VoterProbe{index: c.log.getLastIndex(), startTime: c.clock}
	}
	err := c.checkVoterChange(change, next, probe.index)
	switch {
	case err == nil:
		return c.ProposeChange(change)
	case c.clock-probe.startTime < c.getTimeout(probeTimeouts):
		return ErrBusy
	default:
		return err
	}
}
