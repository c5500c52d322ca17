package member

import (
	"maps"
	"slices"
	"time"
)

const (
	// minUndescribedPeriod is for how long a peer must dial without a description to count as a release before 0.4.0.
	minUndescribedPeriod = time.Second
	// maxUndescribedGap is far above the redial interval, and below the handshake timeout after which a dialer sends no description.
	maxUndescribedGap = 5 * time.Second
)

// dialPeriod has the times of the first and the last of a peer's consecutive dials.
type dialPeriod struct{ first, last time.Duration }

// undescribedDials has the recent dials without a description, by dialer ID. A pause of
// this process leaves a burst of them, because their dialers have timed out.
type undescribedDials map[uint64]dialPeriod

// observeDial reports whether dialerID has kept dialing without a description.
func (d undescribedDials) observeDial(dialerID uint64, now time.Duration) bool {
	maps.DeleteFunc(d, func(_ uint64, period dialPeriod) bool { return now-period.last > maxUndescribedGap })
	period, isKnown := d[dialerID]
	if !isKnown {
		period.first = now
	}
	if period.last = now; isKnown || len(d) < maxUnaddedDialers {
		d[dialerID] = period
	}
	return period.last-period.first >= minUndescribedPeriod
}

// waitForDescriptions delays the start of a sole voter until each unknown member that has dialed without a description
// has sent one. Before it serves, this member takes no risk, so one that sends none shows the directory to be an old copy.
func (n *node) waitForDescriptions(dialerIDs map[uint64]bool) error {
	// A pause of this process uses up only one tick.
	ticker := time.NewTicker(directoryCheckInterval)
	defer ticker.Stop()
	for _, id := range slices.Collect(maps.Keys(n.undescribedDials)) {
		for remaining := maxUndescribedGap; !slices.Contains(n.unaddedDialerIDs, id); {
			select {
			case dial := <-n.transport.ForeignDials():
				if err := n.checkForeignDial(dial, dialerIDs); err != nil {
					return err
				}
			case <-ticker.C:
				if remaining -= directoryCheckInterval; remaining <= 0 {
					return n.refuseOutdatedDirectory(id)
				}
			case <-n.ctx.Done():
				return n.ctx.Err()
			}
		}
	}
	return nil
}
