package storage

import (
	"errors"
	"fmt"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage/wal"
)

// Open locks config.Directory, creating it if needed, loads the checkpoint and
// replays the log. Corrupt data is moved to a quarantine, after which the
// directory opens empty and stale; see ListQuarantines. The error matches vfs.ErrLocked,
// ErrEtcdDirectory, ErrBrokenInvariant or version.ErrUnsupported where they apply.
func Open(config Config) (*Storage, error) {
	s := newStorage(config)
	if err := s.open(); err != nil {
		s.CloseWithoutFlush()
		return nil, fmt.Errorf("open data directory %q: %w", config.Directory, err)
	}
	return s, nil
}

func newStorage(config Config) *Storage {
	config = config.applyDefaults()
	s := &Storage{config: config, directory: directory{config.FS, config.Directory}}
	s.maintenance = maintainer{storage: s, config: &s.config, signal: make(chan struct{}, 1)}
	return s
}

// lockDirectory creates and locks the data directory, and confines all later file access to its state.
func (s *Storage) lockDirectory() (err error) {
	if s.location, err = lockState(dataDirectory{s.directory}); err != nil {
		return err
	}
	s.config.FS, s.config.Directory = vfs.Guarded{FS: s.location.files, DirectoryLock: s.location}, s.location.root
	s.directory = directory{s.config.FS, s.config.Directory}
	return nil
}

func (s *Storage) open() error {
	// An unreadable format file fails the recovery too, which can quarantine it.
	if err := (dataDirectory{s.directory}).checkMismatchedFormat(); err != nil && (!vfs.IsDeviceFailure(err) || s.config.IsReplaceable == nil) {
		return err
	}
	if err := s.lockDirectory(); err != nil {
		return err
	}
	if err := s.directory.prepare(); err != nil {
		return err
	}
	if err := s.directory.checkDivergence(); err != nil {
		return err
	}
	return s.load()
}

// load recovers the locked directory and begins a run.
func (s *Storage) load() error {
	started := s.config.Now()
	end, err := s.recoverData()
	if isUnreadable := s.isUnreadableAndReplaceable(err); isUnreadable || needsQuarantine(err) {
		if err := s.directory.markCorrupt(err.Error()); err != nil {
			return err
		}
		if isUnreadable && s.identity == nil {
			if err := s.directory.quarantineIdentity(); err != nil {
				return err
			}
		}
		s.closeData()
		s.log = nil
		end, err = s.recoverData()
	}
	if err != nil {
		return ClassifyError(err)
	}
	if s.quarantines, _, err = s.directory.listQuarantines(); err != nil {
		return err
	}
	for _, quarantine := range s.quarantines {
		s.config.Logger.Error("corrupt data is in quarantine", "directory", quarantine.Path, "cause", quarantine.Reason)
	}
	if err := s.openMarker(s.identity); err != nil {
		return err
	}
	s.maintenance.capacityBytes.Store(vfs.UnlimitedBytes)
	s.maintenance.measureSpace()
	s.maintenance.resumeCleaning()
	if err := s.beginRun(end); err != nil {
		return ClassifyError(err)
	}
	if err := s.maintenance.reclaimIfOverdue(); err != nil {
		return ClassifyError(err)
	}
	s.machine.SetCompareLogger(s.logCompareResults)
	s.config.Logger.Info("opened the data directory", "directory", s.config.Directory, "disk_status", s.restored.DiskStatus.String(),
		"applied_index", s.restored.Applied.Index, "bytes", s.Stats().TotalBytes, "duration", s.config.Now()-started)
	return nil
}

