package replica

import (
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/health"
)

// Probes measure the direct link, so they are not relayed. From cluster version 3, a member sends its clock
// to each peer behind a relay instead. Followers do so too, so that a sample exists when one of them is elected.
//
// The sample is a frameAnswer that matches no query, which a build without this file ignores:
//
//	ID clockAnswerID | index: the sender's incarnation | one answer, whose remaining time is the sender's clock
const clockAnswerID = 0

// clockSamplesPerTimeout is the number of samples in Config.RequestTimeout.
const clockSamplesPerTimeout = 70

// sendRelayedClocks runs at each tick.
func (r *Replica) sendRelayedClocks() {
	if len(r.links.relays) == 0 || r.peers.GetVersion() < version.Cluster3 || r.now < r.links.nextClockTime {
		return
	}
	r.links.nextClockTime = r.now + r.config.RequestTimeout/clockSamplesPerTimeout
	frame := r.newAnswerFrame(queryResponse{id: clockAnswerID, index: r.config.Raft.Incarnation, answers: []Answer{{Remaining: r.now}}})
	for _, route := range r.links.relays {
		r.sendDatagram(route.destination, frame)
	}
}

// recordRelayedClock returns false if response is not a clock sample.
func (r *Replica) recordRelayedClock(from uint64, response queryResponse) bool {
	if response.id != clockAnswerID || len(response.answers) != 1 {
		return false
	}
	r.monitor.ObserveRelayedClock(from, health.ClockSample{
		Incarnation: response.index, SentAt: response.answers[0].Remaining, ReceivedAt: r.now, AcceptsDeadlines: true,
	})
	return true
}
