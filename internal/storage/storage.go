// Package storage is a member's data directory: the log, the checkpoints of the
// state machine whose values live in that log, and recovery from both.
// docs/internals/storage.md describes the layout and the algorithms.
//
// Four kinds of caller may run concurrently. The consensus loop calls Append. One
// writer calls WriteBatch and SyncBatch. Maintain and ApplyTransfer exclude each
// other and wait for the disk. Everything else is safe from any goroutine.
package storage

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage/wal"
)

// ErrCorrupt is wrapped by errors that report corruption to synced data.
var ErrCorrupt = wal.ErrCorrupt

// Storage is an open data directory and its state machine.
type Storage struct {
	config      Config
	directory   directory
	format      *formatFile
	location    *stateLocation
	log         *wal.Log
	machine     *state.Machine
	marker      markerHolder
	lastSegment lastSegmentFile
	restored    raft.Restored
	diskLog     DiskLog
	// recoveredCommitIndex exceeds the restored position if the replay lacked a value.
	recoveredCommitIndex uint64
	// loadedRetainedBytes is mvcc.Stats.RetainedBytes before the replay.
	loadedRetainedBytes int64
	// replayedRunCount is the number of earlier runs that began after the last checkpoint.
	replayedRunCount int

	// mutex orders the appends to the log, and guards the fields below. It is
	// never held across I/O.
	mutex     sync.Mutex
	consensus consensusState
	// unapplied includes every unapplied entry. Only maintenance drops applied
	// ones, so that a checkpoint finds all that follow its capture.
	unapplied logSuffix[entryReference]
	// loggedApplied is the highest applied index that a record names.
	loggedApplied uint64
	// recentCompares has the records of logCompareResults while isCapturing, during which a checkpoint begins.
	recentCompares []compareRecord
	isCapturing    bool
	// transferAddress is that of the last transfer record.
	transferAddress uint64
	records         []wal.Record
	headers         []byte
	identity        []byte
	quarantines     []Quarantine

	// identityMutex serializes WriteIdentity.
	identityMutex sync.Mutex

	maintenance maintainer
	isClosed    bool
	// isWriterFull is true while the last WriteBatch has failed for lack of space.
	isWriterFull atomic.Bool
	// hasDiscardedKeys belongs to ApplyTransferWithinSpace.
	hasDiscardedKeys bool

	// valueScanner belongs to DiscardQuarantinesIfRepaired.
	valueScanner mvcc.ValueScanner
}

// Machine returns the recovered state machine. Close closes it.
func (s *Storage) Machine() *state.Machine { return s.machine }

// TakeRestored returns what Open recovered for the consensus core. Call it once.
func (s *Storage) TakeRestored() raft.Restored {
	restored := s.restored
	s.restored = raft.Restored{}
	return restored
}

// Append buffers hardState, unless it is nil, and entries, which may overwrite a
// suffix of the log. They become durable together. It sets each entry's Address,
// which is readable at once, and never blocks; the caller bounds the unsynced
// bytes, and keeps their data unchanged until they are synced.
// The machine's applied index is logged too, and recovery replays that far.
//
// The first hard state after Open must include raft.Restored.DiskStatus. Until
// then the Storage itself remembers that status across restarts.
func (s *Storage) Append(hardState *raft.HardState, entries []*raft.Entry, writeID uint64) {
	if hardState == nil && len(entries) == 0 && writeID == 0 {
		return
	}
	appliedIndex := s.machine.Applied().Index
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if appliedIndex > s.loggedApplied {
		s.stageApplied(appliedIndex)
	}
	if hardState != nil {
		if hardState.StopToken.Value != 0 {
			s.marker.revoke()
		}
		s.consensus.setHardState(*hardState)
		encoded := raft.AppendHardState(nil, *hardState)
		s.format.require(encoded)
		s.stageRecord(append(s.headers, recordHardState), encoded)
	}
	firstEntry := len(s.records)
	for _, entry := range entries {
		if entry.Type == raft.EntryConfiguration {
			s.format.require(entry.Data)
		}
		s.stageRecord(appendEntryHeader(s.headers, entry), entry.Data)
	}
	s.log.Append(s.records, writeID)
	if len(s.records) > 0 {
		s.marker.recordAppend(MarkerValue{End: wal.End{Address: s.records[0].Address}, Term: s.consensus.hardState.Term, CommitIndex: appliedIndex})
	}
	for index, entry := range entries {
		entry.Address = s.records[firstEntry+index].Address
		s.trackEntry(entry)
	}
	s.clearStaged()
}

