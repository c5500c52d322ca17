package lease

import "time"

// maxGrace keeps the deadline of a lease with MaxTTL within a time.Duration.
const maxGrace = 365 * 24 * time.Hour

// CarrierHealth is the condition of a member that carries renewals.
type CarrierHealth uint8

const (
	// CarrierHealthy means that the member delivers the renewals of its clients.
	CarrierHealthy CarrierHealth = iota
	// CarrierUnhealthy means that it may delay or drop them.
	CarrierUnhealthy
	// CarrierRemoved means that it is no longer a member.
	CarrierRemoved
)

// carrier is the member that received the last renewal of some leases from their clients. The time for which
// it is unhealthy does not count against them, up to one TTL since that renewal. The invariants are:
//
//   - Grace only moves a deadline later, so a wrong health status cannot expire a lease early.
//   - The unhealthy time grows no faster than the clock, so the leases of one carrier and TTL
//     still expire in the order of their renewals. A change of health visits queues, and no lease.
type carrier struct {
	id          uint64
	isUnhealthy bool
	// unhealthyTime is the total until changeTime, when isUnhealthy last changed.
	unhealthyTime, changeTime time.Duration
	// unhealthyTimeAtRestart is the total at ExpiryTracker.restartTime.
	unhealthyTimeAtRestart time.Duration
}

// getUnhealthyTime returns the total at now. The receiver is nil for a lease that was never renewed.
func (c *carrier) getUnhealthyTime(now time.Duration) time.Duration {
	switch {
	case c == nil:
		return 0
	case c.isUnhealthy:
		return c.unhealthyTime + now - c.changeTime
	default:
		return c.unhealthyTime
	}
}

// getDeadlineAt returns the end of a period of seconds for live, with the grace that it has at now.
func (k *ExpiryTracker) getDeadlineAt(now time.Duration, live *timer, seconds int64) time.Duration {
	deadline := k.getDeadlineWithoutGrace(live, seconds)
	if c := live.carrier; c != nil {
		deadline += min(c.getUnhealthyTime(now)-max(live.unhealthyTimeAtRenewal, c.unhealthyTimeAtRestart), k.getMaxGrace(live))
	}
	return deadline
}

// getDeadline returns the time of the next checkpoint or the expiry of live.
func (k *ExpiryTracker) getDeadline(live *timer) time.Duration {
	seconds, _ := k.getPeriod(live)
	return k.getPeriodEnd(live, seconds)
}

// getPeriodEnd returns the end of a period of seconds for live, if the health of its carrier does not change.
func (k *ExpiryTracker) getPeriodEnd(live *timer, seconds int64) time.Duration {
	c := live.carrier
	if c == nil {
		return k.getDeadlineWithoutGrace(live, seconds)
	}
	deadline := k.getDeadlineAt(c.changeTime, live, seconds)
	if c.isUnhealthy && deadline > c.changeTime {
		return k.getDeadlineWithoutGrace(live, seconds) + k.getMaxGrace(live)
	}
	return deadline
}

func (k *ExpiryTracker) getDeadlineWithoutGrace(live *timer, seconds int64) time.Duration {
	return max(live.renewTime, k.restartTime) + time.Duration(seconds)*time.Second
}

// getMaxGrace returns one TTL. With checkpoints it deducts the time that restarts have added since the
// last renewal. A grace that began again in each term could precede, and so prevent, every checkpoint.
func (k *ExpiryTracker) getMaxGrace(live *timer) time.Duration {
	grace := min(time.Duration(live.lease.TTL)*time.Second, maxGrace)
	if !k.usesCheckpoints {
		return grace
	}
	addedTime := max(live.renewTime, k.restartTime) - live.lastRenewalTime - time.Duration(live.elapsedSeconds)*time.Second
	return grace - min(max(addedTime, 0), grace)
}

func (k *ExpiryTracker) findOrAddCarrier(id uint64) *carrier {
	found := k.carriers[id]
	if found == nil {
		found = &carrier{id: id}
		k.carriers[id] = found
	}
	return found
}

// UpdateCarriers sets the health of each member that has carried a renewal, from now on.
func (k *ExpiryTracker) UpdateCarriers(now time.Duration, getHealth func(id uint64) CarrierHealth) {
	hasChange := false
	for id, c := range k.carriers {
		health := getHealth(id)
		if isUnhealthy := health == CarrierUnhealthy; isUnhealthy != c.isUnhealthy {
			c.unhealthyTime, c.changeTime, c.isUnhealthy = c.getUnhealthyTime(now), now, isUnhealthy
			hasChange = true
		}
		if health == CarrierRemoved {
			delete(k.carriers, id)
		}
	}
	if hasChange {
		k.updateAllDeadlines()
	}
}
