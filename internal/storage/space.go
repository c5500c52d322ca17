package storage

import (
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
)

const (
	// spaceInterval is the least time between two measurements of a file system that has ample space.
	spaceInterval = 10 * time.Millisecond
	// 1/reserveDivisor of the capacity is for deletes, compactions and the cleaner's copies.
	reserveDivisor = 8
	// Above shortSpaceShare of the capacity, segments are cleaned up to transferCleaningThreshold,
	// and garbage of 1/shortGarbageDivisor of the capacity causes a checkpoint.
	shortSpaceShare     = 0.6
	shortGarbageDivisor = 64
	// Free files are released while less than 1/releaseDivisor of the capacity is
	// available, because a checkpoint cannot use their space. Within the reserve, that has no pauses.
	releaseDivisor = 4
	// By default, a file system holds at least minSegmentCount segments of at least minSegmentBytes.
	minSegmentCount = 64
	minSegmentBytes = 1 << 20
)

// Space is the disk space of a data directory.
type Space struct {
	// CapacityBytes is the size of the directory's data plus what is available on its file system.
	CapacityBytes int64
	// UsedBytes is the size of the segments, the checkpoint and the next checkpoint.
	UsedBytes int64
	// SettledBytes is the lowest UsedBytes since maintenance last had nothing left to free.
	SettledBytes int64
}

// GetUsableBytes returns the capacity without the reserve, which puts must not use.
func (s Space) GetUsableBytes() int64 { return s.CapacityBytes - s.CapacityBytes/reserveDivisor }

// GetSpace never waits for I/O. The capacity is as of the last call of Maintain.
func (s *Storage) GetSpace() Space {
	usedBytes := s.log.GetUsage().SegmentBytes + 2*s.maintenance.checkpointBytes.Load()
	return Space{CapacityBytes: s.maintenance.capacityBytes.Load(), UsedBytes: usedBytes, SettledBytes: min(s.maintenance.settledBytes.Load(), usedBytes)}
}

// spaceState is the result of the last measureSpace.
type spaceState struct {
	measuredAt                              time.Duration
	usedBytes, writtenBytes, availableBytes int64
	// idleBytes is the lowest usedBytes since Open or since maintenance was last idle.
	idleBytes int64
	// appliedAt is when appliedIndex was first seen, or no entry was unapplied.
	appliedIndex                                      uint64
	appliedAt                                         time.Duration
	awaitsApplier                                     bool
	isShort, needsRelease, isInReserve, exceedsUsable bool
}

// measureSpace keeps the previous result after an error, and then does not limit appends.
func (m *maintainer) measureSpace() {
	m.space.measuredAt = m.config.Now()
	// In this order, a concurrent write counts twice against the append budget.
	m.space.writtenBytes = m.log.GetWrittenBytes()
	fileSystem, err := m.config.FS.GetSpace(m.config.Directory)
	if err != nil {
		m.appendLimit.Store(vfs.UnlimitedBytes)
		return
	}
	usage := m.log.GetUsage()
	capacityBytes := fileSystem.AvailableBytes + usage.SegmentBytes + usage.FreeBytes + m.checkpointBytes.Load()
	if m.checkpoint != nil {
		capacityBytes += m.checkpoint.blocks.writtenBytes
	}
	if replaced := m.release.replacedCheckpoint; replaced != nil {
		size, _ := replaced.Size() // Without it, the capacity is low until the file is released.
		capacityBytes += size
	}
	m.capacityBytes.Store(capacityBytes)
	space := m.storage.GetSpace()
	m.settledBytes.Store(space.SettledBytes)
	m.space.usedBytes, m.space.isInReserve = space.UsedBytes, fileSystem.AvailableBytes < capacityBytes/reserveDivisor
	m.space.isShort = float64(space.UsedBytes) > shortSpaceShare*float64(capacityBytes)
	m.space.exceedsUsable = space.UsedBytes > space.GetUsableBytes()
	m.space.needsRelease = fileSystem.AvailableBytes < capacityBytes/releaseDivisor
	m.space.availableBytes, m.space.idleBytes = fileSystem.AvailableBytes, min(m.space.idleBytes, space.UsedBytes)
	m.updateAppendLimit()
}

// chooseSegmentBytes returns the default segment size for directory, which need not exist yet.
func chooseSegmentBytes(fileSystem vfs.FS, directory string) int {
	space, err := fileSystem.GetSpace(directory)
	if parent := filepath.Dir(directory); errors.Is(err, fs.ErrNotExist) && parent != directory {
		return chooseSegmentBytes(fileSystem, parent)
	} else if err != nil {
		return defaultSegmentBytes
	}
	return int(min(max(space.TotalBytes/minSegmentCount/minSegmentBytes, 1)*minSegmentBytes, defaultSegmentBytes))
}