// LogApplied buffers a record of the machine's applied index, which otherwise waits for the next Append. It never blocks.
func (s *Storage) LogApplied() {
	appliedIndex := s.machine.Applied().Index
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stageApplied(appliedIndex)
	s.appendStaged()
}

// stageRecord adds a record whose header was appended to s.headers, giving headers.
func (s *Storage) stageRecord(headers, data []byte) {
	s.records = append(s.records, wal.Record{Header: headers[len(s.headers):], Data: data})
	s.headers = headers
}

func (s *Storage) stageApplied(index uint64) {
	s.loggedApplied = max(s.loggedApplied, index)
	s.stageRecord(appendAppliedHeader(s.headers, index), nil)
}

func (s *Storage) clearStaged() {
	clear(s.records)
	s.records, s.headers = s.records[:0], s.headers[:0]
}

// appendStaged appends the staged records and returns the location of the last.
func (s *Storage) appendStaged() recordLocation {
	defer s.clearStaged()
	frameAddress := s.log.Append(s.records, 0)
	return recordLocation{frameAddress, s.records[len(s.records)-1].Address}
}

// Pending receives a value when WriteBatch may have something to write. SyncBatch
// signals it again if more is buffered. A failed WriteBatch does not.
func (s *Storage) Pending() <-chan struct{} { return s.log.Pending() }

// WriteBatch writes the oldest buffered records and reports whether a batch
// awaits SyncBatch. After an error for which vfs.IsTransient is true, nothing is
// lost and it can be called again. Any other error is final.
func (s *Storage) WriteBatch() (didWrite bool, err error) {
	if err = s.log.Err(); err == nil {
		err = s.syncLastSegment()
	}
	if err == nil {
		didWrite, err = s.log.WriteBatch()
	}
	s.isWriterFull.Store(vfs.IsNoSpace(err))
	if vfs.IsNoSpace(err) {
		s.maintenance.writerNeedsSpace.Store(true)
		s.RequestMaintenance()
	}
	return didWrite, err
}

// SyncBatch syncs the written batch, updates the marker and returns the batch's
// highest write ID, or 0 if it has none. An error is final. After a transient
// one it returns 0 instead, and leaves the batch and the retry to WriteBatch.
func (s *Storage) SyncBatch() (writeID uint64, err error) {
	writeID, err = s.log.SyncBatch(func(syncedAddress uint64) error {
		s.marker.recordSync(wal.End{RunID: s.config.RunID, Address: syncedAddress})
		return s.recordLastSegment(syncedAddress)
	})
	if vfs.IsTransient(err) {
		return 0, s.log.Err()
	}
	return writeID, err
}

// WriteInitialStatus makes restored.DiskStatus durable in restored.HardState, while
// no log writer runs. It must precede the WriteIdentity that forms a member, or a
// crash would leave an initial member with an empty log, which is stale.
func (s *Storage) WriteInitialStatus(restored *raft.Restored) error {
	restored.HardState.DiskStatus = restored.DiskStatus
	s.Append(&restored.HardState, nil, 0)
	return s.flushLog()
}

// flushLog writes and syncs until nothing is buffered.
func (s *Storage) flushLog() error {
	for {
		if didWrite, err := s.WriteBatch(); !didWrite {
			return err
		}
		if _, err := s.SyncBatch(); err != nil {
			return err
		}
	}
}

// Activity describes the log writer: the age of the batch in flight, the last
// durations and the unsynced bytes.
type Activity = wal.Activity

// GetActivity returns the writer's figures. It is cheap and never waits for I/O.
func (s *Storage) GetActivity() Activity { return s.log.GetActivity() }

// ApplyTransfer logs a catch-up record, which it retains, and applies it to the
// machine. It first finishes the scan of any checkpoint in progress, so it may
// wait for the disk. The caller bounds Activity.UnsyncedBytes.
func (s *Storage) ApplyTransfer(record []byte) error {
	s.maintenance.mutex.Lock()
	defer s.maintenance.mutex.Unlock()
	if err := s.maintenance.finishCheckpointScan(); err != nil {
		return err
	}
	s.maintenance.hasTransferred = true
	before := s.machine.Applied()
	s.mutex.Lock()
	s.format.require(record)
	s.stageApplied(before.Index)
	s.stageRecord(append(s.headers, recordTransfer), record)
	address := s.appendStaged().address
	s.transferAddress = address
	s.mutex.Unlock()
	err := s.machine.ApplyTransfer(record, address)
	if after := s.machine.Applied(); after.Index != before.Index {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.diskLog.discardAll()
		s.unapplied.discardUnlessContains(after)
		if s.unapplied.Len() == 0 {
			s.format.forgetEntries(1, address)
		}
	}
	return err
}

