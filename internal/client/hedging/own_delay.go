package hedging

import "time"

const (
	// A delay below minOwnDelay is within the fixed timeouts. maxOwnDelay keeps GetStallTimeout below the timeout of a connection.
	minOwnDelay, maxOwnDelay = 20 * time.Millisecond, 2 * time.Second
	ownDelayHalfLife         = time.Second
	// A response passes several goroutines of the client, each of which may wait that long.
	ownDelayFactor = 4
)

// ownDelay estimates how long the client's own goroutines wait for a processor. It extends every timeout that counts against
// a member. A starved process would otherwise replace its healthy members, and the probes and handshakes would keep it starved.
type ownDelay struct {
	estimate  time.Duration
	decayTime time.Time
}

// getMargin returns what is added to a timeout.
func (d *ownDelay) getMargin() time.Duration { return ownDelayFactor * d.estimate }

// recordOwnDelay samples how late Maintain runs, which was due at dueTime unless that is zero.
func (p *Policy) recordOwnDelay(dueTime, now time.Time) {
	d := &p.ownDelay
	if !now.Before(d.decayTime) {
		d.estimate, d.decayTime = d.estimate/2, now.Add(ownDelayHalfLife)
	}
	if delay := min(now.Sub(dueTime), maxOwnDelay); !dueTime.IsZero() && delay > d.estimate {
		d.estimate, d.decayTime = delay, now.Add(ownDelayHalfLife)
	}
	if d.estimate < minOwnDelay {
		d.estimate = 0
	} else {
		p.wakeAt(d.decayTime)
	}
}
