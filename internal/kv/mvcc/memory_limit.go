package mvcc

import "sync/atomic"

const (
	// Values may use 1/minValuesDivisor of the limit, however large the index is.
	minValuesDivisor = 16
	// Evicted values are loaded again once all of them leave 1/reloadMarginDivisor of the limit unused.
	reloadMarginDivisor = 16
	// The values that one entry compares may exceed the limit by 1/comparedValuesDivisor of it.
	comparedValuesDivisor = 4
)

// memoryLimit is Config.MemoryBytes.
type memoryLimit struct {
	maxBytes int64
	// isExceeded is true if EvictExcessValues may have work. It is read without the lock.
	isExceeded atomic.Bool
}

// getAllocatedIndexBytes is Stats.IndexBytes plus the free records of partly used pages.
func (x *index) getAllocatedIndexBytes() int64 {
	return x.memory.getUsedBytes() + x.keyBytes.getUsedBytes() + int64(x.keyIndex.count)*keyHeapBytes
}

func (x *index) getMaxValueBytes() int64 {
	return max(x.limit.maxBytes-x.getAllocatedIndexBytes(), x.limit.maxBytes/minValuesDivisor)
}

// getExcessBytes is positive if the resident values exceed the memory limit.
func (x *index) getExcessBytes() int64 { return x.values.getUsedBytes() - x.getMaxValueBytes() }

// EvictExcessValues enforces Config.MemoryBytes. It evicts superseded values first, and then
// current ones. Only the applier may call it, between entries, because it undoes PrepareTxn.
func (s *Store) EvictExcessValues() {
	if !s.memoryLimit.isExceeded.Load() {
		return
	}
	// An import needs the limit too, and a closed store has no values.
	x, _ := s.beginSession(modeApply)
	defer x.end()
	s.memoryLimit.isExceeded.Store(false)
	for x.getExcessBytes() > 0 && x.recentValues.Len() > 0 {
		x.evictOldestRecentValue()
		_ = x.yieldIfDue()
	}
	for scannedCount := uint32(0); scannedCount < x.versions.length && x.getExcessBytes() > 0; scannedCount++ {
		x.nextEvictedID = (x.nextEvictedID + 1) % x.versions.length
		// The resident copy of a corrupted value is this member's only one.
		if version := x.versions.get(x.nextEvictedID); version.isResident() && version.condition == conditionIntact {
			x.evictValue(version)
			s.loader.requestReload()
		}
		_ = x.yieldIfDue()
	}
}

// installValueIfFits is installValue, but leaves an intact value on the disk if the
// memory limit is far exceeded, as by a compare of a large range.
func (l *valueLoader) installValueIfFits(version *versionRecord, it *item) {
	if version.condition != conditionIntact || l.store.getExcessBytes() <= l.store.memoryLimit.maxBytes/comparedValuesDivisor {
		l.store.installValue(version, it)
	} else {
		l.requestReload()
	}
}

// requestReload requires the write lock.
func (l *valueLoader) requestReload() {
	l.needsReload = true
	l.isLoading.Store(true)
}

// TrimIfOverLimit frees all compacted history if the index exceeds Config.MemoryBytes. It is
// for the replay of a log, during which no maintenance runs.
func (s *Store) TrimIfOverLimit() {
	if s.config.MemoryBytes > 0 && s.Stats().IndexBytes > s.config.MemoryBytes {
		for s.TrimStep() {
		}
	}
}

// canReload requires the lock.
func (l *valueLoader) canReload() bool {
	return l.needsReload && l.store.stats.CurrentValueBytes <= l.store.getMaxValueBytes()-l.store.memoryLimit.maxBytes/reloadMarginDivisor
}

func (l *valueLoader) beginReload() {
	x, err := l.store.beginSession(modeMaintain)
	defer x.end()
	if err == nil {
		l.needsReload = false
		l.setPass(&loadPass{})
	}
}
