package mvcc

import (
	"encoding/binary"
	"slices"

	"steadykv.example/steadykv/internal/base/wire"
)

// A member that imports again before its backfill ends has several gaps in its history. Each
// ends at a cutover, at which the member has every key's latest version, so each can be backfilled
// by itself, from another source. Only the lowest one is requested and reported.

// maxAppliedIntervals bounds transferState.appliedIntervals. A further interval counts as part of the last gap.
const maxAppliedIntervals = 4096

// appliedInterval is the revisions above cutoverRevision, up to lastRevision, that the member applied from the log between two imports.
type appliedInterval struct {
	cutoverRevision, lastRevision int64
}

// addAppliedInterval returns the appliedIntervals of an import that starts at revision.
func (t *transferState) addAppliedInterval(revision int64) []appliedInterval {
	if t.history == nil || revision == t.cutoverRevision || len(t.appliedIntervals) == maxAppliedIntervals {
		return t.appliedIntervals
	}
	return append(slices.Clip(t.appliedIntervals), appliedInterval{t.cutoverRevision, revision})
}

// getLowestGapEnd returns the last revision of the lowest gap.
func (t *transferState) getLowestGapEnd() int64 {
	if len(t.appliedIntervals) == 0 {
		return t.cutoverRevision
	}
	return t.appliedIntervals[0].cutoverRevision
}

// skipFinishedGaps moves the backfill past each gap but the last that is backfilled or below compactRevision.
func (t *transferState) skipFinishedGaps(compactRevision int64) {
	for ; len(t.appliedIntervals) > 0; t.appliedIntervals = t.appliedIntervals[1:] {
		interval := t.appliedIntervals[0]
		if t.history.getLowestRevision() < interval.cutoverRevision {
			if compactRevision <= interval.cutoverRevision {
				return
			}
			t.historyFloor = max(t.historyFloor, interval.cutoverRevision+1)
		}
		t.history, t.cursor = newRangeMap(interval.lastRevision), scanCursor{}
	}
}

// appendAppliedIntervals encodes nothing without intervals, and otherwise their count and both uvarint revisions of each.
func (t *transferState) appendAppliedIntervals(destination []byte) []byte {
	if len(t.appliedIntervals) > 0 {
		destination = binary.AppendUvarint(destination, uint64(len(t.appliedIntervals)))
	}
	for _, interval := range t.appliedIntervals {
		destination = binary.AppendUvarint(binary.AppendUvarint(destination, uint64(interval.cutoverRevision)), uint64(interval.lastRevision))
	}
	return destination
}

// readAppliedIntervals decodes the rest of reader, after the other fields of t.
func (t *transferState) readAppliedIntervals(reader *wire.Reader) {
	if reader.Remaining() == 0 {
		return
	}
	previousRevision := int64(0)
	for index := range reader.Count() {
		interval := appliedInterval{readRevision(reader), readRevision(reader)}
		if t.history == nil || index == maxAppliedIntervals || interval.cutoverRevision < previousRevision ||
			interval.lastRevision <= interval.cutoverRevision || !t.isImporting && interval.lastRevision > t.cutoverRevision {
			reader.Fail("applied intervals are out of order, too many or without a gap")
			return
		}
		t.appliedIntervals, previousRevision = append(t.appliedIntervals, interval), interval.lastRevision
	}
}
