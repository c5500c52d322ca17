package mvcc

import (
	"cmp"
	"runtime"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Governor admits the work of one read. The store calls it with no lock held, and an error ends the read.
type Governor interface {
	// PaceScan follows each batch of keyCount keys, and may wait.
	PaceScan(keyCount int) error
	// ReserveSort precedes a sort that the measured cost does not include. It needs the memory of cost in addition.
	ReserveSort(cost Cost) error
}

// beginRead is beginSession for a read with the memory and the Governor of scratch, which may be nil.
func (s *Store) beginRead(scratch *Scratch) (session, error) {
	x, err := s.beginSession(modeRead)
	x.buffer.scratch = scratch
	return x, err
}

// getGovernor returns nil if the session has none.
func (x *session) getGovernor() Governor {
	if x.buffer.scratch == nil {
		return nil
	}
	return x.buffer.scratch.Governor
}

// reserveSort precedes the sort that decides a tie of an extremum.
func (x *session) reserveSort(query *rangeQuery, revision int64) error {
	if x.mode == modeApply {
		return nil
	}
	cost, err := x.measureQuery(query, revision, true)
	if err != nil {
		return err
	}
	lockErr := x.runUnlocked(func() {
		if governor := x.getGovernor(); governor != nil {
			err = governor.ReserveSort(cost)
		}
	})
	return cmp.Or(lockErr, err)
}

// MaxComparedKeys is the ApplyOptions.MaxComparedKeys of cluster version 2. It ends a transaction
// whose ranges have changed since MeasureTxn. It is part of the result of applying a command.
const MaxComparedKeys = 1 << 21

// ErrTxnTooExpensive rejects a transaction that would delay all other writes for too long.
var ErrTxnTooExpensive = status.Error(codes.InvalidArgument,
	"steadykv: the compares and ranges of this transaction read more than the equivalent of a million keys; narrow them, or read outside the write")

// countComparedKeys adds live keys for which a compare holds, so the sum is the same on all members.
func (t *transaction) countComparedKeys(keyCount int) error {
	t.comparedKeyCount += keyCount
	if t.options.MaxComparedKeys > 0 && t.comparedKeyCount > t.options.MaxComparedKeys {
		return ErrTxnTooExpensive
	}
	return nil
}

const (
	// The applier copies values into a Result before its caller can reserve them. Beyond
	// uncountedResultBytes each, all Results that await Response hold about maxResultBytes.
	uncountedResultBytes = 8 << 10
	maxResultBytes       = 32 << 20
)

// canCopyIntoResult reports whether the applier may copy the value of version.
func (x *session) canCopyIntoResult(version *versionRecord) bool {
	return x.buffer.totalBytes+int(version.length) <= uncountedResultBytes || x.buffer.totalBytes <= maxApplyCopyBytes && x.resultBytes.Load() < maxResultBytes
}

// resultCopies has the parts of Store.resultBytes and Store.waitingItemBytes that one Result holds.
type resultCopies struct {
	store                *Store
	byteCount, itemBytes atomic.Int64
}

func (c *resultCopies) release() {
	c.store.resultBytes.Add(-c.byteCount.Swap(0))
	c.store.waitingItemBytes.Add(-c.itemBytes.Swap(0))
}

// countCopies counts byteCount and itemBytes until Response or Release is called or, if the call was canceled, r is collected.
func (r *Result) countCopies(byteCount int, itemBytes int64) {
	if byteCount > uncountedResultBytes || itemBytes > uncountedResultBytes {
		r.copies = &resultCopies{store: r.store}
		r.store.waitingItemBytes.Add(r.copies.itemBytes.Add(itemBytes))
		// Any more are keys, which were reserved before the proposal.
		r.store.resultBytes.Add(r.copies.byteCount.Add(int64(min(byteCount, 2*maxApplyCopyBytes))))
		runtime.AddCleanup(r, (*resultCopies).release, r.copies)
	}
}
