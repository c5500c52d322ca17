package mvcc

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/vfs"
)

// valueFetcher completes items with their values, from the arena, the disk or a peer, and decompresses
// them. It is safe for concurrent use. Its callers hold no lock of the store, so a slow source delays only them.
type valueFetcher struct {
	// compactedFailureTime is when fetchCompactedValues last reached compactedReadTimeout.
	compactedFailureTime atomic.Pointer[time.Time]

	store       *Store
	peers       atomic.Pointer[Peers]
	timedValues atomic.Pointer[TimedValues]
	skipped     skippedValues
	// extraDecoderCount counts the goroutines that decodeValues has running.
	extraDecoderCount atomic.Int32
}

// fetchValues sets the stored value of every item. The caller holds no lock.
// It fails with ErrGRPCCompacted if a value was compacted and its space freed.
func (f *valueFetcher) fetchValues(items []item) error {
	err := f.fetchAvailableValues(items, &byteBuffer{})
	for i := 0; i < len(items) && err == nil; i++ {
		if items[i].needsFetch() {
			err = f.newValueError(&items[i], ErrCorrupted)
		}
	}
	return err
}

// fetchAvailableValues is fetchValues, but skips the corrupted values that no peer supplies.
// buffer receives the values that come from the disk.
func (f *valueFetcher) fetchAvailableValues(items []item, buffer *byteBuffer) error {
	return f.fetchValuesWithin(items, buffer, clientReadTimeouts)
}

// fetchValuesWithin is fetchAvailableValues with the given timeouts for the local disk.
func (f *valueFetcher) fetchValuesWithin(items []item, buffer *byteBuffer, timeouts []time.Duration) error {
	corrupted, err := f.readValuesWithin(items, buffer, timeouts)
	if len(corrupted) > 0 {
		f.fetchFromPeers(corrupted)
		f.recordConditions(corrupted)
	}
	return err
}

// readLocalValues sets the stored value of every item but those that it returns.
// The disk did not supply the delayed ones within timeout.
func (f *valueFetcher) readLocalValues(items []item, buffer *byteBuffer, timeout time.Duration) (corrupted, delayed []*item, err error) {
	var onDisk []*item
	for i := range items {
		if it := &items[i]; it.needsFetch() {
			if it.record.isResident() {
				f.refreshItem(it)
			}
			if it.needsFetch() {
				onDisk = append(onDisk, it)
			}
		}
	}
	if len(onDisk) == 0 {
		return nil, nil, nil
	}
	values := f.beginReads(timeout)
	slices.SortFunc(onDisk, func(a, b *item) int { return cmp.Compare(a.record.address, b.record.address) })
	for len(onDisk) > 0 {
		count := f.readSpans(values, onDisk, buffer)
		for _, it := range onDisk[:count] {
			switch err := f.readValue(values, it, buffer); {
			case errors.Is(err, ErrReadTimeout):
				delayed = append(delayed, it)
			case err != nil:
				return nil, nil, err
			case it.needsFetch():
				corrupted = append(corrupted, it)
			}
		}
		onDisk = onDisk[count:]
	}
	return corrupted, delayed, nil
}

// refreshItem updates the item's address and condition, copies its value if it is
// resident and intact, and otherwise its key, and reports whether the version still exists.
func (f *valueFetcher) refreshItem(it *item) bool {
	f.store.mutex.RLock()
	version := f.store.findChange(it.record.getChangeID())
	if version == nil {
		f.store.mutex.RUnlock()
		return false
	}
	it.record.address, it.record.condition = version.address, version.condition
	it.stored = slices.Clone(f.store.getResidentValue(version))
	it.dropWrongValue()
	if it.key == nil && it.stored == nil {
		it.key = slices.Clone(f.store.getKey(version.keyID))
	}
	isWrongInMemory := it.stored == nil && version.isResident()
	f.store.mutex.RUnlock()
	if isWrongInMemory {
		f.evictWrongValue(it.record.getChangeID())
	}
	return true
}

