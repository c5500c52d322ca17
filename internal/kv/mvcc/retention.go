package mvcc

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// ErrViewRevoked reports a read of a closed view.
var ErrViewRevoked = errors.New("mvcc: the store reached its quota and freed the compacted history that this read needs")

// retention decides how much compacted history may be discarded. Every revision
// in it is a compact revision: it stands for the versions retained at it.
type retention struct {
	// requested is the argument of RetainHistory.
	requested atomic.Int64
	// delayed is the argument of DelayTrim.
	delayed atomic.Int64
	// bumpedRevision is the argument of the last discardHistory. No query reads changes below it.
	bumpedRevision atomic.Int64

	mutex sync.Mutex
	// pins counts the readers of each revision.
	pins map[int64]int
	// revocableViews are the open views that RevokeViews may close.
	revocableViews map[*View]struct{}
	// changeHolds has the results of HoldChanges, by holder.
	changeHolds map[uint64]changeHold
	// discarded is the revision below which history may be incomplete.
	discarded int64
}

// addPin pins revision and reports whether its history is still complete. That
// is always so if the caller holds Store.mutex and read revision under it.
func (r *retention) addPin(revision int64) (isComplete bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pins == nil {
		r.pins = make(map[int64]int)
	}
	r.pins[revision]++
	return revision >= r.discarded
}

func (r *retention) removePin(revision int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pins[revision]--
	if r.pins[revision] == 0 {
		delete(r.pins, revision)
	}
}

func (r *retention) setRevocable(view *View, isRevocable bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.revocableViews == nil {
		r.revocableViews = make(map[*View]struct{})
	}
	if isRevocable {
		r.revocableViews[view] = struct{}{}
	} else {
		delete(r.revocableViews, view)
	}
}

// RevokeViews closes the views that keep compacted history from being freed, except a
// checkpoint's, and returns their number. Their reads then fail with ErrViewRevoked.
func (s *Store) RevokeViews() (revokedCount int) { return s.RevokeViewsExceptChanges(0) }

// RevokeViewsExceptChanges is RevokeViews, but keeps each ChangeSeries that was opened less than maxAge ago.
func (s *Store) RevokeViewsExceptChanges(maxAge time.Duration) (revokedCount int) {
	s.retention.mutex.Lock()
	views := slices.Collect(maps.Keys(s.retention.revocableViews))
	s.retention.mutex.Unlock()
	for _, view := range views {
		if view.compactRevision < s.CompactRevision() && time.Since(view.changesOpenTime) >= maxAge {
			view.Close()
			revokedCount++
		}
	}
	return revokedCount
}

func (r *retention) getDiscarded() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.discarded
}

func (r *retention) markDiscarded(revision int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.discarded = max(r.discarded, revision)
}

// DelayTrim keeps the history from fromRevision on for RepeatTxn, even if it is compacted. 0 keeps none.
func (s *Store) DelayTrim(fromRevision int64) { s.retention.delayed.Store(fromRevision) }

// claimFloor returns the lowest revision that a reader needs, at most
// compactRevision, and marks the history below it as discarded.
func (r *retention) claimFloor(compactRevision int64) int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	floor := compactRevision
	if requested := r.requested.Load(); requested >= r.discarded {
		floor = min(floor, requested)
	}
	if delayed := r.delayed.Load(); delayed != 0 {
		floor = min(floor, max(delayed, r.discarded))
	}
	for _, hold := range r.changeHolds {
		floor = min(floor, max(hold.firstRevision, r.discarded))
	}
	for pinned := range r.pins {
		floor = min(floor, pinned)
	}
	r.discarded = max(r.discarded, floor)
	return floor
}
