package storage

import (
	"bytes"
	"errors"
	"fmt"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage/wal"
)

// entryOverheadBytes is the memory of an entry besides its data.
const entryOverheadBytes = 64

// replay repeats on a machine what happened after its checkpoint.
type replay struct {
	machine  *state.Machine
	log      *wal.Log
	manifest manifest
	config   Config

	consensus      consensusState
	hasTransferred bool
	// runCount counts the start records.
	runCount int
	// entries is empty, or covers the applied index or its successor.
	entries logSuffix[loadedEntry]
	// appliedBytes is the size of the applied prefix of entries.
	appliedBytes int
	// loggedApplied is the index in the last applied record, and highestApplied the highest in
	// any. blockedBy, unless nil, says why the machine is behind them.
	loggedApplied, highestApplied uint64
	blockedBy                     error
}

func (r *replay) visitRecord(record wal.Record) error {
	if err := r.config.CheckMemory(r.machine); err != nil {
		return err
	}
	if err := r.replayRecord(record); err != nil {
		return fmt.Errorf("replay the record at address %#x: %w", record.Address, err)
	}
	return nil
}

func (r *replay) replayRecord(record wal.Record) (err error) {
	if record.Address < r.manifest.replayStart.address {
		return nil
	}
	if record.Address == r.manifest.replayStart.address {
		if err := r.loadUnappliedEntries(); err != nil {
			return err
		}
	}
	reader := wire.NewReader(record.Header)
	switch recordType := reader.Byte(); recordType {
	case recordStart:
		r.consensus = readConsensusState(reader)
		r.runCount++
	case recordHardState:
		var hardState raft.HardState
		hardState, err = raft.DecodeHardState(record.Data)
		r.consensus.setHardState(hardState)
	case recordEntry:
		entry := raft.Entry{Index: reader.Uvarint(), Term: reader.Uvarint(), Type: raft.EntryType(reader.Byte()), Address: record.Address}
		if len(record.Data) > 0 {
			entry.Data = bytes.Clone(record.Data)
		}
		err = r.addEntry(entry)
	case recordApplied:
		index := reader.Uvarint()
		r.machine.RestoreCompareResults(index, record.Data)
		err = r.applyAvailable(index)
	case recordTransfer:
		err = r.applyTransfer(record)
	default:
		reader.Fail(fmt.Sprintf("unknown record type %d", recordType))
	}
	return errors.Join(reader.Finish(), err)
}

// loadUnappliedEntries reads the entries that precede the replay but follow the
// checkpoint's applied index.
func (r *replay) loadUnappliedEntries() error {
	for _, reference := range r.manifest.unapplied {
		entry := raft.Entry{Index: reference.index, Term: reference.term, Type: reference.entryType, Address: reference.address}
		if reference.length > 0 {
			entry.Data = make([]byte, reference.length)
		}
		if err := r.log.ReadValue(entry.Address, entry.Data); err != nil {
			return err
		}
		if err := reference.verifyData(entry.Data); err != nil {
			return err
		}
		if err := r.addEntry(entry); err != nil {
			return err
		}
	}
	return nil
}

// getNextIndex returns the index after the last entry.
func (r *replay) getNextIndex() uint64 {
	if r.entries.Len() == 0 {
		return r.machine.Applied().Index + 1
	}
	return r.entries.Get(0).Index + uint64(r.entries.Len())
}

func (r *replay) addEntry(entry raft.Entry) error {
	appliedIndex, nextIndex := r.machine.Applied().Index, r.getNextIndex()
	if entry.Index <= appliedIndex || entry.Index > nextIndex {
		return fmt.Errorf("entry has index %d, expected %d to %d", entry.Index, appliedIndex+1, nextIndex)
	}
	r.entries.add(loadedEntry{&entry})
	return nil
}

func (r *replay) applyThrough(index uint64) error {
	if nextIndex := r.getNextIndex(); index >= nextIndex {
		return fmt.Errorf("index %d was applied, but the log ends at index %d", index, nextIndex-1)
	}
	for next := r.machine.Applied().Index + 1; next <= index; next++ {
		entry := r.entries.Get(r.entries.countBefore(next)).Entry
		if _, err := r.machine.Apply(entry, 0); err != nil {
			return fmt.Errorf("apply index %d: %w", next, err)
		}
		r.machine.Store().TrimIfOverLimit()
		if err := r.config.CheckMemory(r.machine); err != nil {
			return err
		}
		for r.appliedBytes += getEntryBytes(entry); r.appliedBytes > r.config.RestoredLogBytes; {
			r.appliedBytes -= getEntryBytes(r.entries.Get(0).Entry)
			r.entries.discardThrough(r.entries.Get(0).Index)
		}
	}
	return nil
}

func getEntryBytes(entry *raft.Entry) int { return entryOverheadBytes + len(entry.Data) }

func (r *replay) applyTransfer(record wal.Record) error {
	r.hasTransferred = true
	if err := r.applyBeforeImport(record.Data); err != nil {
		return err
	}
	before := r.machine.Applied()
	if err := r.machine.ApplyTransfer(record.Data, record.Address); err != nil {
		// A record is logged before it is applied, so the first run rejected it too.
		r.config.Logger.Warn("skipped a rejected catch-up record", "address", record.Address, "error", err)
	}
	if after := r.machine.Applied(); after.Index != before.Index {
		r.entries.discardUnlessContains(after)
		r.entries.discardThrough(after.Index)
		r.appliedBytes = 0
	}
	return nil
}