// recoverData builds the log and the machine from the directory.
func (s *Storage) recoverData() (end wal.End, err error) {
	if err := s.directory.finishQuarantine(); err != nil {
		return end, fmt.Errorf("quarantine corrupt data: %w", err)
	}
	if s.identity, err = s.directory.readSmallFile(identityName); err != nil {
		return end, err
	}
	format, alignment, err := s.directory.loadFormat(uint32(s.config.RunID ^ s.config.RunID>>32))
	if err != nil {
		return end, err
	}
	s.format = format
	var replayed *replay
	s.log = wal.New(wal.Config{
		FS: s.config.FS, Directory: s.directory.getPath(segmentsName), SegmentBytes: s.config.SegmentBytes,
		Alignment: alignment, Salt: format.salt, RunID: s.config.RunID, Now: s.config.Now, OnNewSegment: s.RequestMaintenance,
		BeforeWrite: s.prepareWrite, IsEndProven: func(end wal.End) bool { return s.isEndProven(end, replayed) },
	})
	s.diskLog = DiskLog{log: s.log, getTime: s.config.Now, logger: s.config.Logger, readNeeded: make(chan struct{}, 1)}
	machineConfig := s.config.Machine
	machineConfig.Store.Values, machineConfig.Store.OnCorruption = s.log, s.reportCorruption
	s.machine = state.NewMachine(machineConfig)
	manifest, checkpointBytes, err := loadCheckpoint(s.config.FS, s.directory.getPath(checkpointName), s.machine, s.config.CheckMemory)
	if err != nil {
		return end, err
	}
	s.loadedRetainedBytes = s.machine.Store().Stats().RetainedBytes
	checkpointRevision := s.machine.Store().Revision()
	s.maintenance.hasPendingJump.Store(s.machine.HasPendingJump())
	replay := &replay{machine: s.machine, log: s.log, manifest: manifest, config: s.config, consensus: manifest.consensus}
	replayed = replay
	if end, err = s.log.Recover(manifest.getLogStart(), replay.visitRecord); err != nil {
		// Only a restore logs an applied index without an entry.
		if checkpointBytes == 0 && replay.highestApplied > 0 && replay.getNextIndex() == 1 && errors.Is(ClassifyError(err), ErrBrokenInvariant) {
			err = fmt.Errorf("%w: %q is missing: %w", ErrCorrupt, s.directory.getPath(checkpointName), err)
		}
		return end, err
	}
	s.maintenance.checkpointBytes.Store(checkpointBytes)
	s.recoveredCommitIndex = max(replay.highestApplied, s.machine.Applied().Index)
	s.replayedRunCount = replay.runCount
	s.consensus, s.unapplied = replay.consensus, logSuffix[entryReference]{}
	s.restored = raft.Restored{
		HardState: replay.consensus.hardState, Applied: s.machine.Applied(), IsImporting: s.machine.IsImporting(),
	}
	if s.restored.Recoveries, err = s.restoreRecoveries(LogRecoveryFile); err != nil {
		return end, err
	}
	if s.restored.ImportRecoveries, err = s.restoreRecoveries(ImportRecoveryFile); err != nil {
		return end, err
	}
	for entry := range replay.entries.IterateFrom(0) {
		s.restored.Entries = append(s.restored.Entries, entry.Entry)
		s.trackEntry(entry.Entry)
	}
	s.maintenance.resume(&manifest, checkpointRevision, replay.hasTransferred)
	return end, nil
}

// prepareWrite runs before each write of the log.
func (s *Storage) prepareWrite() error {
	s.marker.flush()
	return s.format.writeRequiredVersion()
}

// beginRun classifies the disk and buffers the start record, which holds the health status
// so that nothing can become durable, or reach the marker, before it.
func (s *Storage) beginRun(end wal.End) error {
	isTruncated, err := s.resumeLastSegment(end.Address)
	if err != nil {
		return err
	}
	marker := s.marker.load()
	disk := MarkerValue{End: end, Term: s.consensus.hardState.Term, CommitIndex: s.recoveredCommitIndex}
	s.restored.DiskStatus = getDiskStatus(marker, disk, s.consensus)
	if isTruncated {
		s.restored.DiskStatus = raft.DiskStale
	}
	s.marker.recordAppend(disk)
	s.consensus.pendingStatus, s.consensus.startMarker = s.restored.DiskStatus, marker.End
	s.stageRecord(s.consensus.appendTo([]byte{recordStart}), nil)
	// What recovery has read is durable once this record is.
	s.format.overwriteAddress = s.appendStaged().address
	s.RequestMaintenance()
	return nil
}
