package storage

import (
	"bytes"
	"errors"
	"fmt"

	"steadykv/internal/mvcc"
	"steadykv/internal/raft"
	"steadykv/internal/state"
	"steadykv/internal/wal"
	"steadykv/internal/wire"
)

// entryOverheadBytes is the memory of an entry besides its data.
const entryOverheadBytes = 64

// replay repeats on a machine what happened after its checkpoint.
type replay struct {
	machine  *state.Machine
	manifest manifest
	config   Config

	consensus      consensusState
	unapplied      entryLocations
	hasTransferred bool
	// entries is contiguous, and is empty or covers the applied index or its successor.
	entries []*raft.Entry
	// appliedBytes is the size of the applied prefix of entries.
	appliedBytes int
}

func newReplay(machine *state.Machine, manifest manifest, config Config) *replay {
	return &replay{machine: machine, manifest: manifest, config: config, consensus: manifest.consensus}
}

func (r *replay) visitRecord(frameAddress uint64, record wal.Record) error {
	if err := r.replayRecord(frameAddress, record); err != nil {
		return fmt.Errorf("replay the record at address %#x: %w", record.Address, err)
	}
	return nil
}

func (r *replay) replayRecord(frameAddress uint64, record wal.Record) (err error) {
	reader := wire.NewReader(record.Header)
	recordType := reader.Byte()
	// The checkpoint includes every earlier record except the unapplied entries.
	if record.Address < r.manifest.replayStart.address || record.Address < r.manifest.captureAddress && recordType != recordEntry {
		return nil
	}
	switch recordType {
	case recordStart:
		r.consensus = readConsensusState(reader)
	case recordHardState:
		var hardState raft.HardState
		hardState, err = raft.DecodeHardState(record.Data)
		r.consensus.setHardState(hardState)
	case recordEntry:
		entry := &raft.Entry{Index: reader.Uvarint(), Term: reader.Uvarint(), Type: raft.EntryType(reader.Byte()), Address: record.Address}
		if len(record.Data) > 0 {
			entry.Data = bytes.Clone(record.Data)
		}
		err = r.addEntry(entry, frameAddress)
	case recordApplied:
		err = r.applyThrough(reader.Uvarint())
	case recordTransfer:
		err = r.applyTransfer(record)
	default:
		reader.Fail(fmt.Sprintf("unknown record type %d", recordType))
	}
	return errors.Join(reader.Finish(), err)
}

// getNextIndex returns the index after the last entry.
func (r *replay) getNextIndex() uint64 {
	if len(r.entries) == 0 {
		return r.machine.Applied().Index + 1
	}
	return r.entries[0].Index + uint64(len(r.entries))
}

func (r *replay) addEntry(entry *raft.Entry, frameAddress uint64) error {
	appliedIndex, nextIndex := r.machine.Applied().Index, r.getNextIndex()
	if entry.Index <= appliedIndex || entry.Index > nextIndex {
		return fmt.Errorf("entry has index %d, expected %d to %d", entry.Index, appliedIndex+1, nextIndex)
	}
	r.entries = append(r.entries[:len(r.entries)-int(nextIndex-entry.Index)], entry)
	r.unapplied.add(entry, frameAddress)
	return nil
}

func (r *replay) applyThrough(index uint64) error {
	if nextIndex := r.getNextIndex(); index >= nextIndex {
		return fmt.Errorf("index %d was applied, but the log ends at index %d", index, nextIndex-1)
	}
	for next := r.machine.Applied().Index + 1; next <= index; next++ {
		entry := r.entries[next-r.entries[0].Index]
		if _, err := r.machine.Apply(entry, 0); err != nil {
			return fmt.Errorf("apply index %d: %w", next, classifyError(err))
		}
		for r.appliedBytes += getEntryBytes(entry); r.appliedBytes > r.config.RestoredLogBytes; r.entries = r.entries[1:] {
			r.appliedBytes -= getEntryBytes(r.entries[0])
			r.entries[0] = nil
		}
	}
	r.unapplied.discardThrough(index)
	return nil
}

func getEntryBytes(entry *raft.Entry) int { return entryOverheadBytes + len(entry.Data) }

func (r *replay) applyTransfer(record wal.Record) error {
	r.hasTransferred = true
	before := r.machine.Applied()
	if err := classifyError(r.machine.ApplyTransfer(record.Data, record.Address)); errors.Is(err, ErrCorrupt) {
		return err
	} else if err != nil {
		// A record is logged before it is applied, so the first run rejected it too.
		r.config.Logger.Warn("skipped a rejected catch-up record", "address", record.Address, "error", err)
	}
	if after := r.machine.Applied(); after.Index != before.Index {
		r.unapplied.discardUnlessContains(after)
		r.unapplied.discardThrough(after.Index)
		r.entries, r.appliedBytes = r.entries[len(r.entries)-len(r.unapplied):], 0
	}
	return nil
}

// classifyError makes a value that failed its checksum match ErrCorrupt.
func classifyError(err error) error {
	if _, ok := errors.AsType[*mvcc.CorruptionError](err); ok {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}
