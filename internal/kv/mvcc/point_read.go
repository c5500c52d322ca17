package mvcc

import "sync"

// A reader that waits for a sync.RWMutex owns it from the writer's Unlock on, although it has yet to be scheduled.
// The applier would thus wait for the scheduler after each entry. So a read of one key that finds the store
// locked asks the writer to run it, just before the Unlock.
//
// Invariants:
//   - Such a read sees what a reader would see after that Unlock.
//   - It never releases the lock or waits, and copies at most maxReadCopyBytes.
//   - A read is queued only while a writer holds or awaits the lock and has not taken the queue, so none is lost.

// maxQueuedReads bounds what one Unlock runs to about 0.1 ms. Further readers wait for the lock.
const maxQueuedReads = 64

// storeMutex is a sync.RWMutex whose Unlock runs the queued reads.
type storeMutex struct {
	sync.RWMutex
	queueMutex  sync.Mutex
	queuedReads []*pointRead
}

// Unlock runs the queued reads, and then releases the write lock.
func (m *storeMutex) Unlock() {
	var buffer [maxQueuedReads]*pointRead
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
func (m *storeMutex) runRead(read *pointRead) {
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

// pointRead is a query for which isPoint holds, and its result.
type pointRead struct {
	session
	query rangeQuery
	// needsOnlyCost selects the result: cost, or else items and count.
	needsOnlyCost bool
	cost          Cost
	items         []item
	count         int64
	err           error
	finished      sync.WaitGroup
}

var pointReads = sync.Pool{New: func() any { return new(pointRead) }}

// isPoint reports whether q reads one key, and needs no sort.
func (q *rangeQuery) isPoint() bool { return q.keys.IsSingleKey() && !q.isSorted() }

// readPoint runs query. The caller must release the result, which pins the values that it has not copied.
func (s *Store) readPoint(scratch *Scratch, query *rangeQuery, needsOnlyCost bool) *pointRead {
	read := pointReads.Get().(*pointRead)
	read.session = session{Store: s, mode: modeRead, isPoint: true, buffer: byteBuffer{scratch: scratch}}
	read.query, read.needsOnlyCost = *query, needsOnlyCost
	s.mutex.runRead(read)
	return read
}

func (r *pointRead) execute() {
	r.err = r.captureBase()
	switch {
	case r.err != nil:
	case !r.needsOnlyCost:
		r.items, r.count, r.err = r.collectRange(&r.query, r.baseRevision)
	default:
		if revision, err := r.resolveRevision(r.query.revision, r.baseRevision); err == nil {
			r.cost, r.err = r.measureQuery(&r.query, revision, false)
		}
	}
}

func (r *pointRead) release() {
	r.end()
	r.session, r.query, r.cost, r.items = session{}, rangeQuery{}, Cost{}, nil
	pointReads.Put(r)
}
