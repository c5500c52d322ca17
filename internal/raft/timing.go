package raft

import (
	"slices"
	"time"
)

const (
	// maxRoundTrip bounds a measured round trip.
	maxRoundTrip = 10 * time.Second
	// isolationTimeouts is how many election timeouts a leader that hears no peer keeps its
	// term. If all links are down, nobody can replace it, and an election would restart every TTL.
	isolationTimeouts = 10
)

// Probe describes a datagram that every member sends to every other, at least twice per heartbeat interval.
type Probe struct {
	From, Incarnation uint64
	// RoundTrip is the latest measurement of the link, or 0.
	RoundTrip time.Duration
}

// peerLink is what a peer's latest Probe said.
type peerLink struct {
	roundTrip time.Duration
	// probeTime is on the connectedClock.
	probeTime time.Duration
}

// ObserveProbe records that probe has arrived. Probes affect only timeouts.
func (c *Core) ObserveProbe(now time.Duration, probe Probe) {
	c.advanceClock(now)
	c.detector.observeContact(c.clock)
	if peer := c.findPeer(probe.From); peer != nil {
		peer.link = peerLink{min(probe.RoundTrip, maxRoundTrip), c.detector.connected.now}
	}
	// A probe replaces lost heartbeats only briefly, because its sender may no longer lead.
	c.detector.observeProcess(c.clock, probe.Incarnation, c.clock-c.election.leaderContactTime < c.config.ElectionTimeout/2)
}

// updateRoundTrip finds the round trip to a majority that excludes this
// member, or to all the voters that it hears if those are fewer.
func (c *Core) updateRoundTrip() {
	roundTrips := make([]time.Duration, 1, maxMembers+1)
	for _, peer := range c.peers {
		if peer.isVoter && c.detector.connected.now-peer.link.probeTime <= c.config.ElectionTimeout {
			roundTrips = append(roundTrips, peer.link.roundTrip)
		}
	}
	slices.Sort(roundTrips)
	c.roundTrip = roundTrips[min(c.members.voterCount/2+1, len(roundTrips)-1)]
}

// getTimeout returns count election timeouts, plus the two round trips of an election or a log repair.
func (c *Core) getTimeout(count float64) time.Duration {
	return time.Duration(count*float64(c.config.ElectionTimeout)) + 2*c.roundTrip
}

// getPeerTimeout is getTimeout for an exchange with peer alone.
func (c *Core) getPeerTimeout(peer *peer, count time.Duration) time.Duration {
	return count*c.config.ElectionTimeout + 2*peer.link.roundTrip
}

// getSilenceTimeout returns the silence after which this member helps to replace its leader.
func (c *Core) getSilenceTimeout() time.Duration {
	timeout := c.detector.getTimeout(c.clock)
	if margin := c.getCongestionMargin(); margin > 0 {
		timeout = max(timeout, c.config.ElectionTimeout+margin)
	}
	return timeout + c.getTimeout(0)
}

// isIsolated reports whether this leader lacks a quorum and hears no peer. It then sends
// nothing, so that followers that still hear it, and each other, replace it.
func (c *Core) isIsolated() bool {
	timeout := c.getQuorumTimeout()
	return c.clock-c.detector.connected.contactTime > timeout && c.clock-c.leader.quorumTime > timeout
}

func (c *Core) getQuorumTimeout() time.Duration { return c.getTimeout(1.25) + c.getCongestionMargin() }

// checkQuorum reports whether this leader may keep its term.
func (c *Core) checkQuorum() bool {
	leader, connectedTime := &c.leader, c.detector.connected.now
	if quorumTime := max(c.getQuorumContactTime(), leader.voterChangeTime); quorumTime > leader.quorumTime {
		leader.quorumTime, leader.quorumConnectedTime = quorumTime, connectedTime
	}
	return connectedTime-leader.quorumConnectedTime <= c.getQuorumTimeout() && c.clock-leader.quorumTime <= c.getTimeout(isolationTimeouts)
}
