package mvcc

import (
	"bytes"
	"hash/maphash"

	"steadykv.example/steadykv/internal/base/wire"
)

// The index is far larger than the CPU's cache, and one operation follows several links, each a cache
// miss that depends on the last. A prefetch follows the links of a group of operations one level at a time,
// so the misses of a level overlap. It changes nothing. Go has no prefetch instruction: these functions load
// the memory and return a sum of it, and are not inlined, so that the compiler keeps the loads.

const (
	// PrefetchGroupTxns is the largest number of transactions for one PrefetchTxns.
	PrefetchGroupTxns = 32
	// maxPrefetchedBucketKeys covers nearly all lookups, because a bucket has one key on average.
	maxPrefetchedBucketKeys = 4
	// The processor itself prefetches what follows maxPrefetchedValueBytes of a value.
	maxPrefetchedValueBytes = 512
	// trimGroupVersions is the number of records that one prefetchTrim covers, and maxTrimLevels the depth of their chains.
	trimGroupVersions = 64
	maxTrimLevels     = 4
)

//go:noinline
func prefetchVersions(versions []*versionRecord) (sum uint32) {
	for _, version := range versions {
		sum += version.prefetch()
	}
	return sum
}

// prefetchValueHeader loads the start of the value of version, if that is resident. Its caller must not be inlined.
func (x *index) prefetchValueHeader(version *versionRecord) uint32 {
	if !version.isResident() {
		return 0
	}
	return uint32(x.values.getBytes(version.getResidentBlock(), 1)[0])
}

// readFirstKey returns the key of the first compare of encoded or, without one, of its first operation.
// For a malformed or nested transaction the result is arbitrary.
func readFirstKey(encoded []byte) []byte {
	reader := readTxnVersion(wire.NewReader(encoded))
	if compareCount := reader.Count(); compareCount == 0 {
		_, _ = reader.Count(), reader.Byte() // the number of operations, and the kind of the first
	}
	return reader.Bytes()
}

// PrefetchTxns loads what a put of the first key of each of at most PrefetchGroupTxns encoded transactions
// accesses. Like ApplyTxn with KeepsLock, it may return with the store locked.
func (s *Store) PrefetchTxns(transactions [][]byte) {
	if len(transactions) <= 1 {
		return
	}
	keys := make([][]byte, 0, PrefetchGroupTxns)
	for _, encoded := range transactions {
		keys = append(keys, readFirstKey(encoded))
	}
	x, err := s.beginSession(modeApply)
	defer x.end()
	if err != nil || x.keyIndex.count == 0 {
		return
	}
	x.prefetchPuts(keys, s.changeRing.Load().isRecording())
	x.prefetchNewVersions(len(keys))
	if x.work < maxKeptLockWork {
		s.keptLockWork, x.isLocked = x.work+1, false
	}
}

// prefetchPuts loads the records and the latest versions of keys, and the tree's paths to the absent ones. It overwrites keys.
// If copiesPrevious, it also loads the start of the latest values.
//
//go:noinline
func (x *index) prefetchPuts(keys [][]byte, copiesPrevious bool) (sum uint32) {
	keyIDs, _ := x.prefetchKeyLookups(keys)
	absentKeys := keys[:0]
	for i, key := range keys {
		if keyIDs[i] == 0 {
			absentKeys = append(absentKeys, key)
		} else if copiesPrevious {
			stored := x.getResidentValue(x.getLatest(keyIDs[i]))
			for offset := 0; offset < min(len(stored), maxPrefetchedValueBytes); offset += cacheLineBytes {
				sum += uint32(stored[offset])
			}
		}
	}
	if len(absentKeys) > 1 {
		sum += x.prefetchSplitKeys(len(absentKeys)) + x.prefetchSearches(absentKeys, nil)
	}
	return sum
}

