package raft

import "time"

// getQuorumContactTime returns, on a leader, the latest time since which a quorum has answered.
func (m *leaderMonitor) getQuorumContactTime() time.Duration {
	return time.Duration(m.quorum.getQuorumValue(uint64(m.clock), func(p *peer) uint64 { return uint64(p.contactTime) }))
}

// MeasureQuorumInactivity returns for how long this leader has had no response from a
// quorum. It returns 0 on a member that does not lead.
func (c *Core) MeasureQuorumInactivity(now time.Duration) time.Duration {
	if c.role != RoleLeader {
		return 0
	}
	c.advanceClock(now)
	return c.clock - c.leader.monitor.getQuorumContactTime()
}

// RequestHeartbeats makes a leader send its heartbeats at the next Tick, even if they are not due.
func (c *Core) RequestHeartbeats() { c.leader.replication.nextHeartbeatTime = 0 }

// ListExtraHeartbeats returns, on a leader, heartbeats that may be sent before or within an Output. It does
// not change the core. They carry no round, because further requests can join one that no Output has carried.
func (c *Core) ListExtraHeartbeats() (heartbeats []Message) {
	if c.role != RoleLeader || c.leader.monitor.isIsolated() {
		return nil
	}
	for _, peer := range c.peers {
		if peer.isFed() {
			continue
		}
		heartbeat := c.leader.replication.newLeaderMessage(MessageHeartbeat, peer)
		heartbeat.Round = 0
		heartbeats = append(heartbeats, c.outbox.stampMessage(heartbeat))
	}
	return heartbeats
}

// isIsolated reports whether this leader lacks a quorum and hears no peer. It then sends
// nothing, so that followers that still hear it, and each other, replace it.
func (m *leaderMonitor) isIsolated() bool {
	// Without probes the round trip keeps its last value, which may include a pause.
	timeout := min(m.getQuorumTimeout(), isolationTimeouts*m.config.ElectionTimeout)
	return m.clock-m.detector.connected.contactTime > timeout && m.clock-m.quorumTime > timeout
}

func (m *leaderMonitor) getQuorumTimeout() time.Duration {
	return m.getTimeout(1.25) + m.getCongestionMargin()
}

// checkQuorum records the time since which a quorum has answered, and reports whether the leader may keep its term.
func (m *leaderMonitor) checkQuorum() bool {
	connectedTime := m.detector.connected.now
	if quorumTime := max(m.getQuorumContactTime(), m.voterChangeTime); quorumTime > m.quorumTime {
		m.quorumTime, m.quorumConnectedTime = quorumTime, connectedTime
	}
	return connectedTime-m.quorumConnectedTime <= m.getQuorumTimeout() && m.clock-m.quorumTime <= m.getTimeout(isolationTimeouts)
}
