package mvcc

import (
	"fmt"
	"hash/crc32"
	"sync"
	"sync/atomic"

	"steadykv.example/steadykv/internal/base/pool"
)

// The change ring passes copies of the newest changes from the applier to a ChangeQuery with IsTail, which
// then needs no hold of Store.mutex. It is a cache: the index serves every revision that the ring lacks.
//
// Invariants:
//   - Entries are in the order of their changes. A revision has all its entries or none, before it is published.
//   - The writer never waits. It omits a revision instead of overwriting what the reader has not released.
//   - An entry refers to no memory of the store, so evictions, trimming and defragmentation do not affect it.
//     The address of a value may be obsolete, as in any item, and readValue follows the relocation.
//   - No entry from before an import or Close is read after its start.

const (
	defaultChangeRingBytes = 16 << 20
	// ringMemoryDivisor limits the default size to this fraction of Config.MemoryBytes.
	ringMemoryDivisor = 128
	// The ring has one entry for each ringBytesPerEntry of its size, and at least minRingEntries.
	ringBytesPerEntry = 1024
	minRingEntries    = 32
	// ringRevisionDivisor limits one revision to this fraction of the ring, which bounds the copies that are wasted on a larger one.
	ringRevisionDivisor = 8
	cacheLineBytes      = 64
	// PrefetchGroupKeys is the largest number of keys for one ChangeQuery.Prefetch.
	PrefetchGroupKeys = PrefetchGroupTxns
)

// ringEntry is one change. Its bytes are the key, the stored value of version and that of
// previous, without the values that were not resident.
type ringEntry struct {
	// previous is zero if the event has no previous value.
	version, previous versionRecord
	// endOffset is ringPosition.byteCount after the entry.
	endOffset                           uint64
	keyBytes, valueBytes, previousBytes uint32
	keyChecksum                         uint32
}

func (e *ringEntry) getByteCount() uint64 {
	return uint64(e.keyBytes) + uint64(e.valueBytes) + uint64(e.previousBytes)
}

// ringPosition counts from the creation of a ring, and never wraps.
type ringPosition struct{ entryCount, byteCount uint64 }

// changeRing has one writer, which holds the write lock of the store.
type changeRing struct {
	entries []ringEntry
	data    []byte
	_       [cacheLineBytes]byte

	// written includes the revision in progress, which begins at revisionStart.
	written, revisionStart ringPosition
	// hasOverflowed stops the writer until the ring is half empty, so that the reader does not change its source at each revision.
	hasOverflowed bool
	// The reader may access the entries from obsoleteCount to publishedCount.
	obsoleteCount, publishedCount atomic.Uint64
	_                             [cacheLineBytes]byte

	// readMutex admits one reader, and guards keyGroup and the writes to releasedCount and releasedBytes.
	readMutex                    sync.Mutex
	releasedCount, releasedBytes atomic.Uint64
	keyGroup                     [PrefetchGroupKeys][]byte
}

// getChangeRing creates the ring for its first reader, so a store without watches copies nothing.
func (s *Store) getChangeRing() *changeRing {
	if s.changeRing.Load() == nil {
		size := s.config.ChangeRingBytes
		s.changeRing.CompareAndSwap(nil, &changeRing{entries: make([]ringEntry, max(size/ringBytesPerEntry, minRingEntries)), data: make([]byte, size)})
	}
	return s.changeRing.Load()
}

func (c *changeRing) getEntry(index uint64) *ringEntry {
	return &c.entries[index%uint64(len(c.entries))]
}

func (c *changeRing) getBytes(entry *ringEntry) []byte {
	return c.data[(entry.endOffset-entry.getByteCount())%uint64(len(c.data)):][:entry.getByteCount()]
}

func (c *changeRing) getReleased() ringPosition {
	return ringPosition{c.releasedCount.Load(), c.releasedBytes.Load()}
}

// fitsFraction reports whether the entries from start to end take at most 1/divisor of the ring.
func (c *changeRing) fitsFraction(start, end ringPosition, divisor uint64) bool {
	return (end.entryCount-start.entryCount)*divisor <= uint64(len(c.entries)) && (end.byteCount-start.byteCount)*divisor <= uint64(len(c.data))
}

// isRecording reports whether the writer probably copies the next changes. c may be nil.
func (c *changeRing) isRecording() bool { return c != nil && !c.hasOverflowed }

// acceptsChange reports whether the ring may have room, and has the changes of the revision before sequence.
func (c *changeRing) acceptsChange(sequence uint32) bool {
	c.hasOverflowed = c.hasOverflowed && !c.fitsFraction(c.getReleased(), c.written, 2)
	return !c.hasOverflowed && c.written.entryCount-c.revisionStart.entryCount == uint64(sequence)
}

// allocateEntry returns the next entry with endOffset set for byteCount contiguous bytes, or nil.
func (c *changeRing) allocateEntry(byteCount uint64) *ringEntry {
	end, size := ringPosition{c.written.entryCount + 1, c.written.byteCount + byteCount}, uint64(len(c.data))
	if !c.fitsFraction(c.revisionStart, end, ringRevisionDivisor) {
		return nil
	}
	if remainingBytes := size - c.written.byteCount%size; remainingBytes < byteCount {
		end.byteCount += remainingBytes
	}
	if !c.fitsFraction(c.getReleased(), end, 1) {
		c.hasOverflowed = true
		return nil
	}
	entry := c.getEntry(c.written.entryCount)
	entry.endOffset, c.written = end.byteCount, end
	return entry
}