// prefetchKeyLookups loads the records, the bytes and the latest versions of keys. It returns the probable ID of each, or 0.
//
//go:noinline
func (x *index) prefetchKeyLookups(keys [][]byte) (idBuffer [PrefetchGroupTxns]uint32, sum uint32) {
	var hashes [PrefetchGroupTxns]uint32
	keyIDs := idBuffer[:len(keys)]
	for i, key := range keys {
		hashes[i] = uint32(maphash.Bytes(x.keySeed, key))
	}
	buckets := make([]*recordLink, 0, PrefetchGroupTxns)
	for i := range keys {
		buckets = append(buckets, x.keyIndex.getBucket(hashes[i]))
	}
	sum += prefetchBuckets(buckets)
	for i, bucket := range buckets {
		keyIDs[i] = bucket.getID()
	}
	for range maxPrefetchedBucketKeys {
		sum += prefetchKeyRecords(&x.keys, keyIDs)
		for i, keyID := range keyIDs {
			if record := x.keys.get(keyID); record.hash != hashes[i] {
				keyIDs[i] = record.hashNext.getID()
			}
		}
	}
	presentIDs := make([]uint32, 0, PrefetchGroupTxns)
	for _, keyID := range keyIDs {
		if keyID != 0 {
			presentIDs = append(presentIDs, keyID)
		}
	}
	for _, keyID := range presentIDs {
		sum += x.getLatest(keyID).prefetch()
	}
	return idBuffer, sum + x.prefetchKeyBytes(presentIDs)
}

//go:noinline
func prefetchKeyRecords(keys *table[keyRecord], keyIDs []uint32) (sum uint32) {
	for _, keyID := range keyIDs {
		sum += keys.get(keyID).length
	}
	return sum
}

//go:noinline
func (x *index) prefetchKeyBytes(keyIDs []uint32) (sum uint32) {
	for _, keyID := range keyIDs {
		key := x.getKey(keyID)
		sum += uint32(key[0]) + uint32(key[len(key)-1])
	}
	return sum
}

// treeSearch is a binary search for key among the entries of node from low to before high.
type treeSearch struct {
	key       []byte
	node      *treeNode
	low, high int
	// keyIndex is the position of key among the arguments of prefetchSearches.
	keyIndex int
}

func (s *treeSearch) getMiddle() int { return (s.low + s.high) / 2 }

// prefetchSearches loads the keys that keyTree.search compares on the way to each of keys. It runs the searches in lockstep.
// Unless leafTails is nil, it sets each element to the entries of that key's leaf from the key on.
//
//go:noinline
func (x *index) prefetchSearches(keys [][]byte, leafTails [][]treeEntry) (sum uint32) {
	searches, keyIDs := make([]treeSearch, 0, PrefetchGroupTxns), make([]uint32, 0, PrefetchGroupTxns)
	for i, key := range keys {
		searches = append(searches, treeSearch{key, &x.tree.root, 0, len(x.tree.root.entries), i})
	}
	for len(searches) > 0 {
		keyIDs = keyIDs[:0]
		for i := range searches {
			keyIDs = append(keyIDs, searches[i].node.entries[searches[i].getMiddle()].keyID)
		}
		sum += prefetchKeyRecords(&x.keys, keyIDs) + x.prefetchKeyBytes(keyIDs)
		unfinished := searches[:0]
		for i, search := range searches {
			if bytes.Compare(x.getKey(keyIDs[i]), search.key) < 0 {
				search.low = search.getMiddle() + 1
			} else {
				search.high = search.getMiddle()
			}
			if search.low < search.high || search.node.children != nil {
				unfinished = append(unfinished, search)
			} else if leafTails != nil {
				leafTails[search.keyIndex] = search.node.entries[search.low:]
			}
		}
		searches = unfinished
		for i := range searches {
			if search := &searches[i]; search.low == search.high {
				search.node = search.node.children[max(search.low-1, 0)]
				search.low, search.high = 0, len(search.node.entries)
				sum += search.node.prefetchEntries()
			}
		}
	}
	return sum
}

