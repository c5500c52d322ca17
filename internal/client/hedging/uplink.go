package hedging

import (
	"slices"
	"time"
)

// Pings wait behind a client's own requests. So if its link is the slow one, whichever member has the calls looks unresponsive,
// and the copies of those calls keep the link overloaded. A slow member differs in that the queue for the other one ends soon.

const (
	// minSharedQueueDuration of queues for two members shows a saturated uplink, if no maxPollInterval has passed twice without one.
	minSharedQueueDuration = 500 * time.Millisecond
	// saturationTimeout without a suppressed copy ends that state.
	saturationTimeout = 10 * time.Second
)

// uplink is what is known of the client's own link.
type uplink struct {
	// Requests have queued for two members from firstQueueTime to lastQueueTime.
	firstQueueTime, lastQueueTime time.Time
	saturatedUntil                time.Time
}

func (m *Member) isUploading(now time.Time) bool { return m.IsUploading != nil && m.IsUploading(now) }

// suppressesCopy reports whether a copy of c to target would only compete with its earlier ones, which are still being sent.
func (u *uplink) suppressesCopy(c *Call, target *Member, now time.Time) bool {
	if slices.ContainsFunc(c.copies[:], func(sent sentCopy) bool { return sent.member != nil && !sent.member.isUploading(now) }) {
		return false
	}
	isSaturated, hasTwoQueues := now.Before(u.saturatedUntil), target.isUploading(now)
	if hasTwoQueues {
		if now.Sub(u.lastQueueTime) > 2*maxPollInterval {
			u.firstQueueTime = now
		}
		u.lastQueueTime, isSaturated = now, isSaturated || now.Sub(u.firstQueueTime) >= minSharedQueueDuration
	}
	if isSaturated {
		u.saturatedUntil = now.Add(saturationTimeout)
	}
	return isSaturated || hasTwoQueues
}
