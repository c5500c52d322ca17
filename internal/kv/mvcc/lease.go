package mvcc

import (
	"bytes"
	"slices"
	"sync"

	"steadykv.example/steadykv/internal/base/keyrange"
)

// leaseList has the live keys of one lease, at least one, in no particular order.
type leaseList struct {
	keyIDs []uint32
	// prefixLength is the length of a prefix, not always the longest, that all the keys share.
	prefixLength int
	// keyIDSum is the checksum of keyIDs.
	keyIDSum uint64
}

// leaseIndex finds the keys of a lease. The maps change under both mutex and
// Store.mutex, and are read under either. The elements of keyIDs need Store.mutex.
type leaseIndex struct {
	mutex sync.Mutex
	lists map[int64]leaseList
	// checksums is a second map, so that a corrupted lease ID does not read as a lease without keys.
	checksums map[int64]uint64
	// coverageCaches changes under the write lock, or under both mutex and the read lock.
	coverageCaches map[int64]*coverageCache
}

func (l *leaseIndex) setList(leaseID int64, list leaseList) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(list.keyIDs) == 0 {
		delete(l.lists, leaseID)
		delete(l.checksums, leaseID)
		delete(l.coverageCaches, leaseID)
	} else {
		l.lists[leaseID], l.checksums[leaseID] = list, list.computeChecksum()
	}
}

func (l *leaseIndex) reset() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lists, l.checksums, l.coverageCaches = map[int64]leaseList{}, map[int64]uint64{}, map[int64]*coverageCache{}
}

// moveLease moves a key between the lists of two leases; 0 is no lease.
func (x *index) moveLease(keyID uint32, from, to int64) {
	if from != to && from != 0 {
		x.detachKey(keyID, from)
	}
	if from != to && to != 0 {
		x.attachKey(keyID, to)
	}
}

func (x *index) attachKey(keyID uint32, leaseID int64) {
	list, key := x.leases.getList(leaseID), x.getKey(keyID)
	if len(list.keyIDs) == 0 {
		list.prefixLength = len(key)
	} else {
		x.verifyComparedKey(list.keyIDs[0], len(key))
		list.prefixLength = countSharedBytes(x.getKey(list.keyIDs[0])[:list.prefixLength], key)
	}
	x.keys.get(keyID).leaseOffset, list.keyIDs = uint32(len(list.keyIDs)), append(list.keyIDs, keyID)
	list.keyIDSum += uint64(keyID)
	x.leases.recordChangedOffset(leaseID, uint32(len(list.keyIDs)-1), len(list.keyIDs))
	x.leases.setList(leaseID, list)
}

// detachKey moves other keys only to lower offsets, which findUncoveredKey relies on.
func (x *index) detachKey(keyID uint32, leaseID int64) {
	list, offset := x.leases.getList(leaseID), x.keys.get(keyID).leaseOffset
	requireIntactLeaseList(leaseID, int(offset) < len(list.keyIDs) && list.keyIDs[offset] == keyID)
	list.keyIDSum -= uint64(keyID)
	if lastID := pop(&list.keyIDs); lastID != keyID {
		list.keyIDs[offset], x.keys.get(lastID).leaseOffset = lastID, offset
		x.leases.recordChangedOffset(leaseID, offset, len(list.keyIDs))
	}
	if len(list.keyIDs) < cap(list.keyIDs)/4 {
		list.keyIDs = slices.Clone(list.keyIDs)
	}
	x.leases.setList(leaseID, list)
}

// CountLeaseKeys returns the number of keys attached to leaseID. It does not wait for the store's lock.
func (s *Store) CountLeaseKeys(leaseID int64) int {
	s.leaseIndex.mutex.Lock()
	defer s.leaseIndex.mutex.Unlock()
	return len(s.leaseIndex.lists[leaseID].keyIDs)
}

// GetLeaseKeys returns the keys attached to leaseID at the current revision, in key order.
func (s *Store) GetLeaseKeys(leaseID int64) (keys [][]byte) {
	keys = slices.Grow(keys, s.CountLeaseKeys(leaseID))
	x, _ := s.beginSession(modeInspect) // a closed store has no keys
	// The list changes while this session yields, and lacks the keys that an unpublished revision has detached.
	keyIDs := slices.Clone(x.leases.getKeyIDs(leaseID))
	if pendingCount := x.pendingChanges; pendingCount > 0 {
		_, _ = x.scanChanges(changeID{revision: x.baseRevision + 1}, func(version *versionRecord) bool {
			keyIDs = append(keyIDs, version.keyID)
			return version.sequence+1 < pendingCount
		})
	}
	for i := 0; i < len(keyIDs) && !x.isClosed && x.epoch == x.baseEpoch; i++ {
		if version := x.findLiveVersion(keyIDs[i], x.baseRevision); version != nil && version.lease == leaseID {
			keys = append(keys, x.buffer.clone(x.getVerifiedKey(keyIDs[i])))
		}
		_ = x.yieldIfDue()
	}
	x.end()
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

// makePrefixRange selects the keys that start with prefix.
func makePrefixRange(prefix []byte) keyrange.Range {
	for index, value := range slices.Backward(prefix) {
		if value < 0xff {
			return keyrange.Range{Key: prefix, End: append(prefix[:index:index], value+1)}
		}
	}
	if len(prefix) == 0 {
		prefix = []byte{0}
	}
	return makeOpenRange(prefix)
}
