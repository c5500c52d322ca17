package mvcc

import (
	"fmt"
	"slices"
)

// Memory is reserved, and pages are sized, by the uncompressed length of values. A version has that
// length, wherever its value is. Checkpoints before cluster version 4 lack it, so the first
// read of such a value is planned with the stored length. It checks its size again before it decompresses anything.

// packedLength is a length of at most maxValueBytes. From minRoundedLength on, it is rounded up to a multiple of 256.
type packedLength [3]byte

const minRoundedLength = 1 << 23

func packLength(length uint32) packedLength {
	if length >= minRoundedLength {
		length = minRoundedLength + (min(length, maxValueBytes)+255)/256
	}
	return packedLength{byte(length), byte(length >> 8), byte(length >> 16)}
}

// getValueLength returns the uncompressed length of the value as a packedLength has it, or 0 if that is unknown.
func (v *versionRecord) getValueLength() uint32 {
	length := uint32(v.valueLength[0]) | uint32(v.valueLength[1])<<8 | uint32(v.valueLength[2])<<16
	if length >= minRoundedLength {
		return (length - minRoundedLength) * 256
	}
	return length
}

func (v *versionRecord) isValueLengthUnknown() bool { return v.needsLoad() && v.getValueLength() == 0 }

// setValueLength records the length of the value in stored.
func (v *versionRecord) setValueLength(stored []byte) {
	v.valueLength = packedLength{}
	if len(stored) > storedHeaderBytes {
		v.valueLength = packLength(uint32(getDecodedLength(stored)))
	}
}

// recordValueLengths copies the lengths of the fetched values of items to their versions, and
// reports whether any was unknown. The caller holds no lock.
func (f *valueFetcher) recordValueLengths(items []item) (hasNewLengths bool) {
	if !slices.ContainsFunc(items, func(it item) bool { return it.record.isValueLengthUnknown() && it.stored != nil }) {
		return false
	}
	x, err := f.store.beginSession(modeMaintain)
	defer x.end()
	for i := 0; i < len(items) && err == nil; i++ {
		it := &items[i]
		if version := x.findChange(it.record.getChangeID()); version != nil && version.isValueLengthUnknown() && version.digest == it.record.digest {
			version.setValueLength(it.stored)
		}
		err = x.yieldIfDue()
	}
	return true
}

// fetchValueLengths fetches the values of items if the length of any is unknown.
// They take no more memory than was estimated. The caller holds no lock.
func (f *valueFetcher) fetchValueLengths(items []item, scratch *Scratch) error {
	if !slices.ContainsFunc(items, func(it item) bool { return it.record.isValueLengthUnknown() }) {
		return nil
	}
	err := f.fetchAvailableValues(items, &byteBuffer{scratch: scratch})
	f.recordValueLengths(items)
	return err
}

// FetchValueLengths reads the values of r whose length is unknown, and reports whether MeasureResponse has grown.
// The caller must have reserved its earlier result.
func (r *Result) FetchValueLengths() (hasGrown bool) {
	earlierBytes := r.MeasureResponse().GetTotalBytes()
	for i := 0; i < len(r.steps) && r.err == nil; i++ {
		if step := &r.steps[i]; step.query == nil {
			r.err = r.store.fetcher.fetchValueLengths(step.items, nil)
		} else if step.query.needsValues() {
			r.err = r.store.fetcher.fetchValueLengths(step.query.dropExcess(step.items), nil)
		}
	}
	if r.err != nil || r.MeasureResponse().GetTotalBytes() <= max(earlierBytes, uncountedResultBytes) {
		return false
	}
	// A call holds no reservation while it waits for a larger one.
	for _, step := range r.steps {
		for i := range step.items {
			if it := &step.items[i]; it.stored != nil && !it.record.isResident() {
				it.valueBytes = uint32(it.estimateValueBytes())
				it.stored = nil
			}
		}
	}
	return true
}

// countReadBytes returns the memory of the compressed copy that a response reads from the disk.
func (it *item) countReadBytes() int {
	if it.record.isResident() || it.estimateValueBytes() <= int(it.record.length) {
		return 0
	}
	return int(it.record.length)
}

// ReservationError (returned as a pointer) ends a read that exceeds Scratch.MaxResponseBytes.
type ReservationError struct {
	// MinCost has lower bounds of the read's MemoryBytes and ReadBytes.
	MinCost Cost
}

func (e *ReservationError) Error() string {
	return fmt.Sprintf("mvcc: the response needs at least %d bytes of memory, which exceeds its reservation", e.MinCost.GetTotalBytes())
}

// checkReservation counts items before those from the disk are decompressed. s may be nil.
func (s *Scratch) checkReservation(items []item) error {
	if s == nil || s.MaxResponseBytes == 0 {
		return nil
	}
	for i := range items {
		s.responseCost.MemoryBytes += int64(len(items[i].key) + responseItemBytes + items[i].estimateValueBytes())
		s.responseCost.ReadBytes += int64(items[i].countReadBytes())
	}
	if s.responseCost.GetTotalBytes() > s.MaxResponseBytes {
		return &ReservationError{s.responseCost}
	}
	return nil
}

// countChunkItems returns how many of items, at least one, make up a chunk of RangeStream.
func (s *Store) countChunkItems(items []item) (count int) {
	for chunkBytes := 0; count < len(items) && chunkBytes < s.config.StepBytes; count++ {
		chunkBytes += len(items[count].key) + versionOverheadBytes + items[count].estimateValueBytes()
	}
	return count
}

// truncateItems applies the byte limits of visitChange again, to the fetched values.
func (r *changeReader) truncateItems() {
	var start revisionStart
	itemIndex, remainingBytes := 0, r.maxBytes
	for eventIndex, hasPrevious := range r.hasPrevious {
		change := r.items[itemIndex].record.getChangeID()
		if r.splitsRevisions || change.revision != start.revision {
			start = revisionStart{change.revision, itemIndex, eventIndex, remainingBytes}
		}
		for end := itemIndex + 1 + int(getFlag(hasPrevious, 1)); itemIndex < end; itemIndex++ {
			remainingBytes -= len(r.items[itemIndex].key) + r.items[itemIndex].estimateValueBytes()
		}
		isFull := start.remainingBytes <= 0
		if isFull || !r.splitsRevisions && start.remainingBytes-remainingBytes > r.maxRevisionBytes {
			r.items, r.hasPrevious = slices.Delete(r.items, start.itemCount, len(r.items)), r.hasPrevious[:start.eventCount]
			r.nextRevision, r.nextSequence, r.isNextLarge = change.revision, change.sequence, !isFull
			return
		}
	}
}
