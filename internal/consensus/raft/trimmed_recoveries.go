package raft

import (
	"fmt"
	"slices"

	"steadykv.example/steadykv/internal/base/wire"
)

// listRecoveries returns trimmedRecoveries, and the entries in memory up to maxIndex that skipped terms. The result is immutable.
func (l *memoryLog) listRecoveries(maxIndex uint64) []RecoveryEntry {
	recoveries := slices.Clip(l.trimmedRecoveries)
	for index := l.baseIndex; len(recoveries) < maxEarlierRecoveries; {
		index = max(index, l.findLastPossibleMatch(maxIndex, l.getTerm(index)+minSkippedTerms-1)) + 1
		if index > maxIndex {
			break
		}
		if entry := (RecoveryEntry{index, l.getTerm(index), l.getTerm(index - 1)}); MaySpanRecovery(entry.PreviousTerm, entry.Term) {
			recoveries = append(recoveries, entry)
		}
	}
	return recoveries
}

// setTrimmedRecoveries follows a reset of the log, and keeps those of recoveries that its base can follow.
func (l *memoryLog) setTrimmedRecoveries(recoveries []RecoveryEntry) {
	l.trimmedRecoveries = nil
	for _, entry := range recoveries {
		isTrimmed := entry.Index <= l.baseIndex && entry.Term <= l.baseTerm
		if isTrimmed && !slices.Contains(l.trimmedRecoveries, entry) && len(l.trimmedRecoveries) < maxEarlierRecoveries {
			l.trimmedRecoveries = append(l.trimmedRecoveries, entry)
		}
	}
}

// restoreRecoveries is setTrimmedRecoveries for a stored list, which may be outdated. If an
// unlisted recovery precedes the base, it may have abandoned the listed ones. A full list omits later recoveries anyway.
func (l *memoryLog) restoreRecoveries(stored []RecoveryEntry) {
	isLatest := func(entry RecoveryEntry) bool { return !MaySpanRecovery(entry.Term, l.baseTerm) }
	if len(stored) == maxEarlierRecoveries || slices.ContainsFunc(stored, isLatest) {
		l.setTrimmedRecoveries(stored)
	}
}

// EncodeRecoveries returns the following.
//
//	count uvarint | for each entry: index uvarint | term uvarint | previous term uvarint
func EncodeRecoveries(recoveries []RecoveryEntry) []byte {
	return appendRecoveryEntries(nil, recoveries)
}

// DecodeRecoveries is the inverse of EncodeRecoveries.
func DecodeRecoveries(data []byte) ([]RecoveryEntry, error) {
	reader := wire.NewReader(data)
	recoveries := readRecoveryEntries(reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode recovery entries: %w", err)
	}
	return recoveries, nil
}
