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

// timing has the clocks, and the measurements from which timeouts follow.
type timing struct {
	config Config
	// now is the caller's latest time. clock follows it, but skips most of any
	// interval in which this process did not run. All timers use clock.
	now   time.Duration
	clock time.Duration
	// roundTrip is the result of updateRoundTrip at the last tick.
	roundTrip time.Duration
	detector  failureDetector
}

// advanceClock credits at most a quarter of an election timeout per call. After
// a pause of this process, silence from peers is thus not taken as their failure.
func (t *timing) advanceClock(now time.Duration) {
	if now > t.now {
		t.clock += min(now-t.now, max(t.config.ElectionTimeout/4, t.config.HeartbeatInterval))
		t.detector.observeGap(t.clock, now-t.now)
		t.now = now
	}
}

// drawDuration returns a random duration in [0, limit].
func (t *timing) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(t.config.Random.Int64N(int64(limit) + 1))
}

// getTimeout returns count election timeouts, plus the two round trips of an election or a log repair.
func (t *timing) getTimeout(count float64) time.Duration {
	return time.Duration(count*float64(t.config.ElectionTimeout)) + 2*t.roundTrip
}

// getDiskTimeout is getTimeout for a wait for disks, which a raised ElectionTimeout does not describe.
func (t *timing) getDiskTimeout(count float64) time.Duration {
	return t.config.getMargin(count) + t.getTimeout(0)
}

// isSyncStalled reports whether a sync that has run for pendingAge marks its disk as stalled.
func (t *timing) isSyncStalled(pendingAge time.Duration) bool {
	return pendingAge > t.config.ElectionTimeout/2
}

// getPeerTimeout is getTimeout for an exchange with peer alone.
func (t *timing) getPeerTimeout(peer *peer, count time.Duration) time.Duration {
	if peer.isFed() {
		// Its heartbeats are up to an election timeout apart, and one may be lost.
		count += 2
	}
	return count*t.config.ElectionTimeout + 2*peer.link.roundTrip
}

func (t *timing) isPeerActive(peer *peer) bool {
	return t.clock-peer.contactTime <= t.getPeerTimeout(peer, 1)
}

// Probe describes a datagram that every member sends to every other, at least twice per heartbeat interval unless one is a fed learner.
type Probe struct {
	From, Incarnation uint64
	// RoundTrip is the latest measurement of the link, or 0. MinRoundTrip is the lowest recent one.
	RoundTrip, MinRoundTrip time.Duration
	// IsOneWay says that the sender does not hear this member. RoundTrip then repeats
	// the delay of the last probe that it read, which may include a pause.
	IsOneWay bool
	// PendingSyncAge is how long the sender's sync in flight has run, or 0.
	PendingSyncAge time.Duration
	// The remaining fields describe the sender as a source. IsServing says that it is current, and IsSlow that it redirects calls.
	Term, AppliedIndex uint64
	IsServing, IsSlow  bool
}

// peerLink is what a peer's latest Probe said.
type peerLink struct {
	roundTrip, minRoundTrip time.Duration
	isOneWay, isServing     bool
	isDiskStalled           bool
	// probeTime is on the connectedClock.
	probeTime time.Duration
}

// ObserveProbe records that probe has arrived. Probes affect only timeouts, a leader's resignation and the selection of a source.
func (c *Core) ObserveProbe(now time.Duration, probe Probe) {
	c.advanceClock(now)
	c.detector.observeContact(c.clock)
	c.subscriber.selector.observeProbe(&c.timing, c.term, probe)
	if peer := c.findPeer(probe.From); peer != nil {
		peer.link = peerLink{
			roundTrip: min(probe.RoundTrip, maxRoundTrip), minRoundTrip: min(probe.MinRoundTrip, maxRoundTrip),
			isOneWay: probe.IsOneWay, isServing: probe.IsServing, probeTime: c.detector.connected.now,
			isDiskStalled: c.isSyncStalled(probe.PendingSyncAge),
		}
	}
	// A probe replaces lost heartbeats only briefly, because its sender may no longer lead.
	c.detector.observeProcess(c.clock, probe.Incarnation, c.clock-c.leaderContactTime < c.config.ElectionTimeout/2)
}

// updateRoundTrip finds the round trip to a majority that excludes this
// member, or to all the voters that it hears if those are fewer. One-way links count only if
// no quorum exists without them, because a sudden delay makes every link one-way for a while.
// Beside unverified disks, an election or a leader may need slower voters, and the result then covers those.
func (c *Core) updateRoundTrip() {
	roundTrips, twoWayRoundTrips := make([]time.Duration, 1, maxMembers+1), make([]time.Duration, 1, maxMembers+1)
	for _, peer := range c.peers {
		if c.hasRecentProbe(peer) {
			roundTrips = append(roundTrips, peer.link.roundTrip)
			if !peer.link.isOneWay {
				twoWayRoundTrips = append(twoWayRoundTrips, peer.link.roundTrip)
			}
		}
	}
	slices.Sort(roundTrips)
	var quorumRoundTrip time.Duration
	if c.members.isVoter && (c.leaderID == 0 || c.role == RoleLeader) {
		quorumRoundTrip = c.findUnverifiedRoundTrip(roundTrips)
	}
	if len(twoWayRoundTrips) > c.members.voterCount/2 {
		roundTrips = twoWayRoundTrips
		slices.Sort(roundTrips)
	}
	c.roundTrip = max(quorumRoundTrip, roundTrips[min(c.members.voterCount/2+1, len(roundTrips)-1)])
}

func (c *Core) hasRecentProbe(peer *peer) bool {
	return peer.isVoter && c.detector.connected.now-peer.link.probeTime <= c.config.ElectionTimeout
}

// findUnverifiedRoundTrip returns the first of roundTrips, which ascend, within which the voters are a quorum.
// It returns 0 if there is none, or if no unverified disk is among those voters.
func (c *Core) findUnverifiedRoundTrip(roundTrips []time.Duration) time.Duration {
	ownStatus, getStatus := c.getOwnQuorumStatus(), (*peer).getQuorumStatus
	if c.role != RoleLeader {
		ownStatus = c.getCandidateReport().getCountedStatus(c.members.namedGeneration)
		getStatus = func(p *peer) DiskStatus { return p.logReport.disk.getCountedStatus(0) }
	}
	for _, roundTrip := range roundTrips {
		votes := c.quorum.countVoters(ownStatus, func(p *peer) (DiskStatus, bool) {
			return getStatus(p), c.hasRecentProbe(p) && p.link.roundTrip <= roundTrip
		})
		if !c.quorum.hasQuorum(votes) {
			continue
		}
		if votes[DiskUnverified] > 0 {
			return roundTrip
		}
		break
	}
	return 0
}

// getInactivityTimeout returns the silence after which this member helps to replace its leader.
func (e *elector) getInactivityTimeout() time.Duration {
	timeout := e.detector.getTimeout(e.clock)
	if margin := e.getCongestionMargin(); margin > 0 {
		timeout = max(timeout, e.config.ElectionTimeout+margin)
	}
	return timeout + e.getTimeout(0)
}