func (s *Storage) getTransferAddress() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.transferAddress
}

// IsTransferDurable reports whether every record of ApplyTransfer is durable.
func (s *Storage) IsTransferDurable() bool { return s.log.IsSynced(s.getTransferAddress()) }

// WaitTransferDurable blocks until the records of the earlier ApplyTransfer calls
// are durable, the writer fails or ctx ends.
func (s *Storage) WaitTransferDurable(ctx context.Context) error {
	return s.log.WaitSynced(ctx, s.getTransferAddress())
}

// Stats describes the data directory.
type Stats struct {
	// TotalBytes is the size of the segments, the free files and the checkpoint.
	TotalBytes int64
	// FreeBytes is the part of TotalBytes in free files.
	FreeBytes int64
	// InUseBytes is the part of TotalBytes that retained data needs.
	InUseBytes      int64
	CheckpointBytes int64
	SegmentCount    int
	// WrittenBytes, RelocatedBytes and CheckpointCount count since Open.
	WrittenBytes    int64
	RelocatedBytes  int64
	CheckpointCount int64
}

// Stats returns the current sizes. It never waits for I/O, and takes time
// proportional to the number of segments.
func (s *Storage) Stats() Stats {
	usage, checkpointBytes := s.log.GetUsage(), s.maintenance.checkpointBytes.Load()
	return Stats{
		TotalBytes:      usage.SegmentBytes + usage.FreeBytes + checkpointBytes,
		FreeBytes:       usage.FreeBytes,
		InUseBytes:      min(s.machine.Store().Stats().RetainedBytes, usage.SegmentBytes+checkpointBytes),
		CheckpointBytes: checkpointBytes,
		SegmentCount:    usage.SegmentCount,
		WrittenBytes:    usage.WrittenBytes + s.maintenance.checkpointWrittenBytes.Load(),
		RelocatedBytes:  s.maintenance.relocatedBytes.Load(),
		CheckpointCount: s.maintenance.checkpointCount.Load(),
	}
}

// ReadIdentity returns what WriteIdentity last stored in this directory, or nil.
// The caller must not modify it.
func (s *Storage) ReadIdentity() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.identity
}

// WriteIdentity atomically and durably stores identity, which it retains, and
// opens its marker. The identity survives the quarantine of a corrupt directory.
func (s *Storage) WriteIdentity(identity []byte) error {
	s.identityMutex.Lock()
	defer s.identityMutex.Unlock()
	if err := s.directory.writeSmallFile(identityName, identity); err != nil {
		return fmt.Errorf("write the identity: %w", err)
	}
	if err := s.openMarker(identity); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.identity = identity
	return nil
}

// Close writes what is buffered and then calls CloseWithoutFlush. The writer and
// maintenance must have stopped.
func (s *Storage) Close() error {
	defer s.CloseWithoutFlush()
	err := s.flushLog()
	if err == nil && s.maintenance.needsJumpCheckpoint() {
		s.maintenance.closeCheckpointWriter()
		err = s.maintenance.writeCheckpointNow()
	}
	if err == nil {
		s.lowerFormatIfDue()
		// A separate last frame proves to recovery that all before it was synced.
		s.LogApplied()
		err = s.flushLog()
	}
	if errors.Is(err, wal.ErrClosed) {
		return nil
	}
	return err
}

// CloseWithoutFlush releases the files, the lock, the marker and the machine. It
// writes nothing, so it leaves what a process crash leaves.
func (s *Storage) CloseWithoutFlush() {
	s.maintenance.mutex.Lock()
	defer s.maintenance.mutex.Unlock()
	if s.location == nil || s.isClosed {
		return
	}
	s.maintenance.closeCheckpointWriter()
	s.maintenance.verification.closeFile()
	s.maintenance.release.closeReplacedCheckpoint()
	s.closeData()
	s.marker.replace(nil)
	s.location.Close()
	s.isClosed = true
}

func (s *Storage) closeData() {
	if s.log != nil {
		s.machine.Close()
		s.log.Close()
	}
}
