package mvcc

import (
	"bytes"
	"slices"
)

// moveLease moves a key between the lists of two leases; 0 is no lease. A key
// that stays attached keeps its position, which collectLeaseKeys relies on.
func (x *index) moveLease(keyID uint32, from, to int64) {
	if from == to {
		return
	}
	key := x.keys.get(keyID)
	if from != 0 {
		if key.leaseNext != 0 {
			x.keys.get(key.leaseNext).leasePrevious = key.leasePrevious
		}
		switch {
		case key.leasePrevious != 0:
			x.keys.get(key.leasePrevious).leaseNext = key.leaseNext
		case key.leaseNext != 0:
			x.leaseHeads[from] = key.leaseNext
		default:
			delete(x.leaseHeads, from)
		}
	}
	if to != 0 {
		if x.leaseHeads == nil {
			x.leaseHeads = make(map[int64]uint32)
		}
		key.leasePrevious, key.leaseNext = 0, x.leaseHeads[to]
		if key.leaseNext != 0 {
			x.keys.get(key.leaseNext).leasePrevious = keyID
		}
		x.leaseHeads[to] = keyID
	}
}

// leaseKey is a copy of a key that is attached to a lease.
type leaseKey struct {
	key   []byte
	keyID uint32
}

// collectLeaseKeys returns the keys of leaseID in no particular order. If the
// applier runs meanwhile, it has at least the keys that stay attached, possibly
// more than once.
func (x *session) collectLeaseKeys(leaseID int64) (keys []leaseKey) {
	for keyID := x.leaseHeads[leaseID]; keyID != 0; {
		keys = append(keys, leaseKey{x.buffer.clone(x.getKey(keyID)), keyID})
		if x.yieldIfDue() != nil {
			return nil
		}
		if x.getLatest(keyID).lease == leaseID {
			keyID = x.keys.get(keyID).leaseNext
		} else {
			keys, keyID = keys[:0], x.leaseHeads[leaseID]
		}
	}
	return keys
}

func sortLeaseKeys(keys []leaseKey) {
	slices.SortFunc(keys, func(a, b leaseKey) int { return bytes.Compare(a.key, b.key) })
}

// DeleteLeaseKeys deletes the keys of leaseID in one revision, in key order,
// and returns their count.
func (s *Store) DeleteLeaseKeys(leaseID int64) int {
	x, err := s.beginSession(modeApply)
	defer x.end()
	if err != nil {
		return 0
	}
	keys := x.collectLeaseKeys(leaseID)
	if len(keys) == 0 || len(keys) > 1 && x.runUnlocked(func() { sortLeaseKeys(keys) }) != nil {
		return 0
	}
	keyIDs := make([]uint32, len(keys))
	for i := range keys {
		keyIDs[i] = keys[i].keyID
	}
	if x.deleteKeys(keyIDs) != nil {
		return 0
	}
	s.publish(x.baseRevision + 1)
	return len(keys)
}

// GetLeaseKeys returns the keys attached to leaseID, in key order.
func (s *Store) GetLeaseKeys(leaseID int64) (keys [][]byte) {
	x, _ := s.beginSession(modeInspect) // a closed store has no keys
	attached := x.collectLeaseKeys(leaseID)
	x.end()
	sortLeaseKeys(attached)
	for _, entry := range attached {
		keys = append(keys, entry.key)
	}
	return slices.CompactFunc(keys, bytes.Equal)
}
