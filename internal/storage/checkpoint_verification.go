package storage

import (
	"errors"
	"io/fs"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
)

// verificationInterval is how long a checkpoint stays unread. A busy member replaces
// it sooner. Corruption that only the next Open finds costs the whole directory.
const verificationInterval = 10 * time.Minute

// checkpointVerification reads the published checkpoint back in steps.
type checkpointVerification struct {
	// lastChecksum is that of the file's last block, which depends on all blocks.
	lastChecksum uint32
	dueTime      time.Duration
	// file is nil between two passes.
	file        vfs.File
	reader      blockReader
	isCorrupted bool
}

// reset ends the pass in progress and schedules one for the checkpoint with lastChecksum.
func (v *checkpointVerification) reset(lastChecksum uint32, now time.Duration) {
	v.closeFile()
	*v = checkpointVerification{lastChecksum: lastChecksum, dueTime: now + verificationInterval}
}

func (v *checkpointVerification) closeFile() {
	if v.file != nil {
		v.reader.window.Reset(nil, 0)
		v.file.Close()
		v.file = nil
	}
}

// readBlocks verifies about stepBytes more of the file at path.
func (v *checkpointVerification) readBlocks(fileSystem vfs.FS, path string, stepBytes int) (isDone bool, err error) {
	if v.file == nil {
		if v.file, err = fileSystem.Open(path, vfs.Direct|vfs.DropCache); err != nil {
			return false, err
		}
		fileBytes, err := v.file.Size()
		if err != nil {
			return false, err
		}
		v.reader = blockReader{checksum: baseFormatVersion}
		v.reader.window.Reset(v.file, fileBytes)
	}
	for limit := v.reader.offset + int64(stepBytes); !isDone && v.reader.offset < limit; {
		if _, err := v.reader.readBlock(); err != nil {
			return false, err
		}
		isDone = v.reader.checksum == v.lastChecksum
	}
	return isDone, nil
}

// stepVerification reads a part of the checkpoint if a pass is due, and replaces a corrupted one from memory.
func (m *maintainer) stepVerification() (didWork bool, err error) {
	v, started := &m.verification, m.config.Now()
	if v.isCorrupted {
		return true, m.beginCheckpoint(causeCorruption)
	}
	if started < v.dueTime || m.checkpointBytes.Load() == 0 {
		return false, nil
	}
	isDone, err := v.readBlocks(m.config.FS, m.storage.directory.getPath(checkpointName), m.config.StepBytes)
	m.writeDuration += m.config.Now() - started
	if isDone {
		v.reset(v.lastChecksum, started)
	}
	if err == nil {
		return true, nil
	}
	v.closeFile()
	if vfs.IsTransient(err) && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	m.config.Logger.Error("the checkpoint is damaged; writing a new one from memory", "error", err)
	v.isCorrupted = true
	return true, nil
}
