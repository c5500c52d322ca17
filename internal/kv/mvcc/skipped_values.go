package mvcc

import (
	"sync"

	"steadykv.example/steadykv/internal/base/wait"
)

// maxSkippedValues bounds skippedValues. The next pass of a Scrubber verifies the values that do not fit.
const maxSkippedValues = 4096

// skippedValues is the queue of the values that peers supplied because the local disk was slow.
// The read that needed them has not verified their local copies.
type skippedValues struct {
	// signal holds a value after an addition.
	signal chan struct{}

	mutex    sync.Mutex
	changes  []changeID
	isQueued map[changeID]bool
}

// addSupplied queues those of items that have their value.
func (q *skippedValues) addSupplied(items []*item) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, it := range items {
		if len(q.changes) == maxSkippedValues {
			return
		}
		if change := it.record.getChangeID(); !it.needsFetch() && !q.isQueued[change] {
			q.changes = append(q.changes, change)
			q.isQueued[change] = true
			wait.Notify(q.signal)
		}
	}
}

// takeOldest returns false if the queue is empty.
func (q *skippedValues) takeOldest() (change changeID, exists bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.changes) == 0 {
		return change, false
	}
	change, q.changes = q.changes[0], q.changes[1:]
	delete(q.isQueued, change)
	return change, true
}

// GetSkippedValueSignal returns a channel that has a value after ScrubSkippedValues has got more work.
func (s *Store) GetSkippedValueSignal() <-chan struct{} { return s.fetcher.skipped.signal }

// ScrubSkippedValues is Scrubber.Step for the values that peers supplied because the local disk was slow.
func (s *Store) ScrubSkippedValues() (isDone bool, err error) {
	var batch scrubBatch
	x, err := s.beginSession(modeInspect)
	for err == nil && !isDone && !batch.isFull() {
		change, exists := s.fetcher.skipped.takeOldest()
		if !exists {
			isDone = true
		} else if version := x.findChange(change); version != nil {
			batch.addVersion(&x, version)
		}
	}
	x.end()
	if err != nil {
		return false, err
	}
	return isDone, new(Scrubber).checkValues(s, batch.items)
}
