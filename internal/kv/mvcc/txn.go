package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wire"
)

// maxKeptLockWork bounds a series of transactions to about half a millisecond.
const maxKeptLockWork = 384

// maxTxnDepth is protobuf's own limit on nesting, so no request exceeds it.
const maxTxnDepth = 10000

// The applier repeats a failed read for about 30 s. The member then stops, and its restart replays the entry.
const (
	maxCompareRetries = 600
	compareRetryDelay = 50 * time.Millisecond
)

// ApplyOptions is the context of one ApplyTxn.
type ApplyOptions struct {
	NeedsResponse bool             // build a Result
	HasLease      func(int64) bool // nil accepts every lease
	// Rejection, unless nil, is returned instead of any change. The compares are evaluated first, because CompareResults records them.
	Rejection error
	// KeepsLock lets ApplyTxn return with the store locked, so that a series of
	// transactions waits for readers once. The caller must call ReleaseLock
	// before it blocks or calls any other method that locks. Until then Revision may omit the series.
	KeepsLock bool
	// DigestPolicy applies to compares of lost values.
	DigestPolicy DigestPolicy
	// CompareHints decide compares of unreadable values.
	CompareHints CompareHints
	// CompareResults, unless nil, records or supplies the results of value compares.
	CompareResults *CompareResults
	// MaxComparedKeys, unless 0, fails a transaction once its successful compares have covered more keys.
	MaxComparedKeys int
	// Budget, unless nil, is that of the transaction's entry.
	Budget *EntryBudget
}

// ApplyTxn executes encoded, whose first byte is at address. The Result is nil
// unless options.NeedsResponse. An error changes nothing. On an open store that
// is not importing, and after PrepareTxn, it is the same on all members.
func (s *Store) ApplyTxn(encoded []byte, address uint64, options ApplyOptions) (*Result, error) {
	t := transaction{session: session{Store: s, mode: modeApply}, options: options, address: address, budget: options.Budget.beginTxn()}
	t.lock()
	defer t.end()
	if err := t.captureBase(); err != nil {
		return nil, err
	}
	s.stats.AppliedBytes += int64(len(encoded))
	t.steps = s.plan[:0]
	result, err := t.run(encoded)
	t.budget.finish()
	clear(t.steps) // drops the references to encoded
	s.plan, s.lastApplyWork = t.steps, t.work
	if options.KeepsLock && t.work < maxKeptLockWork {
		s.keptLockWork, t.isLocked = t.work+1, false
	}
	return result, err
}

// ReleaseLock unlocks the store if an ApplyTxn with KeepsLock left it locked.
// Only the goroutine that applies transactions may call it.
func (s *Store) ReleaseLock() {
	if s.keptLockWork > 0 {
		s.keptLockWork = 0
		s.publishApplied()
		s.mutex.Unlock()
	}
}

// ReadTxn executes a request for which IsReadOnly is true.
func (s *Store) ReadTxn(request *pb.TxnRequest) (*pb.TxnResponse, error) {
	return s.ReadTxnInto(nil, request)
}

// ReadTxnInto is ReadTxn with the response in the memory of scratch.
func (s *Store) ReadTxnInto(scratch *Scratch, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if !IsReadOnly(request) {
		return nil, errors.New("mvcc: ReadTxn was given an operation other than Range")
	}
	encoded := AppendTxn(scratch.AllocateBytes(EstimateTxnBytes(request))[:0], request)
	x, err := s.beginRead(scratch)
	t := transaction{session: x, options: ApplyOptions{NeedsResponse: true}}
	defer t.end()
	if err != nil {
		return nil, err
	}
	result, err := t.run(encoded)
	if err != nil {
		return nil, err
	}
	t.unlock()
	return result.ResponseInto(scratch)
}

// transaction plans, checks and executes one encoded Txn.
type transaction struct {
	session
	options ApplyOptions
	address uint64
	// steps are the operations of the taken branches, in prefix order.
	steps []operation
	// comparedKeyCount is the sum of countComparedKeys.
	comparedKeyCount int
	budget           txnBudget
	response         responseMeter
}

