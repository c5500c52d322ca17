package mvcc

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
)

// bulkIndex adds the versions of a Builder to an empty store. An insertion into the tree or a hash index costs
// several dependent cache misses, so it fills the tree and the timeline at the end, on several goroutines.
// It looks up no key while the keys ascend. It frees nothing, so IDs count from 1.
type bulkIndex struct {
	*Store
	// areKeysAscending means that no key was below an earlier one. keyIndex is deferred until then.
	areKeysAscending bool
}

func newBulkIndex(s *Store) bulkIndex {
	s.keyIndex.isDeferred, s.timeline.isDeferred, s.tree.isDeferred = true, true, true
	return bulkIndex{Store: s, areKeysAscending: true}
}

func (b *bulkIndex) addVersions(versions []builtVersion) error {
	keys := make([][]byte, 0, PrefetchGroupTxns)
	for group := range slices.Chunk(versions, PrefetchGroupTxns) {
		if !b.areKeysAscending {
			keys = keys[:0]
			for i := range group {
				keys = append(keys, group[i].key)
			}
			b.prefetchKeyLookups(keys)
		}
		for i := range group {
			if err := b.addBuiltVersion(&group[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *bulkIndex) addBuiltVersion(version *builtVersion) error {
	keyID, change := b.findAddedKey(version.key), version.record.getChangeID()
	if keyID != 0 && b.getLatest(keyID).getChangeID().compare(change) > 0 {
		return fmt.Errorf("mvcc: key %q has revision %d after revision %d", version.key, change.revision, b.getLatest(keyID).modRevision)
	}
	added := b.pushVersion(keyID, version.key, &version.record)
	if b.config.Values == nil {
		b.setResidentValue(added, version.value)
	}
	return nil
}

// findAddedKey is findKey, and makes room for one more key without the split of a bucket.
func (b *bulkIndex) findAddedKey(key []byte) uint32 {
	lastID := b.keyIndex.count
	if lastID == 0 {
		return 0
	}
	if b.areKeysAscending {
		switch order := bytes.Compare(key, b.getKey(lastID)); {
		case order > 0:
			return 0
		case order == 0:
			return lastID
		}
		b.areKeysAscending = false
	}
	if b.keyIndex.count >= b.keyIndex.buckets.length {
		b.keyIndex.relink(&b.memory, 2*b.keyIndex.count)
	}
	return b.findKey(key)
}

// finish completes the index, and fails if two versions have the same revision and sequence.
func (b *bulkIndex) finish() error {
	if b.areKeysAscending {
		b.keyIndex.linkDeferred(&b.memory)
	}
	b.timeline.linkDeferred(&b.memory)
	b.fillTree()
	if repeated := b.findRepeatedChange(); repeated != nil {
		return fmt.Errorf("mvcc: key %q repeats revision %d, sequence %d", b.getKey(repeated.keyID), repeated.modRevision, repeated.sequence)
	}
	return nil
}

func (b *bulkIndex) fillTree() {
	keyIDs := make([]uint32, b.keyIndex.count)
	for i := range keyIDs {
		keyIDs[i] = uint32(i) + 1
	}
	if !b.areKeysAscending {
		b.sortKeyIDs(keyIDs)
	}
	b.tree.isDeferred = false
	latest := make([]*versionRecord, 0, chainGroupKeys)
	for group := range slices.Chunk(keyIDs, chainGroupKeys) {
		prefetchKeyRecords(&b.keys, group)
		latest = latest[:0]
		for _, keyID := range group {
			latest = append(latest, b.getLatest(keyID))
		}
		prefetchVersions(latest)
		for i, keyID := range group {
			if latest[i].isTombstone() {
				b.tree.insert(keyID, 0, true)
				b.tree.recordTombstone(keyID, latest[i].modRevision)
			} else {
				b.tree.insert(keyID, 1, true)
			}
		}
	}
}

// findRepeatedChange returns a version that precedes one with the same change ID in its bucket, or nil.
func (b *bulkIndex) findRepeatedChange() *versionRecord {
	var repeated atomic.Pointer[versionRecord]
	visitIDsInParallel(b.timeline.count, func(firstID, endID uint32) {
		for id := firstID; id < endID && repeated.Load() == nil; id++ {
			version := b.versions.get(id)
			for other := version; other.timelineNext != 0; {
				other = b.versions.get(other.timelineNext.getID())
				if other.getChangeID() == version.getChangeID() {
					repeated.Store(version)
					return
				}
			}
		}
	})
	return repeated.Load()
}
