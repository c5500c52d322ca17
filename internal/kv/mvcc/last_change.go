package mvcc

import (
	"bytes"
	"math"

	"steadykv.example/steadykv/internal/base/keyrange"
)

const (
	// UnknownRevision is the result of FindLastChanges for a range that needs ReadChanges.
	UnknownRevision = math.MaxInt64
	// maxProbedKeys bounds the keys that FindLastChanges visits in one range.
	maxProbedKeys = 32
	// maxIdleReadHolds bounds the applier's holds of the lock for which beginIdleRead waits, to about 5 ms.
	maxIdleReadHolds = 32
)

// FindLastChanges returns for each of at most PrefetchGroupKeys ranges a revision after which the range has no change
// up to the current revision, and after which ReadChanges with IncludesCompacted could read it. Most resumed watches have missed nothing.
// This shows that with one hold of the lock for all of them, and with overlapping cache misses.
func (s *Store) FindLastChanges(ranges []keyrange.Range) (revisions [PrefetchGroupKeys]int64) {
	x, err := s.beginIdleRead()
	defer x.end()
	if err != nil || x.keyIndex.count == 0 || !s.transfer.hasChangesFrom(max(x.baseCompactRevision, 1)) {
		for i := range ranges {
			revisions[i] = UnknownRevision
		}
		return revisions
	}
	singleKeys, wideRanges := make([][]byte, 0, PrefetchGroupKeys), make([]keyrange.Range, 0, PrefetchGroupKeys)
	for _, keys := range ranges {
		if keys.IsSingleKey() {
			singleKeys = append(singleKeys, keys.Key)
		} else {
			wideRanges = append(wideRanges, keys)
		}
	}
	x.prefetchKeyLookups(singleKeys)
	x.prefetchRanges(wideRanges)
	firstRevision := x.findFirstReadable()
	for i, keys := range ranges {
		// A key whose tombstone is below firstRevision may be gone.
		revisions[i] = x.findLastChange(keys, firstRevision-1)
	}
	return revisions
}

// prefetchRanges loads the keys of ranges and their latest versions, up to the end of each first leaf. It scans the ranges in lockstep.
//
//go:noinline
func (x *index) prefetchRanges(ranges []keyrange.Range) (sum uint32) {
	var tails [PrefetchGroupKeys][]treeEntry
	startKeys, keyIDs := make([][]byte, 0, PrefetchGroupKeys), make([]uint32, 0, PrefetchGroupKeys)
	for _, keys := range ranges {
		startKeys = append(startKeys, keys.Key)
	}
	sum = x.prefetchSearches(startKeys, tails[:])
	for range maxProbedKeys {
		keyIDs = keyIDs[:0]
		for _, tail := range tails[:len(ranges)] {
			if len(tail) > 0 {
				keyIDs = append(keyIDs, tail[0].keyID)
			}
		}
		if len(keyIDs) <= 1 {
			break
		}
		sum += prefetchKeyRecords(&x.keys, keyIDs) + x.prefetchKeyBytes(keyIDs)
		for _, keyID := range keyIDs {
			sum += x.getLatest(keyID).prefetch()
		}
		for i, tail := range tails[:len(ranges)] {
			tails[i] = nil
			if len(tail) > 0 && bytes.Compare(x.getKey(tail[0].keyID), ranges[i].End) < 0 {
				tails[i] = tail[1:]
			}
		}
	}
	return sum
}

// beginIdleRead is beginSession(modeRead) for a reader that should use the time between the applier's holds of the lock.
// A reader that waits for the lock owns it before it is scheduled, and so delays each entry of an applier that has a backlog.
func (s *Store) beginIdleRead() (session, error) {
	for range maxIdleReadHolds {
		if s.mutex.TryRLock() {
			x := session{Store: s, mode: modeRead, isLocked: true}
			err := x.captureBase()
			return x, err
		}
		s.mutex.runShortRead(func() {})
	}
	return s.beginSession(modeRead)
}

// findFirstReadable returns the lowest revision from which the store has all changes, compacted or not, if it has those
// from its compact revision. The result holds until the session releases its lock, which trimming needs.
func (x *session) findFirstReadable() int64 {
	compactRevision := max(x.baseCompactRevision, 1)
	keptRevision := max(x.retention.getDiscarded(), x.retention.bumpedRevision.Load(), 1)
	if keptRevision < compactRevision && x.transfer.hasChangesFrom(keptRevision) {
		return keptRevision
	}
	return compactRevision
}

// findLastChange returns the revision of the last change in keys, but at least minRevision, or UnknownRevision.
func (x *index) findLastChange(keys keyrange.Range, minRevision int64) int64 {
	revision, keyCount := minRevision, 0
	addKey := func(keyID uint32) {
		latest := x.getLatest(keyID)
		latest.verifyChecksum()
		revision = max(revision, latest.modRevision)
	}
	if keys.IsSingleKey() {
		if keyID := x.findKey(keys.Key); keyID != 0 {
			addKey(keyID)
		}
		return revision
	}
	x.tree.ascendBelow(&x.tree.root, keys.Key, minRevision, func(keyID uint32) bool {
		if !keys.IsUnbounded() && bytes.Compare(x.getVerifiedKey(keyID), keys.End) >= 0 {
			return false
		}
		addKey(keyID)
		keyCount++
		return keyCount <= maxProbedKeys
	})
	if keyCount > maxProbedKeys {
		return UnknownRevision
	}
	return revision
}
