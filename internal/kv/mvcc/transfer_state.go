package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"steadykv.example/steadykv/internal/base/wire"
)

const (
	// maxSyncedRanges and maxSyncedRangeBytes bound a rangeMap, which every
	// catch-up request and checkpoint carries.
	maxSyncedRanges     = 256
	maxSyncedRangeBytes = 4 << 20
	// minMergeableRanges is the shortest rangeMap that mergeClosest accepts.
	minMergeableRanges = 4
)

// syncedRange covers the keys from start up to the next range's start.
type syncedRange struct {
	start    []byte
	revision int64
}

// rangeMap assigns a revision to every key. The first start is empty. A value
// is never modified, so copies can share it.
type rangeMap []syncedRange

func newRangeMap(revision int64) rangeMap { return rangeMap{{revision: revision}} }

// find returns the index of the range that contains key.
func (m rangeMap) find(key []byte) int {
	index, isFound := slices.BinarySearchFunc(m, key, func(r syncedRange, key []byte) int { return bytes.Compare(r.start, key) })
	if !isFound {
		index--
	}
	return index
}

// assign returns a map in which [start, end) has revision. An empty end is unbounded.
func (m rangeMap) assign(start, end []byte, revision int64) rangeMap {
	if len(end) > 0 && bytes.Compare(start, end) >= 0 {
		return m
	}
	prefixCount := m.find(start)
	if !bytes.Equal(m[prefixCount].start, start) {
		prefixCount++
	}
	result := append(slices.Clone(m[:prefixCount]), syncedRange{bytes.Clone(start), revision})
	if len(end) > 0 {
		last := m.find(end)
		result = append(append(result, syncedRange{bytes.Clone(end), m[last].revision}), m[last+1:]...)
	}
	result = slices.CompactFunc(result, func(a, b syncedRange) bool { return a.revision == b.revision })
	for len(result) > maxSyncedRanges || len(result) >= minMergeableRanges && result.countKeyBytes() > maxSyncedRangeBytes {
		result = result.mergeClosest(end)
	}
	return result
}

func (m rangeMap) countKeyBytes() (total int) {
	for _, r := range m {
		total += len(r.start)
	}
	return total
}

// mergeClosest joins two adjacent ranges at the lower revision, which is safe
// and repeats a little transfer. It keeps the boundary at keptStart, and
// compares each pair with the next range so that merged ranges stay even.
func (m rangeMap) mergeClosest(keptStart []byte) rangeMap {
	best, bestSpan := 0, int64(math.MaxInt64)
	for i := 0; i+2 < len(m); i++ {
		span := max(m[i].revision, m[i+1].revision, m[i+2].revision) - min(m[i].revision, m[i+1].revision, m[i+2].revision)
		if span < bestSpan && !bytes.Equal(m[i+1].start, keptStart) {
			best, bestSpan = i, span
		}
	}
	m[best].revision = min(m[best].revision, m[best+1].revision)
	return slices.Delete(m, best+1, best+2)
}

func (m rangeMap) getLowestRevision() int64 {
	return slices.MinFunc(m, func(a, b syncedRange) int { return cmp.Compare(a.revision, b.revision) }).revision
}

func (m rangeMap) isUniform(revision int64) bool { return len(m) == 1 && m[0].revision == revision }

// appendTo encodes a count and then each start and uvarint revision.
func (m rangeMap) appendTo(destination []byte) []byte {
	destination = binary.AppendUvarint(destination, uint64(len(m)))
	for _, r := range m {
		destination = binary.AppendUvarint(wire.AppendBytes(destination, r.start), uint64(r.revision))
	}
	return destination
}

func readRangeMap(reader *wire.Reader) (m rangeMap) {
	for i := range reader.Count() {
		r := syncedRange{start: bytes.Clone(reader.Bytes()), revision: readRevision(reader)}
		if i == 0 && len(r.start) > 0 || i > 0 && bytes.Compare(r.start, m[i-1].start) <= 0 || i > maxSyncedRanges {
			reader.Fail("ranges are out of order or too many")
			return nil
		}
		m = append(m, r)
	}
	return m
}

func (c scanCursor) appendTo(destination []byte) []byte {
	return appendChangeID(wire.AppendBytes(destination, c.key), c.newer)
}

