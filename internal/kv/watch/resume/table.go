package resume

import "hash/maphash"

const (
	// chunkLength bounds the entries that are visited under one hold of the mutex. A chunk fits in 32 KiB.
	chunkLength = 900
	// maxBucketCount keeps the chains short up to a few million records. It is fixed, so no growth pauses the callers.
	maxBucketCount = 1 << 20
	// A pass over the table yields its processor after chunksPerYield chunks, because the scheduler preempts only after 10 ms.
	chunksPerYield = 8
)

// entry is free if its interval is zero.
type entry struct {
	key Key
	// epoch is Records.epoch at this member's last change of the entry, or 0 if it was only imported.
	epoch    uint32
	interval Interval
}

func (e *entry) isFree() bool { return e.interval.From == 0 }

// slot is 1 plus the position of an entry in a table, or 0 for none.
type slot uint32

type chunk struct {
	entries [chunkLength]entry
	// nextSlots links the entries of a bucket, and the free ones.
	nextSlots [chunkLength]slot
	// maxEpoch is the highest epoch that one of entries has had.
	maxEpoch uint32
}

// table is a chained hash table in which keys that are added together get adjacent slots. An index in a Go map would double its size.
type table struct {
	seed     maphash.Seed
	buckets  []slot
	chunks   []*chunk
	freeSlot slot
	// count excludes the free entries, and slotCount includes them.
	count, slotCount int
}

func (t *table) getChunk(s slot) *chunk { return t.chunks[(s-1)/chunkLength] }
func (t *table) getEntry(s slot) *entry { return &t.getChunk(s).entries[(s-1)%chunkLength] }
func (t *table) getLink(s slot) *slot   { return &t.getChunk(s).nextSlots[(s-1)%chunkLength] }

func (t *table) getBucket(key Key) *slot {
	return &t.buckets[maphash.Bytes(t.seed, key[:])%uint64(len(t.buckets))]
}

// prefetchChains loads what findLink accesses for each of group, one level of the chains at a time, so that the
// cache misses overlap. It returns a sum of its loads and is not inlined, so that the compiler keeps them.
//
//go:noinline
func (t *table) prefetchChains(group []Record) (sum uint32) {
	if t.count == 0 || len(group) == 1 {
		return 0
	}
	type search struct {
		key  *Key
		link *slot
	}
	searches := make([]search, 0, GroupLength)
	for i := range group {
		searches = append(searches, search{&group[i].Key, t.getBucket(group[i].Key)})
	}
	for _, s := range searches {
		sum += uint32(*s.link)
	}
	for len(searches) > 0 {
		for _, s := range searches {
			if position := *s.link; position != 0 {
				sum += t.getEntry(position).epoch + uint32(*t.getLink(position))
			}
		}
		unfinished := searches[:0]
		for _, s := range searches {
			if position := *s.link; position != 0 && t.getEntry(position).key != *s.key {
				unfinished = append(unfinished, search{s.key, t.getLink(position)})
			}
		}
		searches = unfinished
	}
	return sum
}

// findLink returns the link to the entry of key, or the end of its chain.
func (t *table) findLink(key Key) *slot {
	link := t.getBucket(key)
	for *link != 0 && t.getEntry(*link).key != key {
		link = t.getLink(*link)
	}
	return link
}

func (t *table) findSlot(key Key) slot {
	if t.count == 0 {
		return 0
	}
	return *t.findLink(key)
}

// insertKey adds an entry for the new key, whose interval the caller must set. maxCount sizes an empty table.
func (t *table) insertKey(key Key, maxCount int) slot {
	if t.count == 0 {
		t.seed, t.buckets = maphash.MakeSeed(), make([]slot, min(maxCount, maxBucketCount))
	}
	added := t.freeSlot
	if added == 0 {
		if t.slotCount%chunkLength == 0 {
			t.chunks = append(t.chunks, new(chunk))
		}
		t.slotCount++
		added = slot(t.slotCount)
	}
	t.freeSlot, *t.getLink(added) = *t.getLink(added), 0
	*t.findLink(key) = added
	t.getEntry(added).key = key
	t.count++
	return added
}

// removeKey frees the entry of key, which must exist. An empty table releases its memory.
func (t *table) removeKey(key Key) {
	link := t.findLink(key)
	removed := *link
	*link = *t.getLink(removed)
	*t.getEntry(removed), *t.getLink(removed), t.freeSlot = entry{}, t.freeSlot, removed
	t.count--
	if t.count == 0 {
		*t = table{}
	}
}
