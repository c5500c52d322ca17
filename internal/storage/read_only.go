package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage/wal"
)

var errNoState = errors.New("it holds no readable state")

// ReadOnlyOptions configures OpenReadOnly.
type ReadOnlyOptions struct {
	// Directory is a data directory or one of its quarantines.
	Directory string
	// IsCommittedOnly leaves out the entries that the member had not recorded as committed.
	IsCommittedOnly bool
}

// ReadOnly is as much of a stopped member's state as its files yield.
type ReadOnly struct {
	Machine *state.Machine
	// Losses are noun phrases for what Machine lacks because of corruption.
	Losses []string
	// Notes are sentences on everything else that an operator must know.
	Notes []string

	log  *wal.Log
	lock io.Closer
	// isFromLogAlone means that no checkpoint preceded the replay.
	isFromLogAlone bool
}

// Close releases the machine, the files and the directory's lock.
func (r *ReadOnly) Close() {
	r.Machine.Close()
	r.log.Close()
	if r.lock != nil {
		r.lock.Close()
	}
}

func (r *ReadOnly) hasState() bool {
	return r.Machine.Applied().Index > 0 || r.Machine.Store().Stats().Keys > 0
}

// OpenReadOnly locks a directory and recovers its state without changing any file.
// Unlike Open it tolerates corruption, and applies the log to its end. If a repair has
// not replaced the directory's quarantined data yet, it reads that data.
func OpenReadOnly(options ReadOnlyOptions) (opened *ReadOnly, err error) {
	lock, err := vfs.ReadOnly{}.Lock(options.Directory)
	if err == nil {
		if opened, err = readDirectoryOrQuarantine(options); err == nil {
			opened.lock = lock
			return opened, nil
		}
		lock.Close()
	}
	return nil, fmt.Errorf("read data directory %q: %w", options.Directory, err)
}

func readDirectoryOrQuarantine(options ReadOnlyOptions) (*ReadOnly, error) {
	files, err := listReadOnlyFiles(options.Directory)
	if err != nil {
		return nil, err
	}
	opened, err := readFiles(files, options)
	needsQuarantine := errors.Is(err, errNoState) || err == nil && opened.Machine.IsImporting()
	var notes []string
	for _, options.Directory = range files.quarantines {
		if !needsQuarantine {
			notes = append(notes, fmt.Sprintf("The quarantined data in %q was not read. Pass that path to export it.", options.Directory))
		} else if quarantined, quarantineErr := readDirectoryOrQuarantine(options); quarantineErr == nil {
			if opened != nil {
				opened.Close()
			}
			opened, err, needsQuarantine = quarantined, nil, false
			notes = append(notes, fmt.Sprintf("The member had not replaced its quarantined data, so this is the state in %q.", options.Directory))
		} else if err != nil {
			err = fmt.Errorf("%w; read %q: %w", err, options.Directory, quarantineErr)
		} else {
			notes = append(notes, fmt.Sprintf("The quarantined data in %q is unreadable: %v.", options.Directory, quarantineErr))
		}
	}
	if err == nil {
		opened.Notes = append(notes, opened.Notes...)
	}
	return opened, err
}

// directoryReader recovers one set of files, as often as its corruption requires.
type directoryReader struct {
	options   ReadOnlyOptions
	config    Config
	directory directory
	logConfig wal.Config
}

func readFiles(files *readOnlyFiles, options ReadOnlyOptions) (*ReadOnly, error) {
	r := directoryReader{options: options, config: Config{}.applyDefaults(), directory: directory{fileSystem: files, root: options.Directory}}
	r.logConfig = wal.Config{FS: files, Directory: options.Directory, Now: r.config.Now}
	divergence, err := r.directory.readReason(divergedName)
	if err = cmp.Or(err, r.loadSalt()); err != nil {
		return nil, err
	}
	opened, err := r.recoverState(r.loadIntactCheckpoint)
	if errors.Is(err, ErrCorrupt) {
		opened, err = r.recoverWithCorruptedCheckpoint(err)
	}
	if err == nil && !opened.hasState() {
		earlierLosses := opened.Losses
		opened.Close()
		if opened, err = r.salvageLog(); err == nil && !opened.hasState() {
			opened.Losses = earlierLosses
		}
	} else if err == nil && opened.isFromLogAlone && len(opened.Losses) > 0 && !opened.Machine.IsImporting() {
		if err = r.addSalvagedKeys(opened); err != nil {
			opened.Close()
		}
	}
	if err != nil {
		return nil, err
	}
	opened.Losses = append(opened.Losses, files.describeReadErrors()...)
	if !opened.hasState() {
		opened.Close()
		return nil, fmt.Errorf("%w; missing: %q", errNoState, opened.Losses)
	}
	if divergence != "" {
		opened.Notes = append(opened.Notes, fmt.Sprintf("This member had diverged, so prefer any other member's export, whatever its term and index: %s.", divergence))
	}
	return opened, nil
}

// loadSalt takes the log's salt from the format file or, if that is missing or corrupted, from the segments.
func (r *directoryReader) loadSalt() error {
	format, err := r.directory.readSmallFile(formatName)
	isFound := format != nil
	if isFound {
		r.logConfig.Salt = wire.NewReader(format).Uint32()
	} else if err == nil || errors.Is(err, ErrCorrupt) {
		r.logConfig.Salt, isFound, err = wal.FindSalt(r.logConfig)
	}
	if err == nil && !isFound {
		return fmt.Errorf("%w: it has neither a segment nor an intact file %q", errNoState, formatName)
	}
	return err
}

func (r *directoryReader) loadIntactCheckpoint(opened *ReadOnly) (replayPlan, error) {
	loaded, _, err := loadCheckpoint(r.directory.fileSystem, r.directory.getPath(checkpointName), opened.Machine, r.config.CheckMemory)
	if err != nil {
		return replayPlan{}, err
	}
	start, err := wal.DropMissingSegments(r.logConfig, loaded.getLogStart())
	return replayPlan{manifest: loaded, start: start}, err
}

// recoverWithCorruptedCheckpoint replays the log from its first entry if that gives a newer
// state than the intact parts of the checkpoint. It can until a segment file is reused.
func (r *directoryReader) recoverWithCorruptedCheckpoint(cause error) (*ReadOnly, error) {
	fromLog, err := r.recoverState(func(*ReadOnly) (replayPlan, error) { return replayPlan{}, nil })
	if err != nil {
		return nil, err
	}
	fromLog.Notes = append(fromLog.Notes, fmt.Sprintf("The state was rebuilt from the log alone, because the checkpoint is damaged: %v.", cause))
	if fromLog.hasState() && len(fromLog.Losses) == 0 {
		return fromLog, nil
	}
	fromCheckpoint, err := r.recoverState(r.loadCorruptedCheckpoint)
	if err == nil && fromLog.hasState() && (fromCheckpoint.Machine.Store().Stats().Keys == 0 || fromLog.Machine.Store().Revision() >= fromCheckpoint.Machine.Store().Revision()) {
		fromCheckpoint.Close()
		return fromLog, nil
	}
	fromLog.Close()
	if err == nil {
		fromCheckpoint.Notes = append(fromCheckpoint.Notes, fmt.Sprintf("The checkpoint is damaged: %v.", cause))
	}
	return fromCheckpoint, err
}
