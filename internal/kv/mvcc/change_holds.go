package mvcc

import (
	"maps"
	"time"
)

// maxChangeHolds bounds the continuous backups for which a member keeps changes.
const maxChangeHolds = 64

// changeHold keeps the changes that one continuous backup has yet to store.
type changeHold struct {
	firstRevision int64
	renewTime     time.Time
}

// HoldChanges keeps the changes from the start of c on, even if they are compacted, until
// the next call for holderID, ReleaseHold or ReleaseChangeHolds. It ignores holders beyond maxChangeHolds.
func (c *ChangeSeries) HoldChanges(holderID uint64) {
	r := &c.view.store.retention
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.changeHolds == nil {
		r.changeHolds = map[uint64]changeHold{}
	}
	if _, isHeld := r.changeHolds[holderID]; isHeld || len(r.changeHolds) < maxChangeHolds {
		r.changeHolds[holderID] = changeHold{c.compactRevision, time.Now()}
	}
}

// ReleaseHold ends the hold of holderID, if it has one.
func (c *ChangeSeries) ReleaseHold(holderID uint64) {
	r := &c.view.store.retention
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.changeHolds, holderID)
}

// ReleaseChangeHolds ends the holds that have not been renewed for maxAge.
func (s *Store) ReleaseChangeHolds(maxAge time.Duration) {
	s.retention.mutex.Lock()
	defer s.retention.mutex.Unlock()
	maps.DeleteFunc(s.retention.changeHolds, func(_ uint64, hold changeHold) bool { return time.Since(hold.renewTime) >= maxAge })
}
