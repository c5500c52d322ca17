package lease

import "time"

// maxExcess bounds Clock.excess, and so the delay before late rounds count.
const maxExcess = 100 * time.Millisecond

// overloadFactor covers the waits for a processor of members that serve at their capacity.
const overloadFactor = 6

// lateTimeDecayDivisor sets the share of late time from which delay is sustained. A lower share delays an expiry only by as much.
const lateTimeDecayDivisor = 25

// Clock measures the time that counts against leases: that in which the leader
// ran and a quorum answered it. Both are known only at samples, and an outage can
// begin just after one, so the whole interval before a late sample is left out.
// See journal/lease-clock.md.
type Clock struct {
	// MaxStepGap is the longest interval between calls of Advance that counts.
	MaxStepGap time.Duration
	// MaxInactivity is the longest interval between answers of a quorum that counts.
	// It is at least MaxStepGap.
	MaxInactivity time.Duration
	// MinRoundTime is the least that a round counts on average. A round is a response of a quorum
	// at least MaxInactivity after the previous round: it shows that the leader serves, even if it is late.
	MinRoundTime time.Duration
	// IsOverloaded multiplies MaxStepGap and MaxInactivity by overloadFactor, while delay is sustained.
	IsOverloaded bool

	// lateTime is the recent time of an overload in intervals beyond MaxStepGap or MaxInactivity.
	lateTime time.Duration
	// roundAge is the time since the last round, and excess what recent rounds counted beyond MinRoundTime.
	roundAge, excess time.Duration
	// roundRunningTime is the part of roundAge in which the process may have run. A round counts no more.
	roundRunningTime time.Duration
	// confirmed is the time counted before the quorum's last response, and
	// unconfirmed the time since, which a long silence cancels.
	confirmed, unconfirmed      time.Duration
	now, expiryTime, inactivity time.Duration
}

// Advance takes the time elapsed since the previous call, the part of it in which the process may have run,
// and the age of the quorum's last response.
func (c *Clock) Advance(elapsed, running, inactivity time.Duration) {
	factor := c.updateOverloadFactor(elapsed)
	if c.inactivity+elapsed > factor*c.MaxInactivity {
		c.unconfirmed = 0
	} else if elapsed <= factor*c.MaxStepGap {
		c.unconfirmed += running
	}
	responded := max(0, c.unconfirmed-inactivity)
	c.roundAge, c.excess = c.roundAge+elapsed, min(c.excess+responded, maxExcess)
	c.roundRunningTime += running
	if elapsed > 0 && inactivity <= c.inactivity && c.roundAge >= c.MaxInactivity {
		roundTime := min(c.MinRoundTime, c.roundRunningTime)
		c.confirmed += max(0, roundTime-c.excess)
		c.roundAge, c.roundRunningTime, c.excess = 0, 0, max(0, c.excess-roundTime)
	}
	c.confirmed, c.unconfirmed, c.inactivity = c.confirmed+responded, c.unconfirmed-responded, inactivity
	c.now = max(c.now, c.confirmed+c.unconfirmed)
	c.expiryTime = max(c.expiryTime, c.confirmed-2*(factor-1)*c.MaxInactivity)
}

// updateOverloadFactor returns 1 until the late time exceeds the longest outage that overloadFactor would hide, so that a single one never counts.
func (c *Clock) updateOverloadFactor(elapsed time.Duration) time.Duration {
	factor, minLateTime := time.Duration(1), overloadFactor*c.MaxInactivity
	if c.IsOverloaded && c.lateTime >= minLateTime {
		factor = overloadFactor
	}
	if c.IsOverloaded && (elapsed > c.MaxStepGap || c.inactivity+elapsed > c.MaxInactivity) {
		c.lateTime = min(c.lateTime+elapsed, 2*minLateTime)
	} else {
		c.lateTime = max(c.lateTime-elapsed/lateTimeDecayDivisor, 0)
	}
	return factor
}

// Now returns the time at which a TTL starts. It never decreases.
func (c *Clock) Now() time.Duration { return c.now }

// GetExpiryTime returns the latest deadline that has passed. It never decreases,
// and leaves a margin for an outage that is too short to detect. That outage can
// exceed MaxInactivity, because a delayed answer can arrive during it.
func (c *Clock) GetExpiryTime() time.Duration { return c.expiryTime - 2*c.MaxInactivity }