func readTxnVersion(reader *wire.Reader) *wire.Reader {
	if reader.Byte() != txnFormatVersion {
		reader.Fail("unsupported transaction format version")
	}
	return reader
}

func (t *transaction) run(encoded []byte) (*Result, error) {
	reader := readTxnVersion(wire.NewReader(encoded))
	if err := t.planTxn(reader, true, 0); err != nil {
		return nil, err
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("mvcc: decode transaction: %w", err)
	}
	if results := t.options.CompareResults; results != nil {
		results.TxnCount++
	}
	if t.options.Rejection != nil {
		return nil, t.options.Rejection
	}
	for i := range t.steps {
		if err := t.checkStep(&t.steps[i]); err != nil {
			return nil, err
		}
	}
	return t.execute()
}

// planTxn decodes a txn. If isTaken, it evaluates the compares and adds the txn
// and its taken branch to steps. Nothing has been written yet, so nested
// compares see the state before the transaction.
func (t *transaction) planTxn(reader *wire.Reader, isTaken bool, depth int) (err error) {
	if depth > maxTxnDepth {
		reader.Fail("transaction nesting is too deep")
	}
	succeeded := true
	for range reader.Count() {
		compare := readComparison(reader)
		if results := t.options.CompareResults; results != nil && compare.target == pb.Compare_VALUE {
			results.HasCompares = true
		}
		if isTaken && succeeded {
			if succeeded, err = t.evaluate(&compare); err != nil {
				return err
			}
		}
	}
	for _, isSuccessBranch := range [2]bool{true, false} {
		count := reader.Count()
		isBranchTaken := isTaken && succeeded == isSuccessBranch
		if isBranchTaken {
			t.steps = append(t.steps, operation{kind: kindTxn, succeeded: succeeded, childCount: count})
		}
		for range count {
			var step operation
			step.read(reader)
			if step.kind == kindTxn {
				if err := t.planTxn(reader, isBranchTaken, depth+1); err != nil {
					return err
				}
			} else if isBranchTaken && reader.Err() == nil {
				t.steps = append(t.steps, step)
			}
		}
	}
	return nil
}

// accepts reports whether order, the sign of actual minus operand, satisfies c.
func (c *comparison) accepts(order int) bool {
	switch c.result {
	case pb.Compare_EQUAL:
		return order == 0
	case pb.Compare_NOT_EQUAL:
		return order != 0
	case pb.Compare_GREATER:
		return order > 0
	case pb.Compare_LESS:
		return order < 0
	}
	return true
}

func (c *comparison) acceptsVersion(version *versionRecord) bool {
	var actual int64
	switch c.target {
	case pb.Compare_VERSION:
		actual = version.version
	case pb.Compare_CREATE:
		actual = version.createRevision
	case pb.Compare_MOD:
		actual = version.modRevision
	case pb.Compare_LEASE:
		actual = version.lease
	}
	return c.accepts(cmp.Compare(actual, c.number))
}

// evaluate reports whether compare holds for every live key in its range.
func (t *transaction) evaluate(compare *comparison) (holds bool, err error) {
	var keyCount int
	if compare.target == pb.Compare_VALUE {
		holds, keyCount, err = t.evaluateValuesOnce(compare)
	} else {
		holds, keyCount, err = t.evaluateNumbers(compare)
	}
	if holds && err == nil {
		err = t.countComparedKeys(keyCount)
	}
	return holds, err
}

func (t *transaction) evaluateNumbers(compare *comparison) (holds bool, keyCount int, err error) {
	err = t.scanKeys(compare.keys, t.baseRevision, func(keyID uint32, key []byte) bool {
		version := t.findLiveVersion(keyID, t.baseRevision)
		if version == nil {
			return true
		}
		holds, keyCount = compare.acceptsVersion(version), keyCount+1
		return compare.keys.IsSingleKey() || t.budget.charge(getVisitWork(key)) && holds
	})
	if keyCount == 0 {
		holds = compare.acceptsVersion(&versionRecord{})
	}
	if err == nil {
		err = t.budget.getError()
	}
	return holds, keyCount, err
}

