package mvcc

import (
	"bytes"
	"hash/maphash"
)

// isAboveAllKeys reports whether key is greater than every key in the tree.
func (x *index) isAboveAllKeys(key []byte) bool {
	node := &x.tree.root
	for node.children != nil {
		node = node.getChild(len(node.children) - 1)
	}
	node.verifyChecksum()
	return len(node.entries) == 0 || bytes.Compare(key, x.getVerifiedKey(node.entries[len(node.entries)-1].keyID)) > 0
}

// prefetchImport loads what importLatest accesses for at most PrefetchGroupTxns entries. areNew means that all follow the last key.
func (x *index) prefetchImport(entries []chunkEntry, areNew bool) {
	if x.keyIndex.count == 0 {
		return
	}
	keys := make([][]byte, 0, PrefetchGroupTxns)
	for i := range entries {
		if entries[i].hasVersion() {
			keys = append(keys, entries[i].key)
		}
	}
	if areNew {
		x.prefetchNewKeys(keys)
	} else {
		x.prefetchPuts(keys, false)
	}
	x.prefetchNewVersions(len(keys))
	x.prefetchTimelineInserts(entries)
}

// prefetchNewKeys loads what the insertion of keys into keyIndex accesses.
func (x *index) prefetchNewKeys(keys [][]byte) {
	buckets := make([]*recordLink, 0, PrefetchGroupTxns)
	for _, key := range keys {
		buckets = append(buckets, x.keyIndex.getBucket(uint32(maphash.Bytes(x.keySeed, key))))
	}
	prefetchBuckets(buckets)
	x.prefetchSplitKeys(len(keys))
}

// prefetchBackfill loads what backfillEntry accesses for at most PrefetchGroupTxns entries.
func (x *index) prefetchBackfill(entries []chunkEntry) {
	if x.timeline.count == 0 {
		return
	}
	changes := make([]changeID, 0, PrefetchGroupTxns)
	for i := range entries {
		changes = append(changes, entries[i].newer)
	}
	x.prefetchContents(changes, true, false)
	x.prefetchTimelineInserts(entries)
	x.prefetchNewVersions(len(entries))
}

// prefetchTimelineInserts loads the timeline's buckets of the versions of at most PrefetchGroupTxns entries.
func (x *index) prefetchTimelineInserts(entries []chunkEntry) {
	buckets := make([]*recordLink, 0, PrefetchGroupTxns)
	for i := range entries {
		buckets = append(buckets, x.timeline.getBucket(entries[i].record.getChangeID().getHash()))
	}
	prefetchBuckets(buckets)
}

// ReserveKeys adds buckets for an import of keyCount keys, at most maxReservedBuckets in one call. A bucket
// that is added early has no keys to move, which would take a third of the import's time.
func (r *Receiver) ReserveKeys(keyCount int64) error {
	const maxReservedBuckets = 1 << 18
	x, err := r.store.beginSession(modeMaintain)
	defer x.end()
	for _, hashes := range [...]*hashIndex{&x.keyIndex, &x.timeline} {
		for i := 0; err == nil && i < maxReservedBuckets && int64(hashes.buckets.length) < min(keyCount, maxRecordID); i++ {
			hashes.splitBucket(&x.memory)
			err = x.yieldIfDue()
		}
	}
	return err
}
