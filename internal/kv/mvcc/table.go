package mvcc

import (
	"math/bits"
	"sync/atomic"
	"unsafe"
)

const pageRecords = 256

// table is an array of records in arena pages. T must not contain pointers.
// Records never move, so a *T stays valid until its ID is freed.
type table[T any] struct {
	// pages has zeroPage in place of each page whose records are all free.
	pages    []*[pageRecords]T
	zeroPage *[pageRecords]T
	// blocks and usedCounts have the memory and the number of allocated records of each page.
	blocks     []block
	usedCounts []uint16
	length     uint32
	freeIDs    idStack
}

// get does not index the page, because that checks for nil by loading the page's first byte, which is a second cache miss.
func (t *table[T]) get(id uint32) *T {
	var record *T
	return (*T)(unsafe.Add(unsafe.Pointer(t.pages[id/pageRecords]), uintptr(id%pageRecords)*unsafe.Sizeof(*record)))
}

// grow appends a zero record and returns its index.
func (t *table[T]) grow(memory *arena) uint32 {
	if t.length%pageRecords == 0 {
		t.pages, t.blocks, t.usedCounts = append(t.pages, nil), append(t.blocks, block{}), append(t.usedCounts, 0)
		t.allocatePage(memory, t.length/pageRecords)
	}
	t.usedCounts[t.length/pageRecords]++
	t.length++
	return t.length - 1
}

func (t *table[T]) allocatePage(memory *arena, pageIndex uint32) {
	size := unsafe.Sizeof([pageRecords]T{})
	t.blocks[pageIndex] = memory.allocate(int(size))
	page := memory.getBytes(t.blocks[pageIndex], uint32(size))
	clear(page)
	t.pages[pageIndex] = (*[pageRecords]T)(unsafe.Pointer(unsafe.SliceData(page)))
}

// allocate returns the ID of a zero record. It never returns ID 0.
func (t *table[T]) allocate(memory *arena) uint32 {
	if !t.freeIDs.isEmpty() {
		id := t.freeIDs.pop()
		t.usedCounts[id/pageRecords]++
		if t.usedCounts[id/pageRecords] == 1 {
			t.allocatePage(memory, id/pageRecords)
		}
		return id
	}
	if t.length == 0 {
		t.grow(memory)
	}
	return t.grow(memory)
}

func (t *table[T]) free(memory *arena, id uint32) {
	var zero T
	*t.get(id) = zero
	t.freeIDs.push(id)
	pageIndex := id / pageRecords
	t.usedCounts[pageIndex]--
	if t.usedCounts[pageIndex] > 0 {
		return
	}
	if t.zeroPage == nil {
		t.zeroPage = new([pageRecords]T)
	}
	memory.free(t.blocks[pageIndex])
	t.pages[pageIndex] = t.zeroPage
}

// hashIndex is a chained hash table of record IDs whose links are fields of the
// records. It grows by linear hashing, one bucket per insert, so it never
// pauses to rehash.
type hashIndex struct {
	buckets table[recordLink]
	count   uint32
	// isDeferred is set while an empty index is bulk loaded. Only insert may be called.
	isDeferred bool
	// getLink verifies a record, and returns its hash and its link to the next record.
	getLink func(id uint32) (hash uint32, next *recordLink)
}

func (h *hashIndex) getBucket(hash uint32) *recordLink {
	mask := uint32(1)<<bits.Len32(h.buckets.length-1) - 1
	index := hash & mask
	if index >= h.buckets.length {
		index &= mask >> 1
	}
	return h.buckets.get(index)
}

// getFirst returns the first record in the bucket of hash, or 0.
func (h *hashIndex) getFirst(hash uint32) uint32 {
	if h.buckets.length == 0 {
		return 0
	}
	return h.getBucket(hash).getID()
}

// linkDeferred links the records that were inserted while isDeferred, whose IDs must count
// from 1. It uses several goroutines, so the order within a bucket is arbitrary.
func (h *hashIndex) linkDeferred(memory *arena) {
	h.relink(memory, h.count)
}

// relink is linkDeferred for at least bucketCount buckets. The records may have been linked before.
func (h *hashIndex) relink(memory *arena, bucketCount uint32) {
	h.isDeferred = false
	for _, page := range h.buckets.pages {
		clear(page[:])
	}
	for h.buckets.length < bucketCount {
		h.buckets.grow(memory)
	}
	visitIDsInParallel(h.count, h.linkConcurrently)
}

// visitIDsInParallel divides the IDs from 1 to count among several goroutines. A range ends before endID.
func visitIDsInParallel(count uint32, visit func(firstID, endID uint32)) {
	const taskRecords = 1 << 16
	runInParallel(int((count+taskRecords-1)/taskRecords), func(index int) {
		firstID := 1 + uint32(index)*taskRecords
		visit(firstID, min(firstID+taskRecords, count+1))
	}, nil)
}

// linkConcurrently links the records from firstID to before endID. It loads a group
// of buckets before it writes any, so that the cache misses overlap.
func (h *hashIndex) linkConcurrently(firstID, endID uint32) {
	var buckets, nextLinks [64]*recordLink
	for ; firstID < endID; firstID += uint32(len(buckets)) {
		group := buckets[:min(uint32(len(buckets)), endID-firstID)]
		for i := range group {
			hash, next := h.getLink(firstID + uint32(i))
			group[i], nextLinks[i] = h.getBucket(hash), next
		}
		prefetchBuckets(group)
		for i, bucket := range group {
			*nextLinks[i] = recordLink(atomic.SwapUint32((*uint32)(bucket), uint32(makeRecordLink(firstID+uint32(i)))))
		}
	}
}

// prefetchBuckets is not inlined, so that its loads are not optimized away.
//
//go:noinline
func prefetchBuckets(buckets []*recordLink) (sum uint32) {
	for _, bucket := range buckets {
		sum += atomic.LoadUint32((*uint32)(bucket))
	}
	return sum
}

func (h *hashIndex) insert(memory *arena, id uint32) {
	h.count++
	if h.isDeferred {
		return
	}
	if h.count > h.buckets.length {
		h.splitBucket(memory)
	}
	h.link(id)
}

// link pushes id on its bucket and returns the record's former link.
func (h *hashIndex) link(id uint32) (formerNext uint32) {
	hash, next := h.getLink(id)
	bucket := h.getBucket(hash)
	formerNext, *next, *bucket = next.getID(), *bucket, makeRecordLink(id)
	return formerNext
}

// getFirstToSplit returns the first record of the bucket that is split after skippedCount other inserts, or 0.
func (h *hashIndex) getFirstToSplit(skippedCount uint32) uint32 {
	if h.count+skippedCount < h.buckets.length {
		return 0
	}
	return h.getFirst(h.count + skippedCount)
}

func (h *hashIndex) splitBucket(memory *arena) {
	added := h.buckets.grow(memory)
	if added == 0 {
		return
	}
	source := h.buckets.get(added &^ (1 << (bits.Len32(added) - 1)))
	id := source.getID()
	*source = 0
	for id != 0 {
		id = h.link(id)
	}
}

func (h *hashIndex) remove(id uint32) {
	hash, next := h.getLink(id)
	link := h.getBucket(hash)
	for link.getID() != id {
		_, link = h.getLink(link.getID())
	}
	*link = *next
	h.count--
}