// evaluateValues reads the values that PrepareTxn has not made resident. It holds one batch of keys at a time.
// With a budget, it reads and charges those that digests do not decide, in key order, up to the first key that fails.
func (t *transaction) evaluateValues(compare *comparison) (holds bool, keyCount int, err error) {
	var items []item
	digests := newDigestComparison(compare)
	for keys := compare.keys; ; items = items[:0] {
		var nextKey []byte
		err = t.scanKeys(keys, t.baseRevision, func(keyID uint32, key []byte) bool {
			version := t.findLiveVersion(keyID, t.baseRevision)
			if version == nil {
				return true
			}
			if len(items) == t.config.BatchKeys {
				nextKey = bytes.Clone(key)
				return false
			}
			isDecided := false
			keyCount++
			if t.budget.isLimited() {
				holds, isDecided = digests.evaluate(version)
			} else if t.mode == modeApply && version.isMissing() && version.condition == conditionLost {
				holds, isDecided = t.compareWithoutValue(version, compare, t.options.DigestPolicy)
			}
			if !isDecided {
				holds, items = true, append(items, item{record: *version})
				t.work += valueCompareWork + int(version.estimateValueBytes()/bytesPerWork)
			}
			return holds
		})
		if err != nil || !holds && !t.budget.isLimited() || len(items) == 0 && nextKey == nil {
			return holds, keyCount, err
		}
		work, itemsHold := t.work, true
		lockErr := t.runUnlocked(func() {
			for i := 0; i < len(items) && itemsHold && err == nil; i++ {
				itemsHold, err = t.compareValue(items[i:i+1], compare)
				items[i].stored = nil
			}
		})
		holds = holds && itemsHold
		if t.mode == modeRead {
			t.work = work // for the Governor
		}
		err = cmp.Or(lockErr, err)
		if err != nil || !holds || nextKey == nil {
			return holds, keyCount, err
		}
		keys.Key = nextKey
	}
}

// compareValue evaluates compare for the only element of items. The caller holds no lock.
func (t *transaction) compareValue(items []item, compare *comparison) (holds bool, err error) {
	err = t.fetcher.fetchValues(items)
	// PrepareTxn leaves values beyond the memory limit on the disk, and an entry that has begun cannot be repeated.
	for i := 0; i < maxCompareRetries && t.mode == modeApply && vfs.IsTransient(err); i++ {
		time.Sleep(compareRetryDelay)
		err = t.fetcher.fetchValues(items)
	}
	if err == nil {
		value, err := items[0].decodeValue(&byteBuffer{})
		if err == nil {
			err = t.chargeComparedValue(compare, len(value))
		}
		return compare.accepts(bytes.Compare(value, compare.value)), err
	}
	// The condition has changed since PrepareTxn, and an entry cannot wait once it has begun.
	if t.mode == modeApply && errors.Is(err, ErrCorrupted) {
		if hint, isFound := t.options.CompareHints.findHint(&items[0].record, compare); isFound {
			return compare.accepts(hint.order), t.chargeComparedValue(compare, hint.valueBytes)
		}
		if holds, isDecided := t.loader.compareUnreadableItem(&items[0], compare, t.options.DigestPolicy); isDecided {
			// With a budget, only DigestAssumesEquality decides here, so the value has the operand's length.
			return holds, t.chargeComparedValue(compare, len(compare.value))
		}
	}
	return false, err
}

// checkStep returns the request error that step would cause.
func (t *transaction) checkStep(step *operation) error {
	switch step.kind {
	case kindRange:
		if revision := step.query.revision; revision > t.baseRevision {
			return rpctypes.ErrGRPCFutureRev
		} else if revision != 0 && t.isCompacted(revision) {
			return rpctypes.ErrGRPCCompacted
		}
		return t.chargeRange(&step.query)
	case kindPut:
		if step.lease != 0 && t.options.HasLease != nil && !t.options.HasLease(step.lease) {
			return rpctypes.ErrGRPCLeaseNotFound
		}
		if step.flags&(flagIgnoreValue|flagIgnoreLease) != 0 && t.findLiveVersion(t.findKeyAgain(step.query.keys.Key), latestRevision) == nil {
			return rpctypes.ErrGRPCKeyNotFound
		}
	}
	return nil
}

