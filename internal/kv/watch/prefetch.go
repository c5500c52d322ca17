package watch

import "steadykv.example/steadykv/internal/kv/mvcc"

// A lookup is a chain of cache misses: tree nodes or a map slot, a bucket, and a watcher. As in package mvcc, a
// prefetch follows the chains of a group of keys one level at a time, so that the misses of a level overlap.
// It follows one path for each key, and returns a sum of its loads so that the compiler keeps them.

const (
	// maxPrefetchedBuckets covers a key, two prefixes and a range for each key of a group.
	maxPrefetchedBuckets = 4 * mvcc.PrefetchGroupKeys
	// prefetchGroupSlots is the number of slots for one prefetchSlots.
	prefetchGroupSlots = 64
	// abbreviationsPerCacheLine is the number of abbreviations values in 64 bytes.
	abbreviationsPerCacheLine = 4
)

// prefetchWatchers implements mvcc.ChangeQuery.Prefetch for the live index. The caller holds mutex.
func (h *Hub) prefetchWatchers(keys [][]byte) {
	if len(keys) == 1 {
		return
	}
	var storage [maxPrefetchedBuckets]bucketID
	ids, _ := h.live.ranges.prefetchLeaves(storage[:0], keys)
	for _, key := range keys {
		ids = h.live.keys.appendFirst(ids, key)
	}
	for _, prefix := range h.live.prefixes.lengths {
		for _, key := range keys {
			ids = h.live.prefixes.byPrefix.appendFirst(ids, key[:min(prefix.length, len(key))])
		}
	}
	h.prefetchBuckets(ids)
}

// prefetchInsertions loads the parts of the live index at which watchers will be inserted. The caller holds mutex.
func (h *Hub) prefetchInsertions(watchers []probedWatcher) {
	keys := make([][]byte, 0, mvcc.PrefetchGroupKeys)
	for i := range watchers {
		keys = append(keys, watchers[i].keys.Key)
	}
	h.prefetchWatchers(keys)
}

// appendFirst appends the first bucket with the hash of key, if there is one and ids has room.
func (m bucketMap) appendFirst(ids []bucketID, key []byte) []bucketID {
	if len(m) == 0 || len(ids) == cap(ids) {
		return ids
	}
	if id := m[hashKey(key)]; id != 0 {
		return append(ids, id)
	}
	return ids
}

//go:noinline
func (h *Hub) prefetchBuckets(ids []bucketID) (sum int64) {
	for _, id := range ids {
		sum += int64(h.buckets.get(id).head)
	}
	for _, id := range ids {
		b := h.buckets.get(id)
		bounds, w := h.buckets.getBounds(b), h.getWatcher(b.head)
		sum += int64(bounds[0]) + int64(bounds[len(bounds)-1]) + w.nextRevision + int64(w.next)
	}
	return sum
}

// prefetchLeaves appends for each key the bucket of the last range that starts at or below it, unless that ends earlier.
//
//go:noinline
func (t *rangeTree) prefetchLeaves(ids []bucketID, keys [][]byte) (_ []bucketID, sum uint64) {
	var nodes [mvcc.PrefetchGroupKeys]*rangeNode
	var entries [mvcc.PrefetchGroupKeys]*rangeEntry
	for i := range keys {
		nodes[i] = t.root
	}
	for hasNodes := t.root != nil; hasNodes; {
		hasNodes = false
		for _, n := range nodes[:len(keys)] {
			sum += n.prefetchAbbreviations()
		}
		for i, n := range nodes[:len(keys)] {
			entries[i] = n.findCandidate(keys[i])
		}
		for i, entry := range entries[:len(keys)] {
			nodes[i] = nil
			switch {
			case entry == nil:
			case entry.child != nil:
				nodes[i], hasNodes = entry.child, true
			default:
				ids = append(ids, entry.first)
			}
		}
	}
	return ids, sum
}

// prefetchAbbreviations loads the cache lines of n that every lookup reads. n may be nil.
func (n *rangeNode) prefetchAbbreviations() (sum uint64) {
	if n == nil {
		return 0
	}
	// The loop has a fixed length, so that no load depends on that of entryCount.
	for i := 0; i < maxNodeEntries*3/4; i += abbreviationsPerCacheLine {
		sum += n.abbreviations[i].key
	}
	return sum + uint64(n.entryCount) + uint64(n.prefix[len(n.prefix)/2])
}

// prefetchBounds loads the first range of each entry of n, which in a leaf is also the farthest.
//
//go:noinline
func (n *rangeNode) prefetchBounds() (sum uint32) {
	for i := range n.entries[:n.entryCount] {
		sum += n.buckets.get(n.entries[i].first).keyLength
	}
	for i := range n.entries[:n.entryCount] {
		bounds := n.buckets.getBounds(n.buckets.get(n.entries[i].first))
		sum += uint32(bounds[0]) + uint32(bounds[len(bounds)-1])
	}
	return sum
}

// findCandidate returns the last entry that starts at or below key, if that may contain it. n may be nil.
func (n *rangeNode) findCandidate(key []byte) *rangeEntry {
	if n == nil {
		return nil
	}
	abbreviation, count := n.abbreviateKey(key), 0
	for count < n.entryCount && n.abbreviations[count].key <= abbreviation {
		count++
	}
	if count == 0 || n.abbreviations[count-1].end < abbreviation {
		return nil
	}
	return &n.entries[count-1]
}

// prefetchRanges loads the ranges of watchers. The caller holds the mutex of their stream.
//
//go:noinline
func (h *Hub) prefetchRanges(watchers []*watcher) (sum uint32) {
	for _, w := range watchers {
		sum += h.buckets.get(w.bucket).keyLength
	}
	for _, w := range watchers {
		if bounds := h.buckets.getBounds(h.buckets.get(w.bucket)); len(bounds) > 0 {
			sum += uint32(bounds[0]) + uint32(bounds[len(bounds)-1])
		}
	}
	return sum
}

// prefetchSlots loads the first two watchers of each of slots, which are from a watcherSet.
//
//go:noinline
func (h *Hub) prefetchSlots(slots []watcherID) (sum int64) {
	for _, row := range slots {
		if row != 0 {
			sum += h.getWatcher(row).idleRevision + int64(h.getWatcher(row).nextInSlot)
		}
	}
	for _, row := range slots {
		if row != 0 && h.getWatcher(row).nextInSlot != 0 {
			next := h.getWatcher(h.getWatcher(row).nextInSlot)
			sum += next.idleRevision + int64(next.nextInSlot)
		}
	}
	return sum
}
