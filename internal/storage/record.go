package storage

import (
	"encoding/binary"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/storage/wal"
)

// The first byte of a log record's header is its type. The directory's format
// version covers these layouts:
//
//	type        rest of the header                           data
//	start       consensusState, written first by every run   none
//	hard state  none                                         raft.AppendHardState
//	entry       index uvarint | term uvarint | type byte     the entry's data
//	applied     index uvarint                                none, or that entry's compare results
//	transfer    none                                         a catch-up record
const (
	recordStart byte = iota + 1
	recordHardState
	recordEntry
	recordApplied
	recordTransfer
)

func appendEntryHeader(destination []byte, entry *raft.Entry) []byte {
	destination = binary.AppendUvarint(append(destination, recordEntry), entry.Index)
	return append(binary.AppendUvarint(destination, entry.Term), byte(entry.Type))
}

func appendAppliedHeader(destination []byte, index uint64) []byte {
	return binary.AppendUvarint(append(destination, recordApplied), index)
}

// consensusState is what the log says besides its entries.
type consensusState struct {
	hardState raft.HardState
	// pendingStatus is Open's health status, until a hard state includes it.
	pendingStatus raft.DiskStatus
	// startMarker is the marker's End when the last run began.
	startMarker wal.End
}

func (c *consensusState) setHardState(hardState raft.HardState) {
	c.hardState, c.pendingStatus = hardState, raft.DiskVerified
}

// isStaleAfterUse excludes a directory that has seen no term, because every empty one starts as stale.
func (c consensusState) isStaleAfterUse() bool {
	return c.hardState.Term != 0 && max(c.pendingStatus, c.hardState.DiskStatus) == raft.DiskStale
}

// appendTo appends:
//
//	length uvarint | raft.AppendHardState | status byte | run ID 8 bytes | address 8 bytes
func (c consensusState) appendTo(destination []byte) []byte {
	destination = append(wire.AppendBytes(destination, raft.AppendHardState(nil, c.hardState)), byte(c.pendingStatus))
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(destination, c.startMarker.RunID), c.startMarker.Address)
}

func readConsensusState(reader *wire.Reader) consensusState {
	hardState, err := raft.DecodeHardState(reader.Bytes())
	if err != nil {
		reader.Fail(err.Error())
	}
	return consensusState{hardState, raft.DiskStatus(reader.Byte()), wal.End{RunID: reader.Uint64(), Address: reader.Uint64()}}
}

// recordLocation is where replay finds a record.
type recordLocation struct {
	frameAddress uint64
	address      uint64
}

// logSuffix is a contiguous run of entries that ends where the log ends.
type logSuffix[E interface{ getID() (index, term uint64) }] struct{ pool.ChunkedQueue[E] }

// loadedEntry is an entry with its data.
type loadedEntry struct{ *raft.Entry }

func (e loadedEntry) getID() (index, term uint64) { return e.Index, e.Term }

func (e entryReference) getID() (index, term uint64) { return e.index, e.term }

// countBefore returns the number of entries below index.
func (l *logSuffix[E]) countBefore(index uint64) int {
	if l.Len() == 0 {
		return 0
	}
	firstIndex, _ := l.Get(0).getID()
	return int(min(max(index, firstIndex)-firstIndex, uint64(l.Len())))
}

// add appends entry, and drops the entries that it overwrites.
func (l *logSuffix[E]) add(entry E) {
	index, _ := entry.getID()
	l.Truncate(l.countBefore(index))
	l.Push(entry)
}

func (l *logSuffix[E]) discardThrough(index uint64) { l.DropFirst(l.countBefore(index + 1)) }

// discardUnlessContains applies Raft's rule for an installed snapshot: the log
// is kept only if it has the entry at position.
func (l *logSuffix[E]) discardUnlessContains(position raft.Position) {
	if offset := l.countBefore(position.Index); offset < l.Len() {
		if index, term := l.Get(offset).getID(); index == position.Index && term == position.Term {
			return
		}
	}
	l.DropFirst(l.Len())
}