// readSpans tries to read a prefix of items, which are in address order, with
// one call of values. It returns the length of that prefix.
func (f *valueFetcher) readSpans(values ValueReader, items []*item, buffer *byteBuffer) (count int) {
	if len(items) == 1 || values == nil {
		return 1
	}
	spanReader, readsSeveral := values.(SpanReader)
	spanLimit := 1
	if readsSeveral {
		spanLimit = maxBatchSpans
	}
	spans, count, byteCount := planSpans(items, spanLimit, f.store.config.StepBytes)
	if count == 1 {
		return 1
	}
	scratch := pool.Get(byteCount)
	defer scratch.Release()
	data := scratch.Data[:byteCount]
	var err error
	if readsSeveral {
		err = spanReader.ReadSpans(spans, data)
	} else {
		err = values.ReadValue(spans[0].Address, data)
	}
	if err != nil {
		return count
	}
	for _, it := range items[:count] {
		if it.record.address >= spans[0].Address+uint64(spans[0].Length) {
			spans, data = spans[1:], data[spans[0].Length:]
		}
		if stored := data[it.record.address-spans[0].Address:][:it.record.length]; verifyStoredValue(stored, it.record.digest) == nil {
			it.stored = buffer.clone(stored)
		}
	}
	return count
}

// planSpans covers the first count of items, which are in address order, with at most spanLimit spans of about maxBytes in all.
func planSpans(items []*item, spanLimit, maxBytes int) (spans []Span, count, byteCount int) {
	var end uint64
	for ; count < len(items) && byteCount < maxBytes; count++ {
		record := &items[count].record
		if count == 0 || record.address > end+maxSpanGapBytes {
			if len(spans) == spanLimit {
				break
			}
			spans, end = append(spans, Span{Address: record.address}), record.address
		}
		addedBytes := max(end, record.address+uint64(record.length)) - end
		spans[len(spans)-1].Length += int(addedBytes)
		end += addedBytes
		byteCount += int(addedBytes)
	}
	return spans, count, byteCount
}

// readValue reads one value if it is still missing, following relocations. If
// the value is corrupted, it only sets the item's condition.
func (f *valueFetcher) readValue(values ValueReader, it *item, buffer *byteBuffer) error {
	for it.needsFetch() {
		address, err := it.record.address, ErrCorrupted
		if values != nil {
			buffer.reserve(int(it.record.length))
			unchanged := *buffer
			stored := buffer.allocate(int(it.record.length))
			if err = values.ReadValue(address, stored); err == nil {
				err = verifyStoredValue(stored, it.record.digest)
			}
			if err == nil {
				it.stored = stored
				return nil
			}
			*buffer = unchanged
		}
		if !f.refreshItem(it) {
			return f.explainMissingVersion()
		}
		if it.needsFetch() && it.record.address == address {
			return f.classifyReadError(it, err)
		}
	}
	return nil
}

// classifyReadError handles the failure of a read at the current address of it.
func (f *valueFetcher) classifyReadError(it *item, cause error) error {
	switch {
	case f.isDiscarded(it.record.getChangeID()):
		return f.explainMissingVersion()
	case errors.Is(cause, ErrReadTimeout):
		return cause
	case vfs.IsTransient(cause):
		return f.newValueError(it, cause)
	case it.record.condition == conditionIntact:
		it.record.condition = conditionCorrupted
		if f.store.config.OnCorruption != nil && !errors.Is(cause, errPlaceholder) {
			f.store.config.OnCorruption(it.record.address, cause)
		}
	}
	return nil
}

// isDiscarded reports whether the value of change may have been freed. A checkpoint
// frees compacted values whether or not TrimStep has removed their versions.
func (f *valueFetcher) isDiscarded(change changeID) bool {
	f.store.mutex.RLock()
	defer f.store.mutex.RUnlock()
	version, floor := f.store.findChange(change), f.store.retention.getDiscarded()
	return version == nil || version.modRevision < floor && f.store.seekRevision(f.store.getLatest(version.keyID), floor-1) != version
}

func (f *valueFetcher) explainMissingVersion() error {
	x, err := f.store.beginSession(modeRead)
	x.end()
	return cmp.Or(err, rpctypes.ErrGRPCCompacted)
}
