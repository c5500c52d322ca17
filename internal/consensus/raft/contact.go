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

// ListExtraHeartbeats returns, on a leader, heartbeats that may be sent before or within an Output. It does
// not change the core. They carry no round, because further requests can join one that no Output has carried.
func (c *Core) ListExtraHeartbeats() (heartbeats []Message) {
	if c.role != RoleLeader || c.isIsolated() {
		return nil
	}
	for _, peer := range c.peers {
		if peer.isFed() {
			continue
		}
		heartbeat := c.newLeaderMessage(MessageHeartbeat, peer)
		heartbeat.Round = 0
		heartbeats = append(heartbeats, c.stampMessage(heartbeat))
	}
	return heartbeats
}

// isIsolated reports whether this leader lacks a quorum and hears no peer. It then sends
// nothing, so that followers that still hear it, and each other, replace it.
func (c *Core) isIsolated() bool {
	// Without probes the round trip keeps its last value, which may include a pause.
	timeout := min(c.getQuorumTimeout(), isolationTimeouts*c.config.ElectionTimeout)
	return c.clock-c.detector.connected.contactTime > timeout && c.clock-c.leader.quorumTime > timeout
}

func (c *Core) getQuorumTimeout() time.Duration { return c.getTimeout(1.25) + c.getCongestionMargin() }

// checkQuorum takes the time since which a quorum has answered, and reports whether the leader may keep its term.
func (l *leaderState) checkQuorum(t *timing, contactTime, timeout time.Duration) bool {
	connectedTime := t.detector.connected.now
	if quorumTime := max(contactTime, l.voterChangeTime); quorumTime > l.quorumTime {
		l.quorumTime, l.quorumConnectedTime = quorumTime, connectedTime
	}
	return connectedTime-l.quorumConnectedTime <= timeout && t.clock-l.quorumTime <= t.getTimeout(isolationTimeouts)
}
