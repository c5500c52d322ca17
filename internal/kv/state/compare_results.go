package state

import (
	"bytes"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// compareResultsVersion precedes mvcc.CompareResults.Encoded in a record. Any other version is ignored.
const compareResultsVersion = 1

// compareLog keeps the results of value compares across a restart. It belongs to the caller of Apply.
type compareLog struct {
	current mvcc.CompareResults
	// hints are those of the current entry, if a value may be unreadable.
	hints mvcc.CompareHints
	// recorded has, by index, the encoded results of entries that an earlier run applied and this one has not.
	recorded     map[uint64][]byte
	appendRecord func(index uint64, record []byte)
	// assumesEquality is set by SetAssumesEqualDigests.
	assumesEquality bool
}

// SetCompareLogger makes Apply call appendRecord after each entry with a value compare, before any
// client can see its effect. appendRecord owns record, and must neither block nor call the Machine.
func (m *Machine) SetCompareLogger(appendRecord func(index uint64, record []byte)) {
	m.compares.appendRecord = appendRecord
}

// RestoreCompareResults makes the entry at index take the results of its value compares from record.
func (m *Machine) RestoreCompareResults(index uint64, record []byte) {
	if len(record) == 0 || record[0] != compareResultsVersion || index <= m.Applied().Index {
		return
	}
	if m.compares.recorded == nil {
		m.compares.recorded = map[uint64][]byte{}
	}
	m.compares.recorded[index] = bytes.Clone(record[1:])
}

func (l *compareLog) beginEntry(entry *raft.Entry) {
	encoded, isRecorded := l.recorded[entry.Index]
	l.current, l.hints = mvcc.CompareResults{Encoded: encoded, IsReplayed: isRecorded}, mvcc.CompareHints{}
}

func (l *compareLog) finishEntry(entry *raft.Entry) {
	delete(l.recorded, entry.Index)
	if l.appendRecord != nil && !l.current.IsReplayed && (l.current.HasCompares || l.hasSkippedCompares(entry)) {
		l.appendRecord(entry.Index, append([]byte{compareResultsVersion}, l.current.Encoded...))
	}
}

// hasSkippedCompares finds the value compares of duplicate or rejected commands, whose values a replay would wait for.
func (l *compareLog) hasSkippedCompares(entry *raft.Entry) bool {
	commandCount := 0
	for range iterateCommands(entry) {
		commandCount++
	}
	if commandCount == l.current.TxnCount {
		return false
	}
	for command := range iterateCommands(entry) {
		if encoded := command.getTxn(); encoded != nil && mvcc.HasValueCompares(encoded) {
			return true
		}
	}
	return false
}
