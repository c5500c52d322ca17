package mvcc

import (
	"sync/atomic"

	"steadykv.example/steadykv/internal/base/keyrange"
)

// PrefixCounter sums KeySize.StoredBytes over the live keys with a prefix. It always covers
// exactly the keys that FillCounter has passed, so that scan can yield to writes.
type PrefixCounter struct {
	prefix    keyrange.Prefix
	byteCount atomic.Int64
	// lastKey is the last key that FillCounter has passed. FillCounter writes it and isComplete
	// under the read lock, and the other accesses hold the write lock.
	lastKey    []byte
	isComplete bool
}

// NewPrefixCounter returns a counter for SetPrefixCounters and then one call of FillCounter.
func NewPrefixCounter(prefix keyrange.Prefix) *PrefixCounter { return &PrefixCounter{prefix: prefix} }

// GetBytes returns a lower bound until FillCounter has returned. It does not lock.
func (c *PrefixCounter) GetBytes() int64 { return c.byteCount.Load() }

// SetPrefixCounters replaces the counters that each change of a key updates.
func (s *Store) SetPrefixCounters(counters map[keyrange.Prefix]*PrefixCounter) {
	byPrefix := keyrange.NewPrefixMap(counters)
	x, _ := s.beginSession(modeMaintain) // a closed store has no changes
	defer x.end()
	s.prefixCounters = byPrefix
}

// FillCounter adds the existing keys to counter. It fails only if the store is closed.
func (s *Store) FillCounter(counter *PrefixCounter) error {
	x, err := s.beginSession(modeInspect)
	defer x.end()
	if err != nil {
		return err
	}
	err = x.scanKeys(makePrefixRange([]byte(counter.prefix)), latestRevision, func(keyID uint32, key []byte) bool {
		if latest := x.getLatest(keyID); !latest.isTombstone() {
			counter.byteCount.Add(x.getVersionBytes(latest))
		}
		counter.lastKey = append(counter.lastKey[:0], key...)
		return true
	})
	counter.isComplete = err == nil
	return err
}

// countPrefixBytes is the part of countLive for the prefix counters.
func (x *index) countPrefixBytes(version *versionRecord, sign int64) {
	key := x.getKey(version.keyID)
	for counter := range x.prefixCounters.IterateMatches(key) {
		if counter.isComplete || string(key) <= string(counter.lastKey) {
			counter.byteCount.Add(sign * x.getVersionBytes(version))
		}
	}
}