// getCurrentRevision includes the session's own unpublished changes.
func (x *session) getCurrentRevision() int64 {
	if x.mode == modeApply && x.pendingChanges > 0 {
		return x.baseRevision + 1
	}
	return x.baseRevision
}

// execute fails only if the store is closed meanwhile. A read that this member
// cannot serve fails the response, never the writes.
func (t *transaction) execute() (*Result, error) {
	var result *Result
	if t.options.NeedsResponse {
		result = newResult(t.Store, len(t.steps))
	}
	for i := range t.steps {
		step := &t.steps[i]
		outcome := stepResult{kind: step.kind, succeeded: step.succeeded, count: int64(step.childCount)}
		needsPrevious := result != nil && step.flags&flagPreviousValue != 0
		var err error
		switch {
		case step.kind == kindPut:
			outcome.items, err = t.executePut(step, needsPrevious)
		case step.kind == kindDelete:
			outcome.items, outcome.count, err = t.executeDelete(step, needsPrevious)
		case step.kind == kindRange && t.mode == modeRead:
			outcome.query = new(step.query)
			if outcome.items, outcome.count, err = t.collectRange(&step.query, t.baseRevision); err == nil {
				err = t.checkReservedStep(&outcome)
			}
		case step.kind == kindRange && result != nil && result.err == nil:
			outcome.query = new(step.query)
			outcome.items, outcome.count, err = t.collectForWrite(&step.query, t.getCurrentRevision())
			if err != nil && t.checkStore() == nil {
				result.err, err = err, nil
			}
		}
		if err != nil {
			return nil, err
		}
		if result != nil {
			outcome.revision = t.getCurrentRevision()
			result.steps = append(result.steps, outcome)
		}
	}
	revision := t.getCurrentRevision()
	if revision != t.baseRevision {
		t.finishRevision(revision)
	}
	if result != nil {
		result.revision, result.hasChanges = revision, revision != t.baseRevision
		if result.err != nil {
			result.steps = nil
		} else if t.mode == modeApply {
			result.countCopies(t.buffer.totalBytes, t.getHeldBytes())
			result.pinValues(&t.session)
		}
	}
	return result, nil
}

// makeChange returns a tombstone with the next change ID.
func (x *session) makeChange() versionRecord {
	x.pendingChanges++
	return versionRecord{modRevision: x.baseRevision + 1, sequence: x.pendingChanges - 1}
}

func (t *transaction) executePut(step *operation, needsPrevious bool) (previousItems []item, err error) {
	key, stored := step.query.keys.Key, step.stored
	record := t.makeChange()
	record.createRevision, record.version, record.lease = record.modRevision, 1, step.lease
	record.address, record.length, record.digest = t.address+uint64(step.storedOffset), uint32(len(stored)), step.digest
	if len(stored) > 0 && verifyStoredValue(stored, step.digest) != nil {
		t.keepLoggedValue(record.address, stored)
		record.condition, stored = conditionCorrupted, nil
	}
	keyID := t.findKeyAgain(key)
	if previous := t.findLiveVersion(keyID, latestRevision); previous != nil {
		record.createRevision, record.version = previous.createRevision, previous.version+1
		if step.flags&flagIgnoreLease != 0 {
			record.lease = previous.lease
		}
		if step.flags&flagIgnoreValue != 0 {
			t.repeatCounts.countRepetition(&record, previous)
			stored = t.shareValue(&record, previous)
			t.keptValueBytes += int64(record.length)
		}
		if needsPrevious {
			previousItems = []item{t.copyResponseItem(previous, true)}
		}
	}
	version := t.pushVersion(keyID, key, &record)
	t.setResidentValue(version, stored)
	t.logExistence(version)
	t.stats.PutCount++
	t.recordChange(version, key, stored)
	return previousItems, t.yieldIfDue()
}
