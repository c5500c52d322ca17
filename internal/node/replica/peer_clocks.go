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
// a relay, and the leader to a member whose request lacks a deadline on its clock. That is a frameAnswer:
//
//	ID clockAnswerID | index: the sender's incarnation | one answer, whose remaining time is the sender's clock
const (
	clockAnswerID   = 0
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
	samples map[uint64]clockSample
	// nextRelayTime is when updatePeerClocks sends again.
	nextRelayTime time.Duration
}

// readClock returns a time after the arrival of all input that Step has taken. The process may have paused since r.now.
func (r *Replica) readClock() time.Duration {
	if r.config.GetTime == nil {
		return r.now
	}
	return r.config.GetTime()
}

// getClockSample returns the zero value without a recent sample of peer.
func (r *Replica) getClockSample(peer uint64) clockSample {
	if peer == r.id {
		return clockSample{r.config.Raft.Incarnation, r.now, r.now}
	}
	return r.clocks.samples[peer]
}

func (r *Replica) recordClockSample(peer, incarnation uint64, sentAt time.Duration) {
	if peer == r.status.Leader && r.clocks.samples[peer].incarnation != incarnation && r.OrdersAbandonedWrites() {
		r.resendsAll = true // The leader cannot use the deadlines that were sent so far.
	}
	r.clocks.samples[peer] = clockSample{incarnation, sentAt, r.readClock()}
}

// recordClockAnswer returns false if response is not a clock answer.
func (r *Replica) recordClockAnswer(from uint64, response queryResponse) bool {
	if response.id != clockAnswerID || len(response.answers) != 1 {
		return false
	}
	r.recordClockSample(from, response.index, response.answers[0].Remaining)
	return true
}

func (r *Replica) newClockAnswer() []byte {
	return r.newAnswerFrame(queryResponse{id: clockAnswerID, index: r.config.Raft.Incarnation, answers: []Answer{{Remaining: r.now}}})
}

// updatePeerClocks runs at each tick. Followers send their clocks too, so that a sample exists when one of them is elected.
func (r *Replica) updatePeerClocks() {
	// The margin for drift grows with the age of a sample.
	maps.DeleteFunc(r.clocks.samples, func(_ uint64, sample clockSample) bool {
		return r.now-sample.receivedAt > r.config.RequestTimeout/2
	})
	if len(r.links.relays) == 0 || r.now < r.clocks.nextRelayTime {
		return
	}
	r.clocks.nextRelayTime = r.now + r.config.RequestTimeout/clockSamplesPerTimeout
	frame := r.newClockAnswer()
	for _, route := range r.links.relays {
		r.sendDatagram(route.destination, frame)
	}
}

// supplyClock answers a request of peer whose deadline, as a result of ConvertToLocalClock, was not on this leader's clock.
func (r *Replica) supplyClock(peer uint64, deadline time.Duration) {
	if peer != r.id && deadline == expiredDeadline {
		r.outbox.add(r, peer, r.newClockAnswer())
	}
}

// ConvertToPeerClock converts a local deadline for a call that is forwarded to peer. Without a sample, the result has expired.
func (r *Replica) ConvertToPeerClock(peer uint64, deadline time.Duration) PeerDeadline {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.getClockSample(peer).convertDeadline(deadline)
}

// ConvertToLocalClock returns a time that has passed for another incarnation's deadline, because a relay can hold a frame across a restart.
func (r *Replica) ConvertToLocalClock(deadline PeerDeadline) time.Duration {
	if deadline == (PeerDeadline{}) {
		return noDeadline
	}
	if deadline.Incarnation != r.config.Raft.Incarnation {
		return expiredDeadline
	}
	return deadline.Time
}
