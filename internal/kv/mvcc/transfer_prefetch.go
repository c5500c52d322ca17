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
	x.prefetchChanges(len(entries), func(i int) changeID { return entries[i].record.getChangeID() })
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
	x.prefetchChanges(len(entries), func(i int) changeID { return entries[i].newer })
	x.prefetchChanges(len(entries), func(i int) changeID { return entries[i].record.getChangeID() })
	x.prefetchNewVersions(len(entries))
}

// prefetchChanges loads the timeline's buckets of at most PrefetchGroupTxns change IDs, and the first record of each.
func (x *index) prefetchChanges(count int, getChange func(index int) changeID) {
	buckets, records := make([]*recordLink, 0, PrefetchGroupTxns), make([]*versionRecord, 0, PrefetchGroupTxns)
	for i := range count {
		buckets = append(buckets, x.timeline.getBucket(getChange(i).getHash()))
	}
	prefetchBuckets(buckets)
	for _, bucket := range buckets {
		records = append(records, x.versions.get(bucket.getID()))
	}
	prefetchVersions(records)
}
