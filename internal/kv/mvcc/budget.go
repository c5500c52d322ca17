package mvcc

import (
	"hash/crc32"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// These are in units of work, and are part of the result of applying a command from cluster version 5.
const (
	// maxEntryWork is twice what MeasureTxn admits, so only a change since that estimate can exhaust it.
	maxEntryWork = 1 << 21
	// minTxnWork is what a transaction may use, however much the earlier ones of its entry have used.
	minTxnWork = 256
)

// EntryBudget bounds the compares and ranges of all transactions of one entry. The zero value is unused.
//
// It is charged only for what is equal on all members: the number and lengths of live keys, and the
// uncompressed length of a value that every member must read. Tombstones, history, stored lengths and
// the size of a batch differ between members. Writes, and reads of one key, are never charged.
type EntryBudget struct{ usedWork int64 }

// txnBudget is one transaction's part of an EntryBudget. The zero value has no limit.
type txnBudget struct {
	entry *EntryBudget
	// allowedWork is 0 if entry is nil.
	allowedWork, usedWork int64
}

func (b *EntryBudget) beginTxn() txnBudget {
	if b == nil {
		return txnBudget{}
	}
	return txnBudget{entry: b, allowedWork: max(maxEntryWork-b.usedWork, minTxnWork)}
}

func (b *txnBudget) isLimited() bool { return b.entry != nil }

// charge adds work, and reports whether the transaction may continue.
func (b *txnBudget) charge(work int64) bool {
	b.usedWork += work
	return b.usedWork <= b.allowedWork || !b.isLimited()
}

// getError returns nil unless a charge has failed. A transaction that may fit another entry gets a retryable error.
func (b *txnBudget) getError() error {
	switch {
	case b.usedWork <= b.allowedWork || !b.isLimited():
		return nil
	case b.allowedWork < maxEntryWork/2:
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	return ErrTxnTooExpensive
}

// finish charges the entry for the work that was done, which a failed charge was not.
func (b *txnBudget) finish() {
	if b.isLimited() {
		b.entry.usedWork += min(b.usedWork, b.allowedWork)
	}
}

// getVisitWork returns the work of visiting key in a scan, which verifies its hash.
func getVisitWork(key []byte) int64 { return 1 + int64(len(key)/bytesPerWork) }

// chargeComparedKeys charges for all keys of a compare of values, because evaluateValues scans ahead of its result.
func (t *transaction) chargeComparedKeys(compare *comparison) error {
	if !t.budget.isLimited() || compare.keys.IsSingleKey() {
		return nil
	}
	err := t.scanKeys(compare.keys, t.baseRevision, func(keyID uint32, key []byte) bool {
		return t.findLiveVersion(keyID, t.baseRevision) == nil || t.budget.charge(getVisitWork(key)+valueCompareWork)
	})
	if err != nil {
		return err
	}
	return t.budget.getError()
}

// chargeComparedValue charges for one value that digests do not decide. A compare of one key
// is charged only beyond its operand, whose length the command's own length bounds.
func (t *transaction) chargeComparedValue(compare *comparison, valueBytes int) error {
	if compare.keys.IsSingleKey() {
		valueBytes = max(valueBytes-len(compare.value), 0)
	}
	t.budget.charge(int64(valueBytes / bytesPerWork))
	return t.budget.getError()
}

// chargeRange charges for a range. Unless it has a filter and a limit, only the member that responds visits its keys.
// The charge is at most what MeasureTxn counts in the same state. responseMeter bounds the rest.
func (t *transaction) chargeRange(query *rangeQuery) error {
	isHistorical := query.revision > 0
	if !t.budget.isLimited() || query.keys.IsSingleKey() || query.isCountOnly && !isHistorical {
		return nil
	}
	work := t.countLatest(query.keys)
	switch scanLimit := query.getScanLimit(); {
	case isHistorical || query.selectsExtremum():
	case !query.hasFilters():
		work = min(work, scanLimit) * (1 + copyWork)
	case scanLimit < work:
		return t.chargeFilteredKeys(query, scanLimit)
	}
	t.budget.charge(work)
	return t.budget.getError()
}

// chargeFilteredKeys charges for the live keys up to the last of matchCount matches, which one change can move to the end of the range.
func (t *transaction) chargeFilteredKeys(query *rangeQuery, matchCount int64) error {
	err := t.scanKeys(query.keys, t.baseRevision, func(keyID uint32, key []byte) bool {
		version := t.findLiveVersion(keyID, t.baseRevision)
		if version == nil {
			return true
		}
		if query.matches(version) {
			matchCount--
		}
		return t.budget.charge(getVisitWork(key)) && matchCount > 0
	})
	if err != nil {
		return err
	}
	return t.budget.getError()
}

// digestComparison evaluates a compare of values from digests, where they suffice.
type digestComparison struct {
	*comparison
	operandDigest uint32
}

func newDigestComparison(compare *comparison) digestComparison {
	return digestComparison{compare, crc32.Checksum(compare.value, castagnoli)}
}

// evaluate is decided if the digests prove that the value of record differs from the operand, and the order is known or irrelevant.
func (c digestComparison) evaluate(record *versionRecord) (holds, isDecided bool) {
	// A value with another digest than the empty operand's is not empty, so it follows that.
	return c.accepts(1), c.operandDigest != record.digest && (len(c.value) == 0 || c.accepts(1) == c.accepts(-1))
}
