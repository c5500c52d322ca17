package watch

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"steadykv.example/steadykv/internal/base/keyrange"
)

// scanSet holds the scans between their steps.
//
// In round robin alone, scans keep their distances and each reads every change, so none
// finishes once their number times the write rate exceeds the speed of a scan. The sweep
// therefore follows one scan from the oldest cursor to the dispatcher, and merges it with
// each one that it reaches.
type scanSet struct {
	mutex sync.Mutex
	// scans is ordered by cursor, without duplicates.
	scans []*scan
	// retries has the scans whose last read failed. They take no other readers.
	retries fifo[*scan]
	// minCursors selects the next scan of the sweep and of round robin.
	minCursors [stepKindCount]int64
}

func (t *scanSet) search(cursor int64) (index int, isFound bool) {
	return slices.BinarySearchFunc(t.scans, cursor, func(c *scan, cursor int64) int { return cmp.Compare(c.cursor, cursor) })
}

// addReader adds r to a scan that is at most one page behind it, or to a new one.
func (t *scanSet) addReader(h *Hub, keys keyrange.Range, r reader) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index, _ := t.search(r.nextRevision + 1)
	if index > 0 && r.nextRevision-t.scans[index-1].cursor < int64(h.config.MaxStepChanges) {
		index--
	} else {
		t.scans = slices.Insert(t.scans, index, h.newScan(r.nextRevision))
	}
	t.scans[index].addReader(keys, r)
}

func (t *scanSet) addRetry(c *scan) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.retries.push(c)
}

// takeScan removes the scan for a step of kind, or returns nil. endRevision is the cursor
// of the next scan, at which the step must stop so that the two can merge.
func (t *scanSet) takeScan(kind stepKind) (c *scan, endRevision int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case kind == stepRetry && t.retries.getLength() > 0:
		return t.retries.pop(), math.MaxInt64
	case kind == stepRetry || len(t.scans) == 0:
		return nil, 0
	}
	index, _ := t.search(t.minCursors[kind])
	index %= len(t.scans)
	c, endRevision = t.scans[index], math.MaxInt64
	t.scans = slices.Delete(t.scans, index, index+1)
	if index < len(t.scans) {
		endRevision = t.scans[index].cursor
	}
	return c, endRevision
}

// returnScan follows a successful step.
func (t *scanSet) returnScan(c *scan, kind stepKind) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.minCursors[kind] = c.cursor
	if kind == stepRoundRobin && c.readerCount > 0 {
		t.minCursors[kind]++
	}
	switch index, isFound := t.search(c.cursor); {
	case c.readerCount == 0:
	case isFound:
		t.scans[index] = mergeScans(t.scans[index], c)
	default:
		t.scans = slices.Insert(t.scans, index, c)
	}
}

func (t *scanSet) hasScans() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.scans) > 0
}
