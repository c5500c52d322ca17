package mvcc

import (
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"steadykv.example/steadykv/internal/base/pool"
)

// A ChangeBuffer keeps no more than this after a large revision.
const (
	maxRetainedChangeBytes = 4 << 20
	maxRetainedChangeItems = 4 * defaultMaxChanges
)

// ChangeBuffer is the reusable memory of ReadChanges. The zero value is ready for use.
type ChangeBuffer struct {
	// items has each event's version, followed by its previous value if the
	// event's element of hasPrevious is set.
	items       []item
	hasPrevious []bool

	keyValues []mvccpb.KeyValue
	messages  []mvccpb.Event
	events    []*mvccpb.Event

	// storage holds keys and values. The last read took usedBytes, from it or from the heap.
	storage   []byte
	usedBytes int
}

// recycle invalidates the last events, and returns storage that would have sufficed for them.
func (b *ChangeBuffer) recycle() []byte {
	pool.Poison(b.storage[:min(b.usedBytes, len(b.storage))])
	if len(b.storage) < min(b.usedBytes, maxRetainedChangeBytes) {
		b.storage = make([]byte, min(2*b.usedBytes, maxRetainedChangeBytes))
	}
	if cap(b.items) > maxRetainedChangeItems {
		*b = ChangeBuffer{storage: b.storage}
	}
	clear(b.items)
	clear(b.keyValues)
	clear(b.messages)
	b.items, b.hasPrevious, b.keyValues, b.messages, b.events = b.items[:0], b.hasPrevious[:0], b.keyValues[:0], b.messages[:0], b.events[:0]
	b.usedBytes = 0
	return b.storage
}

// makeEvents fetches and decompresses the values of the items. The caller holds no lock.
func (r *changeReader) makeEvents(waitsForDisk bool, onLostValue func(*mvccpb.KeyValue, *ValueError)) (events []*mvccpb.Event, err error) {
	timeouts := sharedReadTimeouts
	if waitsForDisk {
		timeouts = clientReadTimeouts
	}
	if err = r.fetcher.fetchValuesWithin(r.items, &r.buffer, timeouts); err != nil {
		return nil, err
	}
	if r.fetcher.recordValueLengths(r.items) {
		r.truncateItems()
	}
	r.keyValues = slices.Grow(r.keyValues, len(r.items))[:len(r.items)]
	for i := range r.items {
		it, message := &r.items[i], &r.keyValues[i]
		message.Key, message.Version, message.Lease = it.key, it.record.version, it.record.lease
		message.CreateRevision, message.ModRevision = it.record.createRevision, it.record.modRevision
		if it.needsFetch() {
			valueError := r.fetcher.newValueError(it, ErrCorrupted)
			if !valueError.IsLost || onLostValue == nil {
				return nil, valueError
			}
			onLostValue(message, valueError)
		} else if message.Value, err = it.decodeValue(&r.buffer); err != nil {
			return nil, err
		}
	}
	r.messages = slices.Grow(r.messages, len(r.hasPrevious))[:len(r.hasPrevious)]
	keyValues := r.keyValues
	for i := range r.messages {
		event := &r.messages[i]
		event.Kv, keyValues = &keyValues[0], keyValues[1:]
		if event.Kv.Version == 0 {
			event.Type = mvccpb.Event_DELETE
		}
		if r.hasPrevious[i] {
			event.PrevKv, keyValues = &keyValues[0], keyValues[1:]
		}
		r.events = append(r.events, event)
	}
	return r.events, nil
}
