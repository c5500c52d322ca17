package hedging

import (
	"slices"
	"time"
)

// Pings wait behind a client's own requests. So if its link is the slow one, whichever member has the calls looks unresponsive,
// and the copies of those calls keep the link overloaded. A slow member differs in that the queue for the other one ends soon.

func (m *Member) isUploading(now time.Time) bool { return m.IsUploading != nil && m.IsUploading(now) }

// isWaitingForUplink reports whether requests queue for target and for each member that has a copy of c.
func (c *Call) isWaitingForUplink(target *Member, now time.Time) bool {
	return target.isUploading(now) && !slices.ContainsFunc(c.copies[:], func(sent sentCopy) bool { return sent.member != nil && !sent.member.isUploading(now) })
}
