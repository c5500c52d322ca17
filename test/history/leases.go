package history

import (
	"slices"
	"time"
)

// getExpiredLease returns the lease of which revision deletes exactly the keys, or 0.
// No request deletes a key that has a lease.
func (c *checker) getExpiredLease(revision int64) int64 {
	events := c.getChange(revision).Events
	if len(events) == 0 || events[0].exists() || events[0].Previous.Lease == 0 {
		return 0
	}
	id := events[0].Previous.Lease
	attached := slices.DeleteFunc(c.model.listRange("", "\xff", revision-1), func(version KeyValue) bool { return version.Lease != id })
	if !slices.Equal(events, buildDeleteEvents(attached, revision)) {
		return 0
	}
	return id
}

// checkLeases requires that no client sees a lease gone less than a TTL after it
// sent a renewal that was acknowledged. A slow machine cannot fail this check,
// because delays only make a client see the expiry later.
func (c *checker) checkLeases() {
	deletedAt := map[int64]time.Duration{}
	for revision := range c.iterateRevisions(0) {
		deletedAt[c.getExpiredLease(revision)] = c.getChange(revision).ObservedAt
	}
	for _, lease := range c.Leases {
		deadline := lease.RenewedAt + lease.TTL
		for _, outage := range c.Outages {
			// The next leader restarts the TTL of a lease that was live at the outage.
			if outage.Start < deadline && lease.RenewedAt < outage.End {
				deadline = outage.End + lease.TTL
			}
		}
		for _, expiredAt := range []time.Duration{deletedAt[lease.ID], lease.NotFoundAt} {
			if expiredAt != 0 && (expiredAt < deadline || lease.IsHeld) {
				c.report(ErrLease, "%+v was gone at %s; its deadline was %s or later", lease, expiredAt, deadline)
			}
		}
	}
}
