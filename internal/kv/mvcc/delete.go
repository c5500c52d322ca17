package mvcc

import "slices"

// deleteGroupKeys is the number of keys whose cache misses a large delete overlaps.
const deleteGroupKeys = 64

func (t *transaction) executeDelete(step *operation, needsPrevious bool) (previousItems []item, count int64, err error) {
	var buffer [deleteGroupKeys]uint32
	keys := step.query.keys
	if !keys.IsSingleKey() {
		count = t.countLatest(keys)
	} else if buffer[0] = t.findKeyAgain(keys.Key); t.findLiveVersion(buffer[0], latestRevision) != nil {
		count = 1
	}
	if needsPrevious {
		previousItems = make([]item, 0, count)
	}
	err = t.yieldIfDue()
	for remainingCount := count; remainingCount > 0 && err == nil; remainingCount -= deleteGroupKeys {
		group := buffer[:min(remainingCount, deleteGroupKeys)]
		if !keys.IsSingleKey() {
			// Only the applier changes which keys are live, so the next ones are in the range.
			t.tree.listLive(keys.Key, group)
		}
		t.prefetchDeletes(group)
		t.prefetchLeaseLists(group)
		for i := 0; i < len(group) && err == nil; i++ {
			latest := t.getLatest(group[i])
			if needsPrevious {
				previousItems = append(previousItems, t.copyResponseItem(latest, true))
			}
			t.moveLease(group[i], latest.lease, 0)
			err = t.deleteKey(group[i])
		}
	}
	return previousItems, count, err
}

// DeleteLeaseKeys deletes the keys of leaseID in one revision, in key order,
// and returns their count.
func (s *Store) DeleteLeaseKeys(leaseID int64) int {
	x, keyIDs, err := s.beginRevocation(leaseID)
	defer x.end()
	if err != nil || len(keyIDs) == 0 {
		return 0
	}
	for group := range slices.Chunk(keyIDs, deleteGroupKeys) {
		x.prefetchDeletes(group)
		for _, keyID := range group {
			if x.deleteKey(keyID) != nil {
				return 0
			}
		}
	}
	x.leases.setList(leaseID, leaseList{})
	s.publish(x.baseRevision + 1)
	return len(keyIDs)
}

// beginRevocation is beginSession for the applier, and returns the keys of leaseID in
// key order. It compares no keys: it marks them in the tree, and then visits the marks.
func (s *Store) beginRevocation(leaseID int64) (x session, keyIDs []uint32, err error) {
	s.markMutex.Lock()
	defer s.markMutex.Unlock()
	x, err = s.beginSession(modeApply)
	unordered := x.leases.getKeyIDs(leaseID)
	if err != nil || len(unordered) <= 1 {
		return x, unordered, err
	}
	for i := 0; i < len(unordered) && err == nil; i++ {
		if i%deleteGroupKeys == 0 {
			x.tree.prefetchLeaves(unordered[i:min(i+deleteGroupKeys, len(unordered))])
		}
		x.tree.markKey(unordered[i])
		err = x.yieldIfDue()
	}
	keyIDs = make([]uint32, 0, len(unordered))
	x.tree.root.takeMarked(&keyIDs, func() {
		if err == nil {
			err = x.yieldIfDue()
		}
	})
	if err == nil {
		x.leases.verifyKeyIDs(leaseID, keyIDs) // A corrupted mark adds or hides keys.
	}
	return x, keyIDs, err
}

// deleteKey adds a tombstone to a live key, which the caller detaches from its lease. Only
// the applier can end a key's life, so the IDs of live keys stay valid while it yields.
func (x *session) deleteKey(keyID uint32) error {
	record := x.makeChange()
	version := x.supersedeLatest(keyID, &record)
	x.logExistence(version)
	x.stats.DeleteCount++
	x.recordChange(version, x.getVerifiedKey(keyID), nil)
	return x.yieldIfDue()
}

// prefetchDeletes loads what deleteKey accesses for keyIDs, as prefetchKeys does for a scan.
// Each loop's addresses come from an earlier loop.
//
//go:noinline
func (x *index) prefetchDeletes(keyIDs []uint32) (sum uint32) {
	if len(keyIDs) == 1 {
		return 0
	}
	sum += x.tree.prefetchLeaves(keyIDs)
	for _, keyID := range keyIDs {
		sum += x.getLatest(keyID).prefetch()
	}
	return sum + x.prefetchKeyBytes(keyIDs) + x.prefetchNewVersions(len(keyIDs))
}

// prefetchLeaseLists loads what detachKey accesses for keyIDs.
//
//go:noinline
func (x *index) prefetchLeaseLists(keyIDs []uint32) (sum uint32) {
	if len(keyIDs) == 1 {
		return 0
	}
	var slots, lastSlots [deleteGroupKeys]*uint32
	count := 0
	for _, keyID := range keyIDs {
		if leaseID := x.getLatest(keyID).lease; leaseID != 0 {
			attached := x.leases.lists[leaseID].keyIDs
			slots[count], lastSlots[count] = &attached[x.keys.get(keyID).leaseOffset], &attached[len(attached)-1]
			count++
		}
	}
	for i := range count {
		sum += *slots[i] + x.keys.get(*lastSlots[i]).leaseOffset
	}
	return sum
}

// prefetchChangedKeys loads the keys of the next deleteGroupKeys changes of one revision.
//
//go:noinline
func (x *index) prefetchChangedKeys(change changeID) (sum uint32) {
	keyIDs := make([]uint32, 0, deleteGroupKeys)
	for version := x.findChange(change); version != nil && len(keyIDs) < deleteGroupKeys; version = x.findChange(change) {
		keyIDs = append(keyIDs, version.keyID)
		change.sequence++
	}
	for _, keyID := range keyIDs {
		sum += x.keys.get(keyID).length
	}
	for _, keyID := range keyIDs {
		sum += uint32(x.getKey(keyID)[0])
	}
	return sum
}

// prefetch loads both cache lines of v, through fields that never change.
func (v *versionRecord) prefetch() uint32 { return uint32(v.modRevision) + uint32(v.checksum) }
