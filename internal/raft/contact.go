package raft

import "time"

// getQuorumContactTime returns, on a leader, the latest time since which a quorum has answered.
func (c *Core) getQuorumContactTime() time.Duration {
	return time.Duration(c.getQuorumValue(uint64(c.clock), func(p *peer) uint64 { return uint64(p.contactTime) }))
}

// MeasureQuorumSilence returns for how long this leader has had no answer from a
// quorum. It returns 0 on a member that does not lead.
func (c *Core) MeasureQuorumSilence(now time.Duration) time.Duration {
	if c.role != RoleLeader {
		return 0
	}
	c.advanceClock(now)
	return c.clock - c.getQuorumContactTime()
}

// RequestHeartbeats makes a leader send its heartbeats at the next Tick, even if they are not due.
func (c *Core) RequestHeartbeats() { c.leader.nextHeartbeatTime = 0 }
