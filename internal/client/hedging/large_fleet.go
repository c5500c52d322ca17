package hedging

import "time"

// A delay that a large fleet shares makes all its clients suspect their members. Their probes and dials would then be many
// times their calls, and sustain the delay. So a quiet client reacts more slowly the more streams its member has.
// A member that answers no ping is still left at once. See journal/replica-fleet.md.

const (
	// From minLargeFleetInterval, which is the quiet interval of 2,000 streams, the slowdown grows up to maxFleetSlowdown.
	minLargeFleetInterval = time.Second
	maxFleetSlowdown      = 8
)

// getFleetSlowdown returns the factor of the intervals between probes, and of the period over which suspicion spreads dials.
func (p *Policy) getFleetSlowdown(now time.Time) time.Duration {
	if p.urgent.quietInterval < minLargeFleetInterval || p.urgent.isBusy(now) {
		return 1
	}
	return min(2*p.urgent.quietInterval/minLargeFleetInterval, maxFleetSlowdown)
}
