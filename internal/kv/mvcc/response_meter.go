package mvcc

import "errors"

const (
	// maxResponseWork is above the work of any response that MeasureTxn admits, with its repeated scans.
	maxResponseWork = 1 << 22
	// The keys of all Results that await Response may take 1/waitingItemsDivisor of Config.MemoryBytes,
	// which is more than the calls can have reserved for them.
	waitingItemsDivisor = 2
)

// errResponseTooExpensive fails the response of a transaction, and never its writes.
var errResponseTooExpensive = errors.New("its ranges read far more keys than when it was proposed")

// responseMeter bounds the ranges of one transaction on the member that responds. It counts what
// an EntryBudget cannot, because that differs between members: history, tombstones and memory.
type responseMeter struct {
	work int64
	// itemBytes is the memory of the items, without their keys.
	itemBytes int64
	// cost is the sum of stepResult.measure. Only a read-only transaction counts it.
	cost Cost
}

// collectForWrite is collectRange for a transaction of the log. One range can exceed the bounds, and is then the last.
func (t *transaction) collectForWrite(query *rangeQuery, currentRevision int64) (items []item, count int64, err error) {
	if query.keys.IsSingleKey() {
		return t.collectRange(query, currentRevision)
	}
	meter := &t.response
	if meter.work > maxResponseWork {
		return nil, 0, errResponseTooExpensive
	}
	startWork := t.getTotalWork()
	items, count, err = t.collectRange(query, currentRevision)
	meter.work += t.getTotalWork() - startWork + int64(len(items))*copyWork
	meter.itemBytes += int64(cap(items)) * sortItemBytes
	if heldBytes := t.getHeldBytes(); heldBytes > uncountedResultBytes && heldBytes+t.waitingItemBytes.Load() > t.memoryLimit.maxBytes/waitingItemsDivisor {
		return nil, 0, errResponseTooExpensive
	}
	return items, count, err
}

// getHeldBytes returns the memory of what t has copied for its response, or 0 if it has no range of several keys.
func (t *transaction) getHeldBytes() int64 {
	if t.response.itemBytes == 0 {
		return 0
	}
	return t.response.itemBytes + int64(t.buffer.totalBytes)
}

// checkReservedStep returns a *ReservationError once the steps of a read-only transaction exceed Scratch.MaxResponseBytes.
func (t *transaction) checkReservedStep(step *stepResult) error {
	scratch := t.buffer.scratch
	if scratch == nil || scratch.MaxResponseBytes == 0 {
		return nil
	}
	step.measure(&t.response.cost, step.query.dropExcess(step.items))
	if t.response.cost.GetTotalBytes() > scratch.MaxResponseBytes {
		return &ReservationError{t.response.cost}
	}
	return nil
}
