package replica

import (
	"maps"
	"time"
)

// A member converts a deadline to a peer's monotonic clock with a sample: the peer's time in a message, and the
// local time after that message has arrived. Every delay makes the result earlier. It is never later than
// the deadline as long as the peer's clock is at most 1/maxDriftDivisor slower than the local one.
//
// Each probe is a sample. Probes are not relayed, so a member also sends a clock answer to each peer behind
// a relay, and the leader to a member whose request lacks a deadline on its clock. That is a frameResponse:
//
//	ID clockResponseID | index: the sender's incarnation | one response, whose remaining time is the sender's clock
const (
	clockResponseID = 0
	maxDriftDivisor = 100
	// clockSamplesPerTimeout is the number of relayed samples in Config.RequestTimeout.
	clockSamplesPerTimeout = 70
)

// PeerDeadline is a time on the monotonic clock of one incarnation of a member. The zero value means no deadline.
type PeerDeadline struct {
	Incarnation uint64
	Time        time.Duration
}

// unknownDeadline has expired on every member, because no incarnation is 0.
var unknownDeadline = PeerDeadline{Time: expiredDeadline}

type clockSample struct {
	incarnation        uint64
	sentAt, receivedAt time.Duration
}

// convertDeadline returns unknownDeadline for the zero sample.
func (s clockSample) convertDeadline(deadline time.Duration) PeerDeadline {
	if s.incarnation == 0 {
		return unknownDeadline
	}
	interval := deadline - s.receivedAt
	return PeerDeadline{s.incarnation, s.sentAt + interval - interval.Abs()/maxDriftDivisor}
}

// peerClocks has the latest sample of each peer that was heard recently.
type peerClocks struct {
	*stepState
	links  *links
	outbox *outbox

	samples map[uint64]clockSample
	// nextRelayTime is when update sends again.
	nextRelayTime time.Duration
}

// readClock returns a time after the arrival of all input that Step has taken. The process may have paused since Step began.
func (c *peerClocks) readClock() time.Duration {
	if c.config.GetTime == nil {
		return c.now
	}
	return c.config.GetTime()
}

// getSample returns the zero value without a recent sample of peer.
func (c *peerClocks) getSample(peer uint64) clockSample {
	if peer == c.id {
		return clockSample{c.config.Raft.Incarnation, c.now, c.now}
	}
	return c.samples[peer]
}

func (c *peerClocks) recordSample(peer, incarnation uint64, sentAt time.Duration) {
	if peer == c.status.Leader && c.samples[peer].incarnation != incarnation && c.OrdersAbandonedWrites() {
		c.resendsAll = true // The leader cannot use the deadlines that were sent so far.
	}
	if previous := c.samples[peer]; c.config.RecordPeerIncarnation != nil && (previous.incarnation != incarnation || previous.sentAt/time.Second != sentAt/time.Second) {
		c.config.RecordPeerIncarnation(incarnation)
	}
	c.samples[peer] = clockSample{incarnation, sentAt, c.readClock()}
}

// recordClockResponse returns false if response is not a clock answer.
func (c *peerClocks) recordClockResponse(from uint64, response queryResponse) bool {
	if response.id != clockResponseID || len(response.responses) != 1 {
		return false
	}
	c.recordSample(from, response.index, response.responses[0].Remaining)
	return true
}

func (c *peerClocks) newClockResponse() []byte {
	return c.outbox.newResponseFrame(queryResponse{id: clockResponseID, index: c.config.Raft.Incarnation, responses: []Response{{Remaining: c.now}}})
}

// update runs at each tick. Followers send their clocks too, so that a sample exists when one of them is elected.
func (c *peerClocks) update() {
	// The margin for drift grows with the age of a sample.
	maps.DeleteFunc(c.samples, func(_ uint64, sample clockSample) bool {
		return c.now-sample.receivedAt > c.config.RequestTimeout/2
	})
	if len(c.links.relays) == 0 || c.now < c.nextRelayTime {
		return
	}
	c.nextRelayTime = c.now + c.config.RequestTimeout/clockSamplesPerTimeout
	frame := c.newClockResponse()
	for _, route := range c.links.relays {
		c.outbox.sendDatagram(route.destination, frame)
	}
}

// supplyClock answers a request of peer whose deadline, as a result of ConvertToLocalClock, was not on this leader's clock.
func (c *peerClocks) supplyClock(peer uint64, deadline time.Duration) {
	if peer != c.id && deadline == expiredDeadline {
		c.outbox.add(peer, c.newClockResponse())
	}
}

// ConvertToPeerClock converts a local deadline for a call that is forwarded to peer. Without a sample, the result has expired.
func (r *Replica) ConvertToPeerClock(peer uint64, deadline time.Duration) PeerDeadline {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.clocks.getSample(peer).convertDeadline(deadline)
}

// convertToLeaderClock returns the zero value if cluster version 3 has no sample, because its leader may not supply one.
func (c *peerClocks) convertToLeaderClock(deadline time.Duration) PeerDeadline {
	converted := c.getSample(c.status.Leader).convertDeadline(deadline)
	if converted == unknownDeadline && !c.OrdersAbandonedWrites() {
		return PeerDeadline{}
	}
	return converted
}

// ConvertToLocalClock returns a time that has passed for another incarnation's deadline, because a relay can hold a frame across a restart.
func (s *stepState) ConvertToLocalClock(deadline PeerDeadline) time.Duration {
	if deadline == (PeerDeadline{}) {
		return noDeadline
	}
	if deadline.Incarnation != s.config.Raft.Incarnation {
		return expiredDeadline
	}
	return deadline.Time
}
