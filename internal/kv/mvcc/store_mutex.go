package mvcc

import "sync"

// A reader that waits for a sync.RWMutex owns it from the writer's Unlock on, although it has yet to be scheduled.
// The applier would thus wait for the scheduler after each entry. So a short read that finds the store
// locked asks the writer to run it, just before the Unlock.
//
// Invariants:
//   - Such a read sees what a reader would see after that Unlock.
//   - It never releases the lock or waits, and takes microseconds.
//   - A read is queued only while a writer holds or awaits the lock and has not taken the queue, so none is lost.

// maxQueuedReads bounds what one Unlock runs to about 0.1 ms. Further readers wait for the lock.
const maxQueuedReads = 64

// queuedRead is a function that needs the read lock.
type queuedRead struct {
	execute  func()
	finished sync.WaitGroup
}

// storeMutex is a sync.RWMutex whose Unlock runs the queued reads.
type storeMutex struct {
	sync.RWMutex
	queueMutex  sync.Mutex
	queuedReads []*queuedRead
}

// Unlock runs the queued reads, and then releases the write lock.
func (m *storeMutex) Unlock() {
	var buffer [maxQueuedReads]*queuedRead
	m.queueMutex.Lock()
	reads := append(buffer[:0], m.queuedReads...)
	m.queuedReads = m.queuedReads[:0]
	for _, read := range reads {
		read.execute()
	}
	m.RWMutex.Unlock()
	m.queueMutex.Unlock()
	for _, read := range reads {
		read.finished.Done()
	}
}

// runRead executes read under the lock, on this goroutine or on that of a writer.
func (m *storeMutex) runRead(read *queuedRead) {
	if !m.TryRLock() {
		m.queueMutex.Lock()
		isLocked := m.TryRLock()
		isQueued := !isLocked && len(m.queuedReads) < maxQueuedReads
		if isQueued {
			read.finished.Add(1)
			m.queuedReads = append(m.queuedReads, read)
		}
		m.queueMutex.Unlock()
		if isQueued {
			read.finished.Wait()
			return
		}
		if !isLocked {
			m.RLock()
		}
	}
	defer m.RUnlock()
	read.execute()
}

// runShortRead is runRead for a caller without a reusable queuedRead.
func (m *storeMutex) runShortRead(execute func()) { m.runRead(&queuedRead{execute: execute}) }