func readCursor(reader *wire.Reader) scanCursor {
	return scanCursor{key: bytes.Clone(reader.Bytes()), newer: readChangeID(reader)}
}

// transferState is the durable progress of catch-up. Its slices are never
// modified below their length, so a copy is a snapshot.
type transferState struct {
	// isImporting is set from the first chunk of current state to the cutover.
	isImporting bool
	// current has, while importing, a revision per key such that the key's
	// latest version is the source's at that revision or a later one.
	current rangeMap
	// highestRevision is the highest revision of an imported chunk.
	highestRevision int64
	// cursor is where the next chunk starts, in either phase.
	cursor scanCursor
	// staged holds the parts of the cutover's metadata.
	staged []byte

	// history has, while a backfill is pending, a revision per key up to which
	// its chain is complete. It is nil otherwise.
	history rangeMap
	// cutoverRevision is the end of the last gap in history.
	cutoverRevision int64
	// historyFloor is the highest compact revision of a source of history. This
	// member may reach that compaction later, and has gaps below it until then.
	historyFloor int64
	// appliedIntervals separate the gaps, in ascending order. They exist from cluster version 3.
	appliedIntervals []appliedInterval
}

// hasChangesFrom reports whether the events from revision on are complete,
// with their previous values.
func (t *transferState) hasChangesFrom(revision int64) bool {
	return revision > t.cutoverRevision || t.history == nil && max(revision, 0) >= t.historyFloor
}

// hasChangesBetween is hasChangesFrom for the revisions first to last, which may lie below the gap.
func (t *transferState) hasChangesBetween(first, last int64) bool {
	return t.hasChangesFrom(first) || t.history != nil && last <= t.history.getLowestRevision() && first >= t.historyFloor
}

func (t *transferState) hasStateAt(revision int64) bool {
	return revision == t.cutoverRevision || t.hasChangesFrom(revision)
}

// discardCompactedGap ends a backfill that a compaction has made unnecessary.
func (r *Receiver) discardCompactedGap() {
	if t := &r.transferState; !t.isImporting && t.cutoverRevision > 0 && r.store.CompactRevision() > t.cutoverRevision {
		r.store.retention.markDiscarded(t.cutoverRevision + 1)
		*t = transferState{}
	} else if !t.isImporting && len(t.appliedIntervals) > 0 {
		r.endCompleteBackfill()
	}
}

// appendTo encodes every field but staged, in order.
func (t *transferState) appendTo(destination []byte) []byte {
	destination = t.current.appendTo(wire.AppendBool(destination, t.isImporting))
	destination = t.cursor.appendTo(binary.AppendUvarint(destination, uint64(t.highestRevision)))
	destination = binary.AppendUvarint(t.history.appendTo(destination), uint64(t.cutoverRevision))
	return t.appendAppliedIntervals(binary.AppendUvarint(destination, uint64(t.historyFloor)))
}

func readTransferState(reader *wire.Reader) transferState {
	t := transferState{
		isImporting: reader.Bool(), current: readRangeMap(reader), highestRevision: readRevision(reader), cursor: readCursor(reader),
		history: readRangeMap(reader), cutoverRevision: readRevision(reader), historyFloor: readRevision(reader),
	}
	t.readAppliedIntervals(reader)
	if t.isImporting && (t.current == nil || t.history == nil) {
		reader.Fail("import without ranges")
	}
	return t
}

// HasCompleteHistory reports whether no import or backfill is pending.
func (s *Store) HasCompleteHistory() (isComplete bool) {
	s.mutex.runShortRead(func() { isComplete = !s.transfer.isImporting && s.transfer.hasChangesFrom(max(s.CompactRevision(), 1)) })
	return isComplete
}

// GetHistoryGap returns the first and last revision of the lowest gap of a pending
// backfill, or zeros without one and during an import. A compaction above last ends that gap.
func (s *Store) GetHistoryGap() (first, last int64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.transfer.history == nil || s.transfer.isImporting {
		return 0, 0
	}
	return s.transfer.history.getLowestRevision() + 1, s.transfer.getLowestGapEnd()
}

// IsImporting reports whether the content is between two consistent states.
func (s *Store) IsImporting() (isImporting bool) {
	s.mutex.runShortRead(func() { isImporting = s.transfer.isImporting })
	return isImporting
}
