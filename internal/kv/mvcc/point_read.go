package mvcc

import "sync"

// pointRead is a query for which isPoint holds, and its result. It copies at most maxReadCopyBytes.
type pointRead struct {
	session
	query rangeQuery
	// needsOnlyCost selects the result: cost, or else items and count.
	needsOnlyCost bool
	cost          Cost
	items         []item
	count         int64
	err           error
	queued        queuedRead
}

var pointReads = sync.Pool{New: func() any {
	read := new(pointRead)
	read.queued.execute = read.execute
	return read
}}

// isPoint reports whether q reads one key, and needs no sort.
func (q *rangeQuery) isPoint() bool { return q.keys.IsSingleKey() && !q.isSorted() }

// readPoint runs query. The caller must release the result, which pins the values that it has not copied.
func (s *Store) readPoint(scratch *Scratch, query *rangeQuery, needsOnlyCost bool) *pointRead {
	read := pointReads.Get().(*pointRead)
	read.session = session{Store: s, mode: modeRead, isPoint: true, buffer: byteBuffer{scratch: scratch}}
	read.query, read.needsOnlyCost = *query, needsOnlyCost
	s.mutex.runRead(&read.queued)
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
