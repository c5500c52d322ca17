package upstream

import (
	"time"

	"steadykv.example/steadykv/internal/rpc/grpcclient"
)

// A move discards the incomplete message of a stream. If the client's own link is the slow one, that message makes
// the next member look slow too, and would never be complete. So after one such move, a stream stays with its member while:
//
//   - it has an incomplete message, and
//   - data still arrives on its connection, and
//   - its hold has not expired. That doubles with each such move in a row, so a stream still leaves a member that is the slow one.

const (
	// minTransferBytes of an incomplete message make it a transfer.
	minTransferBytes = 8 << 10
	minHoldDuration  = 30 * time.Second
	// holdCheckInterval is the time between two evaluations of a deferred move.
	holdCheckInterval = 250 * time.Millisecond
)

// transferHold is the state of one Route. The cluster's mutex guards it.
type transferHold struct {
	// stream is the latest of the route, on connection, or nil.
	stream     *grpcclient.Stream
	connection *grpcclient.Connection
	// The hold lasts for duration from startTime. nextDuration is that of the stream's next Route.
	startTime              time.Time
	duration, nextDuration time.Duration
	// readCount was first seen as the result of CountReads at readTime.
	readCount uint64
	readTime  time.Time
}

// InheritHold must precede NewStream if r continues the stream of previous.
func (r *Route) InheritHold(previous *Route) {
	r.link.cluster.update(func(now time.Time) { r.hold.startTime, r.hold.duration = now, previous.hold.nextDuration })
}

// defersMove reports whether the route stays. Otherwise the caller ends it. maxSilence bounds the time without data.
func (h *transferHold) defersMove(maxSilence time.Duration, now time.Time) bool {
	age := now.Sub(h.startTime)
	if h.stream == nil || h.stream.CountPartialBytes() < minTransferBytes {
		if age < h.duration {
			h.nextDuration = h.duration
		}
		return false
	}
	if readCount := h.connection.CountReads(); readCount != h.readCount {
		h.readCount, h.readTime = readCount, now
	}
	h.nextDuration = minHoldDuration
	if age >= h.duration && age < 2*h.duration {
		h.nextDuration = 2 * h.duration
	}
	return age < h.duration && now.Sub(h.readTime) < maxSilence
}
