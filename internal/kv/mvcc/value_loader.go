package mvcc

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/pool"
)

// valueLoader makes current values resident: all of them in steps, and those that a transaction compares
// at once. Its fields change under Store.mutex.
type valueLoader struct {
	store *Store
	// pass is nil unless values are being loaded.
	pass *loadPass
	// needsReload is true if a current value is not resident for lack of memory.
	needsReload bool
	// isLoading is true while pass is not nil or needsReload. It is read without the lock.
	isLoading atomic.Bool
}

// loadPass lists the keys whose current values are not resident, then reads
// those in address order. It tracks keys, not versions, because a put with
// ignore_value passes a value that is not loaded yet to a new version.
type loadPass struct {
	nextKeyID uint32
	isListed  bool
	pending   []pendingValue
	// items is scratch space.
	items []item
}

type pendingValue struct {
	address uint64
	keyID   uint32
}

// setPass requires the write lock.
func (l *valueLoader) setPass(pass *loadPass) {
	l.pass = pass
	l.isLoading.Store(pass != nil || l.needsReload)
}

// LoadValuesStep makes one batch of current values resident, after a restart or once
// evicted ones fit again, and reports whether it did work. It leaves unavailable values to a Relocator.
func (s *Store) LoadValuesStep() (bool, error) {
	x, err := s.beginSession(modeInspect)
	defer x.end()
	pass := s.loader.pass
	if err != nil || pass == nil && !s.loader.canReload() {
		return false, err
	}
	if pass == nil {
		x.end()
		s.loader.beginReload()
		return true, nil
	}
	if !pass.isListed {
		// The latest version of a free key is the zero record.
		for isBatchComplete := false; pass.nextKeyID < x.keys.length && !isBatchComplete; pass.nextKeyID++ {
			if latest := x.getLatest(pass.nextKeyID); latest.needsLoad() {
				pass.pending = append(pass.pending, pendingValue{latest.address, pass.nextKeyID})
			}
			isBatchComplete = x.addWork()
		}
		pass.isListed = pass.nextKeyID == x.keys.length
		growthCount := int(x.keys.length-pass.nextKeyID) + s.config.BatchKeys
		x.unlock()
		// The next steps must not copy the list, least of all under the lock.
		pass.pending = slices.Grow(pass.pending, growthCount)
		if pass.isListed {
			slices.SortFunc(pass.pending, func(a, b pendingValue) int { return cmp.Compare(a.address, b.address) })
		}
		return true, nil
	}
	items, count := pass.items[:0], 0
	for size := 0; count < len(pass.pending) && size < s.config.StepBytes && (count == 0 || !x.addWork()); count++ {
		if latest := x.getLatest(pass.pending[count].keyID); latest.needsLoad() {
			items = append(items, item{record: *latest})
			size += int(latest.length)
		}
	}
	x.end()
	pass.items = items
	defer clear(items)
	scratch, buffer := s.getStepBuffer()
	defer scratch.Release()
	return true, ignoreTrimmedVersion(s.loader.updateVersions(items, &buffer, maintenanceReadTimeouts, nil, s.loader.installValueIfFits, func() {
		for s.getExcessBytes() > 0 && s.recentValues.Len() > 0 {
			s.evictOldestRecentValue()
		}
		pass.pending = pass.pending[count:]
		if len(pass.pending) == 0 || s.getExcessBytes() > 0 {
			s.loader.needsReload = s.loader.needsReload || s.getExcessBytes() > 0
			s.loader.setPass(nil)
		}
	}))
}

// getStepBuffer returns space for the values of one step, which is valid until scratch is released.
func (s *Store) getStepBuffer() (scratch *pool.Buffer, buffer byteBuffer) {
	scratch = pool.Get(2 * s.config.StepBytes)
	return scratch, byteBuffer{unused: scratch.Data[:cap(scratch.Data)]}
}

// installValue makes it.stored, the value of version, resident if it is still the key's current value.
func (x *index) installValue(version *versionRecord, it *item) {
	if latest := x.getLatest(version.keyID); latest.needsLoad() && latest.sharesValue(version) {
		x.setResidentValue(latest, it.stored)
	}
}

// ignoreTrimmedVersion drops the error of a step whose successor collects the batch again.
func ignoreTrimmedVersion(err error) error {
	if errors.Is(err, rpctypes.ErrGRPCCompacted) || errors.Is(err, ErrImporting) {
		return nil
	}
	return err
}

// updateVersions fetches the values of items and calls prepare (unless nil) for
// each with no lock held. Then, under the write lock, it calls update for each
// version that still exists, and finish. It skips unavailable values.
func (l *valueLoader) updateVersions(items []item, buffer *byteBuffer, timeouts []time.Duration, prepare func(*item) error, update func(*versionRecord, *item), finish func()) error {
	if err := l.store.fetcher.fetchValuesWithin(items, buffer, timeouts); err != nil {
		return err
	}
	for i := 0; i < len(items) && prepare != nil; i++ {
		if items[i].needsFetch() {
			continue
		}
		if err := prepare(&items[i]); err != nil {
			return err
		}
	}
	x, err := l.store.beginSession(modeMaintain)
	defer x.end()
	for i := 0; i < len(items) && err == nil; i++ {
		if version := x.findChange(items[i].record.getChangeID()); version != nil && !items[i].needsFetch() {
			update(version, &items[i])
		}
		err = x.yieldIfDue()
	}
	if err == nil {
		finish()
	}
	return err
}
