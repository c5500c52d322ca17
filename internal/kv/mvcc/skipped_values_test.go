package mvcc

import "testing"

func TestSkippedValuesAreDistinctAndBounded(t *testing.T) {
	store := New(Config{})
	defer store.Close()
	queue := &store.fetcher.skipped
	queue.addSupplied([]*item{{record: versionRecord{modRevision: 1, length: 1}}})
	for index := range int64(2 * maxSkippedValues) {
		supplied := &item{record: versionRecord{modRevision: 2 + index, length: 1}, stored: []byte{0}}
		queue.addSupplied([]*item{supplied, supplied})
	}
	for index := range int64(maxSkippedValues) {
		if change, exists := queue.takeOldest(); !exists || change.revision != 2+index {
			t.Fatalf("change = %v and exists = %v, expected revision %d", change, exists, 2+index)
		}
	}
	if change, exists := queue.takeOldest(); exists {
		t.Errorf("the queue has %v beyond maxSkippedValues", change)
	}
}