// prefetchSplitKeys loads the keys that the next count inserts into keyIndex move between buckets.
//
//go:noinline
func (x *index) prefetchSplitKeys(count int) (sum uint32) {
	keyIDs := make([]uint32, 0, PrefetchGroupTxns)
	for i := range uint32(count) {
		if keyID := x.keyIndex.getFirstToSplit(i); keyID != 0 {
			keyIDs = append(keyIDs, keyID)
		}
	}
	for level := 0; level < maxPrefetchedBucketKeys && len(keyIDs) > 0; level++ {
		sum += prefetchKeyRecords(&x.keys, keyIDs) + x.prefetchKeyBytes(keyIDs)
		nextIDs := keyIDs[:0]
		for _, keyID := range keyIDs {
			if nextID := x.keys.get(keyID).hashNext.getID(); nextID != 0 {
				nextIDs = append(nextIDs, nextID)
			}
		}
		keyIDs = nextIDs
	}
	return sum
}

// prefetchEntries loads each cache line of n.entries. Its caller must not be inlined.
func (n *treeNode) prefetchEntries() (sum uint32) {
	for index := 0; index < len(n.entries); index += entriesPerCacheLine {
		sum += n.entries[index].keyID
	}
	return sum
}

// prefetchNewVersions loads what the next count versions access whichever keys they have: their
// free records, the timeline's buckets that they split, and the superseded values that they evict.
//
//go:noinline
func (x *index) prefetchNewVersions(count int) (sum uint32) {
	for _, id := range x.versions.freeIDs.peek(count) {
		sum += x.versions.get(id).prefetch()
	}
	splitIDs := make([]uint32, 0, deleteGroupKeys)
	for i := range uint32(count) {
		splitIDs = append(splitIDs, x.timeline.getFirstToSplit(i))
	}
	evicted := make([]recentValue, 0, deleteGroupKeys)
	for index := range min(count, x.recentValues.Len()) {
		evicted = append(evicted, x.recentValues.Get(index))
	}
	for _, value := range evicted {
		sum += x.versions.get(value.versionID).prefetch()
	}
	for _, id := range splitIDs {
		sum += x.versions.get(id).prefetch()
	}
	for _, value := range evicted {
		version := x.versions.get(value.versionID)
		sum += x.keys.get(version.keyID).length + x.prefetchValueHeader(version)
	}
	for _, id := range splitIDs {
		sum += x.versions.get(x.versions.get(id).timelineNext.getID()).prefetch()
	}
	return sum
}

// prefetchTrim loads what TrimStep frees at floor below the versions from firstID to before endID, at most trimGroupVersions.
//
//go:noinline
func (x *index) prefetchTrim(firstID, endID uint32, floor int64) (sum uint32) {
	freed, buckets := make([]*versionRecord, 0, trimGroupVersions), make([]*recordLink, 0, trimGroupVersions)
	for id := firstID; id < endID; id++ {
		if version := x.versions.get(id); version.previousID != 0 && version.modRevision < floor {
			freed = append(freed, x.getPrevious(version))
		}
	}
	for level := 0; level < maxTrimLevels && len(freed) > 0; level++ {
		sum += prefetchVersions(freed)
		buckets = buckets[:0]
		for _, version := range freed {
			buckets = append(buckets, x.timeline.getBucket(version.getChangeID().getHash()))
		}
		sum += prefetchBuckets(buckets)
		for _, version := range freed {
			sum += x.keys.get(version.keyID).length + x.prefetchValueHeader(version)
		}
		for _, bucket := range buckets {
			sum += x.versions.get(bucket.getID()).prefetch()
		}
		older := freed[:0]
		for _, version := range freed {
			if version.previousID != 0 {
				older = append(older, x.getPrevious(version))
			}
		}
		freed = older
	}
	return sum
}

// prefetchRevisions loads the first change of each of at most PrefetchGroupKeys revisions, and its key.
//
//go:noinline
func (x *index) prefetchRevisions(firstRevision, lastRevision int64) (sum uint32) {
	versions, keyIDs := make([]*versionRecord, 0, PrefetchGroupKeys), make([]uint32, 0, PrefetchGroupKeys)
	for revision := firstRevision; revision <= lastRevision; revision++ {
		if id := x.timeline.getFirst(changeID{revision: revision}.getHash()); id != 0 {
			versions = append(versions, x.versions.get(id))
		}
	}
	sum += prefetchVersions(versions)
	for _, version := range versions {
		keyIDs = append(keyIDs, version.keyID)
	}
	return sum + prefetchKeyRecords(&x.keys, keyIDs) + x.prefetchKeyBytes(keyIDs)
}
