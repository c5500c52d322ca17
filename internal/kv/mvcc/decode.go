package mvcc

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

const (
	// decodeGroupBytes is the stored size of the values that one goroutine copies
	// under one hold of the read lock, and then decompresses from its CPU's cache.
	decodeGroupBytes = 64 << 10
	// minGroupsPerDecoder is the work that justifies waking another thread.
	minGroupsPerDecoder = 2
	// maxExtraDecoders bounds the goroutines that join the caller for one response.
	maxExtraDecoders = 5
	// reservedProcessors are left to the caller and to other requests.
	reservedProcessors = 2
)

var groupBuffers = sync.Pool{New: func() any { return new([2 * decodeGroupBytes]byte) }}

// makeKeyValues converts items, fetching and decompressing their values if
// includeValues. The caller holds no lock.
func (f *valueFetcher) makeKeyValues(items []item, includeValues bool) ([]*mvccpb.KeyValue, error) {
	return f.makeKeyValuesInto(nil, items, includeValues)
}

// makeKeyValuesInto is makeKeyValues in the memory of scratch.
func (f *valueFetcher) makeKeyValuesInto(scratch *Scratch, items []item, includeValues bool) ([]*mvccpb.KeyValue, error) {
	if len(items) == 0 {
		return nil, nil
	}
	messages := keyValueArrays.allocate(scratch, len(items))
	keyValues := keyValueListArrays.allocate(scratch, len(items))
	for i := range items {
		it, message := &items[i], &messages[i]
		message.Key, message.Version, message.Lease = it.key, it.record.version, it.record.lease
		message.CreateRevision, message.ModRevision = it.record.createRevision, it.record.modRevision
		keyValues[i] = message
	}
	if !includeValues {
		return keyValues, nil
	}
	// Only the caller reads the disk, so the order of disk reads is deterministic.
	err := f.decodeValues(scratch, items, messages)
	if err == nil && !areDecoded(items) {
		if err = f.fetchAvailableValues(items, &byteBuffer{scratch: scratch}); err == nil {
			f.recordValueLengths(items)
			err = scratch.checkReservation(items)
		}
		if err == nil {
			err = f.decodeValues(scratch, items, messages)
		}
		for i := 0; i < len(items) && err == nil; i++ {
			if !items[i].isDecoded {
				err = f.newValueError(&items[i], ErrCorrupted)
			}
		}
	}
	if err != nil {
		return nil, err
	}
	return keyValues, nil
}

func areDecoded(items []item) bool {
	for i := range items {
		if !items[i].isDecoded {
			return false
		}
	}
	return true
}

// countGroupItems returns the length of the group at the start of items.
func countGroupItems(items []item) (count int) {
	for storedBytes := 0; count < len(items) && storedBytes < decodeGroupBytes; count++ {
		storedBytes += int(items[count].record.length)
	}
	return count
}

// decodeValues sets the value of each message whose item is fetched or resident.
func (f *valueFetcher) decodeValues(scratch *Scratch, items []item, messages []mvccpb.KeyValue) error {
	if countGroupItems(items) == len(items) {
		return f.decodeGroup(scratch, items, messages)
	}
	offsets := make([]int, 1, 64)
	for end := 0; end < len(items); offsets = append(offsets, end) {
		end += countGroupItems(items[end:])
	}
	groupErrors := make([]error, len(offsets)-1)
	var takenCount atomic.Int64
	decodeGroups := func() {
		for i := int(takenCount.Add(1)) - 1; i < len(groupErrors); i = int(takenCount.Add(1)) - 1 {
			groupErrors[i] = f.decodeGroup(scratch, items[offsets[i]:offsets[i+1]], messages[offsets[i]:])
		}
	}
	var decoders sync.WaitGroup
	for range min(len(groupErrors)/minGroupsPerDecoder-1, maxExtraDecoders) {
		if int(f.extraDecoderCount.Add(1)) > runtime.GOMAXPROCS(0)-reservedProcessors {
			f.extraDecoderCount.Add(-1)
			break
		}
		decoders.Go(func() {
			defer f.extraDecoderCount.Add(-1)
			decodeGroups()
		})
	}
	decodeGroups()
	decoders.Wait()
	return errors.Join(groupErrors...)
}

func (f *valueFetcher) decodeGroup(scratch *Scratch, items []item, messages []mvccpb.KeyValue) (err error) {
	hasResidentValues := false
	for i := range items {
		hasResidentValues = hasResidentValues || items[i].needsFetch() && items[i].record.isResident()
	}
	if hasResidentValues {
		storage := groupBuffers.Get().(*[2 * decodeGroupBytes]byte)
		defer groupBuffers.Put(storage)
		f.copyResidentValues(items, &byteBuffer{unused: storage[:]}, &byteBuffer{scratch: scratch})
	}
	valueBytes := 0
	for i := range items {
		if it := &items[i]; it.isCompressed() {
			valueBytes += it.estimateValueBytes()
		}
	}
	buffer := byteBuffer{scratch: scratch}
	buffer.reserve(min(valueBytes, maxBufferChunkBytes))
	for i := 0; i < len(items) && err == nil; i++ {
		if it := &items[i]; !it.isDecoded && !it.needsFetch() {
			messages[i].Value, err = it.decodeValue(&buffer)
			it.stored, it.valueBytes, it.isDecoded = nil, uint32(len(messages[i].Value)), true
		}
	}
	return err
}

// copyResidentValues fetches the items that are still resident. It copies each
// value into compressed, or into raw, which responses alias.
func (f *valueFetcher) copyResidentValues(items []item, compressed, raw *byteBuffer) {
	rawBytes := 0
	for i := range items {
		if it := &items[i]; it.needsFetch() && it.estimateValueBytes() <= int(it.record.length) {
			rawBytes += int(it.record.length)
		}
	}
	raw.reserve(rawBytes)
	x, _ := f.store.beginSession(modeInspect) // a closed store has no versions
	defer x.end()
	for i := range items {
		if i%PrefetchGroupKeys == 0 && i+1 < len(items) {
			x.prefetchItemValues(items[i:min(i+PrefetchGroupKeys, len(items))])
		}
		it := &items[i]
		if !it.needsFetch() || !it.record.isResident() {
			continue
		}
		if version := x.findChange(it.record.getChangeID()); version != nil && version.isResident() {
			if stored := x.getResidentValue(version); stored[checksumBytes] == codecS2 {
				it.stored = compressed.clone(stored)
			} else {
				it.stored = raw.clone(stored)
			}
			it.dropWrongValue()
		}
		x.work += int(it.record.length) / bytesPerWork
		_ = x.yieldIfDue()
	}
}
