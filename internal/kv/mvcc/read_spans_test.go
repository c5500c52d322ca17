package mvcc

import (
	"bytes"
	"testing"
)

// spanLog is a log in memory that counts the calls of ReadSpans. It has no ReadValue.
type spanLog struct {
	absentValues
	data      []byte
	callCount int
}

func (l *spanLog) ReadSpans(spans []Span, destination []byte) error {
	l.callCount++
	for _, span := range spans {
		destination = destination[copy(destination, l.data[span.Address:][:span.Length]):]
	}
	return nil
}

func TestScatteredValuesShareACallOfTheReader(t *testing.T) {
	store, log := New(Config{}), &spanLog{}
	defer store.Close()
	var items []*item
	var expected [][]byte
	for index := range 3 * maxBatchSpans {
		// Each span has a value, a version that shares it, and a second value after a gap.
		if index%3 != 1 {
			log.data = append(log.data, make([]byte, 100+(maxSpanGapBytes*(2-index%3)))...)
			stored, digest := appendStoredValue(nil, []byte{byte(index), 1, 2})
			items = append(items, &item{record: versionRecord{address: uint64(len(log.data)), length: uint32(len(stored)), digest: digest}})
			log.data, expected = append(log.data, stored...), append(expected, stored)
		} else {
			items, expected = append(items, &item{record: items[index-1].record}), append(expected, expected[index-1])
		}
	}
	if count := store.fetcher.readSpans(log, items, &byteBuffer{}); count != len(items) || log.callCount != 1 {
		t.Fatalf("count = %d after %d calls, expected %d after 1", count, log.callCount, len(items))
	}
	for index, it := range items {
		if !bytes.Equal(it.stored, expected[index]) {
			t.Errorf("item %d has %x, expected %x", index, it.stored, expected[index])
		}
	}
}
