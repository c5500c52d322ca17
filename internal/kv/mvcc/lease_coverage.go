package mvcc

import (
	"slices"

	"steadykv.example/steadykv/internal/base/keyrange"
)

const (
	// maxUncachedCoverageCost is the Coverage.Cost of all keys of a lease up to which it gets no coverageCache.
	maxUncachedCoverageCost = 32
	// maxCachedCoverages bounds coverageCache.results.
	maxCachedCoverages = 4096
)

// Coverage is a set of keys, such as those that a user may write.
type Coverage struct {
	// Contains must be true for a range only if it is for each key in it. It must not retain the range or call the store.
	Contains func(keyrange.Range) bool
	// ID is equal only for equal sets.
	ID uint64
	// Cost is at least 1, and proportional to the time of a call of Contains.
	Cost int
}

// coverageCache lets a check of a lease visit only the keys that have changed since the
// last one. It changes the time of a check and never its result, so members may differ in it.
type coverageCache struct {
	// changedOffsets has each offset of leaseList.keyIDs that has received another key, in order. It requires Store.mutex.
	changedOffsets []uint32
	// results is indexed by Coverage.ID. It requires leaseIndex.mutex.
	results map[uint64]coverageResult
}

// coverageResult is what earlier checks have found for one Coverage.
type coverageResult struct {
	// If wasCovered, the keys are covered except at the offsets in changedOffsets[checkedCount:].
	wasCovered   bool
	checkedCount int
	// If hasFailed, uncoveredOffset is where the last check found a key that is not covered.
	hasFailed       bool
	uncoveredOffset uint32
}

// recordChangedOffset requires the write lock. It drops a cache whose changes cost as much as a check of all keys.
func (l *leaseIndex) recordChangedOffset(leaseID int64, offset uint32, keyCount int) {
	if cache := l.coverageCaches[leaseID]; cache != nil {
		cache.changedOffsets = append(cache.changedOffsets, offset)
		if len(cache.changedOffsets) > keyCount {
			delete(l.coverageCaches, leaseID)
		}
	}
}

// findCoverage returns a nil cache if leaseID has none.
func (l *leaseIndex) findCoverage(leaseID int64, coverageID uint64) (cache *coverageCache, result coverageResult) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if cache = l.coverageCaches[leaseID]; cache != nil {
		result = cache.results[coverageID]
	}
	return cache, result
}

// openCoverageCache returns the cache of leaseID, which it creates if needed.
func (l *leaseIndex) openCoverageCache(leaseID int64) *coverageCache {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.coverageCaches[leaseID] == nil {
		l.coverageCaches[leaseID] = &coverageCache{results: map[uint64]coverageResult{}}
	}
	return l.coverageCaches[leaseID]
}

// storeCoverage has no effect on later checks if cache has been dropped.
func (l *leaseIndex) storeCoverage(cache *coverageCache, coverageID uint64, result coverageResult) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	cache.results[coverageID] = result
	for otherID := range cache.results {
		if len(cache.results) <= maxCachedCoverages {
			break
		}
		delete(cache.results, otherID)
	}
}

// AreLeaseKeysCovered reports whether coverage contains each key of leaseID. That takes constant time if it contains
// their common prefix. Otherwise the first check visits all keys, and each later one those that were attached or moved since.
// It is false if the store is closed before the check ends.
func (s *Store) AreLeaseKeysCovered(leaseID int64, coverage Coverage) bool {
	x, err := s.beginSession(modeInspect)
	defer x.end()
	if err != nil {
		return false
	}
	list := x.leases.getList(leaseID)
	isCached := len(list.keyIDs)*coverage.Cost > maxUncachedCoverageCost
	var cache *coverageCache
	var result coverageResult
	if isCached {
		cache, result = x.leases.findCoverage(leaseID, coverage.ID)
	}
	if !result.wasCovered && len(list.keyIDs) > 1 && coverage.Contains(x.getLeasePrefix(list)) {
		return true
	}
	if !isCached {
		uncoveredID, err := x.findUncoveredKey(leaseID, x.leases.getKeyIDs(leaseID), coverage)
		return err == nil && uncoveredID == 0
	}
	if cache == nil {
		cache = x.leases.openCoverageCache(leaseID)
	}
	if result.hasFailed && !coverage.Contains(keyrange.Range{Key: x.getVerifiedKey(x.getLeaseKeyID(leaseID, list, result.uncoveredOffset))}) {
		return false
	}
	// The applier may add changes while findUncoveredKey yields.
	changeCount := len(cache.changedOffsets)
	var keyIDs []uint32
	if result.wasCovered {
		for _, offset := range cache.changedOffsets[result.checkedCount:] {
			keyIDs = append(keyIDs, x.getLeaseKeyID(leaseID, list, offset))
		}
		if len(keyIDs) == 0 {
			return true
		}
	} else {
		keyIDs = x.leases.getKeyIDs(leaseID)
	}
	uncoveredID, err := x.findUncoveredKey(leaseID, keyIDs, coverage)
	if err != nil {
		return false
	}
	if uncoveredID == 0 {
		result = coverageResult{wasCovered: true, checkedCount: changeCount}
	} else {
		result.hasFailed, result.uncoveredOffset = true, x.keys.get(uncoveredID).leaseOffset
	}
	x.leases.storeCoverage(cache, coverage.ID, result)
	return uncoveredID == 0
}

// getLeaseKeyID returns the key of list at offset, or its last key if it has become shorter.
func (x *index) getLeaseKeyID(leaseID int64, list leaseList, offset uint32) uint32 {
	offset = min(offset, uint32(len(list.keyIDs)-1))
	keyID := list.keyIDs[offset]
	requireIntactLeaseList(leaseID, x.keys.get(keyID).leaseOffset == offset)
	return keyID
}

// getLeasePrefix returns a range with all keys of list, which is not empty.
func (x *index) getLeasePrefix(list leaseList) keyrange.Range {
	x.verifyComparedKey(list.keyIDs[0], list.prefixLength)
	return makePrefixRange(x.getKey(list.keyIDs[0])[:list.prefixLength])
}

// findUncoveredKey returns one of keyIDs that is attached to leaseID and not in coverage, or 0. If keyIDs is the
// lease's own list and the applier runs meanwhile, it visits at least the keys that stay attached, possibly more than once.
func (x *session) findUncoveredKey(leaseID int64, keyIDs []uint32, coverage Coverage) (uint32, error) {
	for _, keyID := range slices.Backward(keyIDs) {
		version := x.getLatest(keyID)
		if version.lease != leaseID {
			version = x.findLiveVersion(keyID, x.baseRevision)
		}
		if version != nil && version.lease == leaseID && !coverage.Contains(keyrange.Range{Key: x.getVerifiedKey(keyID)}) {
			return keyID, nil
		}
		if err := x.yieldIfDue(); err != nil {
			return 0, err
		}
	}
	return 0, nil
}