// recordChange copies version, the applier's latest change. If the ring lacks room, it omits the whole revision.
func (x *session) recordChange(version *versionRecord, key, stored []byte) {
	ring := x.changeRing.Load()
	if ring == nil || !ring.acceptsChange(version.sequence) {
		return
	}
	previous := x.findEventPrevious(version)
	if previous == nil {
		previous = &versionRecord{}
	}
	previousStored := x.getResidentValue(previous)
	entry := ring.allocateEntry(uint64(len(key) + len(stored) + len(previousStored)))
	if entry == nil {
		return
	}
	entry.version, entry.previous, entry.keyChecksum = *version, *previous, crc32.Checksum(key, castagnoli)
	entry.keyBytes, entry.valueBytes, entry.previousBytes = uint32(len(key)), uint32(len(stored)), uint32(len(previousStored))
	data := ring.getBytes(entry)
	copy(data, key)
	copy(data[len(key):], stored)
	copy(data[len(key)+len(stored):], previousStored)
}

// endRevision keeps the entries of the revision in progress if they are all its changeCount changes. c may be nil.
func (c *changeRing) endRevision(changeCount uint32) {
	switch {
	case c == nil || c.written == c.revisionStart:
	case c.written.entryCount-c.revisionStart.entryCount == uint64(changeCount):
		c.revisionStart = c.written
	default:
		c.written = c.revisionStart
	}
}

// publishEntries shows the finished revisions to the reader. c may be nil.
func (c *changeRing) publishEntries() {
	if c != nil {
		c.publishedCount.Store(c.revisionStart.entryCount)
	}
}

// invalidate hides all entries from later reads. It requires the write lock. c may be nil.
func (c *changeRing) invalidate() {
	if c != nil {
		c.written = c.revisionStart
		c.obsoleteCount.Store(c.written.entryCount)
	}
}

// releaseBelow frees the obsolete entries and those below revision, and returns the
// indexes of the others. The caller holds readMutex.
func (c *changeRing) releaseBelow(revision int64) (first, end uint64) {
	released, obsoleteCount, end := c.getReleased(), c.obsoleteCount.Load(), c.publishedCount.Load()
	for ; released.entryCount < end; released.entryCount++ {
		entry := c.getEntry(released.entryCount)
		if released.entryCount >= obsoleteCount && entry.getRevision() >= revision {
			break
		}
		released.byteCount = entry.endOffset
		if pool.IsPoisoning() {
			pool.Poison(c.getBytes(entry))
			*entry = ringEntry{version: versionRecord{checksum: pool.PoisonByte}}
		}
	}
	c.releasedCount.Store(released.entryCount)
	c.releasedBytes.Store(released.byteCount)
	return released.entryCount, end
}

// listKeys returns the unverified keys of at most PrefetchGroupKeys entries. The caller holds readMutex.
func (c *changeRing) listKeys(first, end uint64) [][]byte {
	keys := c.keyGroup[:0]
	for index := first; index < end; index++ {
		entry := c.getEntry(index)
		keys = append(keys, c.getBytes(entry)[:entry.keyBytes])
	}
	return keys
}

func (e *ringEntry) getRevision() int64 {
	e.version.verifyChecksum()
	return e.version.modRevision
}

// collectFromRing is collect without the store's lock, and reports whether the ring has nextRevision.
// If not, it lowers lastRevision to the end of what the ring lacks.
func (r *changeReader) collectFromRing(prefetch func(keys [][]byte)) (isCollected bool) {
	ring := r.getChangeRing()
	ring.readMutex.Lock()
	defer ring.readMutex.Unlock()
	index, end := ring.releaseBelow(r.nextRevision)
	// Only the index knows whether compacted history may still be read.
	if index == end || r.nextRevision > r.lastRevision || r.nextRevision < r.CompactRevision() {
		return false
	}
	if firstRevision := ring.getEntry(index).getRevision(); firstRevision != r.nextRevision {
		r.lastRevision = min(r.lastRevision, firstRevision-1)
		return false
	}
	for first := index; index < end; index++ {
		if prefetch != nil && (index-first)%PrefetchGroupKeys == 0 {
			prefetch(ring.listKeys(index, min(index+PrefetchGroupKeys, end)))
		}
		entry := ring.getEntry(index)
		if revision := entry.getRevision(); entry.version.sequence == 0 {
			if revision != r.nextRevision || revision > r.lastRevision || r.remainingChanges <= 0 {
				break
			}
			r.nextRevision++
		}
		if !r.beginChange(&entry.version) {
			break
		}
		r.addRingChange(entry, ring.getBytes(entry))
		if !r.endChange(&entry.version) {
			break
		}
	}
	return true
}

// addRingChange is addChange for entry, whose bytes are data.
func (r *changeReader) addRingChange(entry *ringEntry, data []byte) {
	r.remainingChanges--
	key, values := data[:entry.keyBytes:entry.keyBytes], data[entry.keyBytes:]
	if crc32.Checksum(key, castagnoli) != entry.keyChecksum {
		panic(fmt.Sprintf("mvcc: the key of a change of revision %d is damaged in memory", entry.version.modRevision))
	}
	isSelected, needsPrevious := r.selectKey(key)
	if !isSelected {
		return
	}
	r.addRingItem(&entry.version, key, values[:entry.valueBytes])
	entry.previous.verifyChecksum()
	hasPrevious := needsPrevious && !entry.previous.isTombstone()
	r.hasPrevious = append(r.hasPrevious, hasPrevious)
	if hasPrevious {
		r.addRingItem(&entry.previous, key, values[entry.valueBytes:])
	}
}

// addRingItem leaves a value that is missing or wrong to makeEvents.
func (r *changeReader) addRingItem(version *versionRecord, key, stored []byte) {
	r.buffer.reserve(len(key) + len(stored))
	added := item{record: *version, key: r.buffer.clone(key), stored: r.buffer.clone(stored)}
	added.dropWrongValue()
	r.addItem(added)
}
