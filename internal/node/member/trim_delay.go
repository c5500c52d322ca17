package member

import "time"

// repeatWindow is how long compacted history remains, so that a late copy of a write gets its response.
const repeatWindow = 10 * time.Second

// trimDelay follows the compact revision with a delay of one to two repeatWindows.
type trimDelay struct {
	releasedRevision, pendingRevision int64
	pendingTime                       time.Duration
}

// update returns the compact revision up to which history may be discarded.
func (d *trimDelay) update(now time.Duration, compactRevision int64) int64 {
	if now-d.pendingTime >= repeatWindow {
		d.releasedRevision = d.pendingRevision
	}
	if d.releasedRevision == d.pendingRevision {
		d.pendingRevision, d.pendingTime = compactRevision, now
	}
	return d.releasedRevision
}
