package storage

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage/wal"
)

// After a sync, a checkpoint writes for syncSpacingFactor times as long before the
// next one. Its pieces are small on a fast disk, and it still ends on a slow one.
const syncSpacingFactor = 3

// checkpointCause says why a checkpoint is written.
type checkpointCause string

const (
	causeNone     checkpointCause = ""
	causeLogSize  checkpointCause = "log size"
	causeGarbage  checkpointCause = "garbage"
	causeCleaning checkpointCause = "cleaning"
	causeCreation checkpointCause = "creation"
	causeDamage   checkpointCause = "damage"
)

// checkpoint is a checkpoint in progress. It scans the machine, waits until the
// log is durable up to the capture, and is then published by a rename.
type checkpoint struct {
	cause        checkpointCause
	started      time.Duration
	revision     int64
	manifest     manifest
	blocks       blockWriter
	nextSyncTime time.Duration
	// scan is nil once the machine's chunks are all in blocks.
	scan *state.CheckpointWriter
	// usage has the segments that the checkpoint refers to.
	usage map[uint32]*segmentUsage
	// hasTransferred is true if catch-up ran since the previous checkpoint.
	hasTransferred bool
	// lastUsage, unless nil, is usage[lastSegment].
	lastSegment uint32
	lastUsage   *segmentUsage
}

// segmentUsage is what a checkpoint needs of a segment.
type segmentUsage struct {
	valueCount, valueBytes int64
	// supersededBytes is the part of valueBytes that a compaction at the current revision would free.
	supersededBytes int64
	// hasUnappliedEntry exempts the segment from cleaning, which moves only values.
	hasUnappliedEntry bool
}

func (c *checkpoint) getUsage(address uint64) *segmentUsage {
	number := wal.GetSegmentNumber(address)
	if number == c.lastSegment && c.lastUsage != nil {
		return c.lastUsage
	}
	usage := c.usage[number]
	if usage == nil {
		usage = &segmentUsage{}
		c.usage[number] = usage
	}
	c.lastSegment, c.lastUsage = number, usage
	return usage
}

func (c *checkpoint) countValue(address uint64, length int, isSuperseded bool) {
	usage := c.getUsage(address)
	usage.valueCount++
	usage.valueBytes += int64(length)
	if isSuperseded {
		usage.supersededBytes += int64(length)
	}
}

// countLiveBytes estimates the retained data. Unlike mvcc.Stats.RetainedBytes, it
// excludes compacted versions that are not trimmed yet.
func (c *checkpoint) countLiveBytes() (total int64) {
	for _, usage := range c.usage {
		total += usage.valueBytes + usage.valueCount*recordOverheadBytes
	}
	return total
}

func (s *Storage) beginCheckpoint(cause checkpointCause) error {
	if err := s.log.SyncCold(); err != nil {
		return err
	}
	file, err := vfs.CreateEmpty(s.config.FS, s.directory.getPath(checkpointName+vfs.TemporarySuffix), vfs.Direct)
	if err != nil {
		return err
	}
	c := &checkpoint{
		cause: cause, revision: s.machine.Store().Revision(), started: s.config.Now(), blocks: blockWriter{file: file, checksum: baseFormatVersion},
		usage: map[uint32]*segmentUsage{}, hasTransferred: s.maintenance.hasTransferred,
	}
	c.blocks.unwritten, c.blocks.buffer = s.maintenance.lastBlocks.unwritten[:0], s.maintenance.lastBlocks.buffer
	s.maintenance.checkpoint, s.maintenance.hasTransferred = c, false
	if cause == causeGarbage {
		s.log.StartSegment() // the segment in which replay starts cannot be freed
	}
	s.setCapturing(true)
	defer s.setCapturing(false)
	c.scan = s.machine.NewCheckpointWriter(c.countValue)
	if err := s.machine.Err(); err != nil {
		return s.abandonCheckpoint(err)
	}

	s.mutex.Lock()
	c.manifest = manifest{consensus: s.consensus, replayStart: s.appendReplayStart(c.scan.Position().Index)}
	s.unapplied.discardThrough(c.scan.Position().Index)
	c.manifest.unapplied = slices.Collect(s.unapplied.IterateFrom(0))
	s.mutex.Unlock()

	for _, entry := range c.manifest.unapplied {
		c.getUsage(entry.address).hasUnappliedEntry = true
	}
	return nil
}

// scanCheckpoint writes about Config.StepBytes of the machine's state.
func (s *Storage) scanCheckpoint(shouldSync bool) error {
	c, scanStart := s.maintenance.checkpoint, s.config.Now()
	for limit := len(c.blocks.unwritten) + s.config.StepBytes; c.scan != nil && len(c.blocks.unwritten) < limit; {
		c.blocks.addBlock(func(destination []byte) []byte {
			destination, isLast := c.scan.AppendChunk(destination)
			if isLast {
				c.scan.Close()
				c.scan = nil
			}
			return destination
		})
	}
	started := s.config.Now()
	length, err := c.blocks.flush(false)
	s.checkpointWrittenBytes.Add(int64(length))
	if syncStart := s.config.Now(); length > 0 && shouldSync && syncStart >= c.nextSyncTime {
		err = c.blocks.file.Sync()
		now := s.config.Now()
		c.nextSyncTime = now + syncSpacingFactor*(now-syncStart)
	}
	// The log had the disk to itself during the scan, which so replaces a part of the pause.
	s.maintenance.writeDuration += max(s.config.Now()-started-(started-scanStart), 0)
	return err
}

// finishCheckpointScan scans the rest of the checkpoint in progress, if any, at
// full speed. A transient error abandons the checkpoint and is not returned.
func (s *Storage) finishCheckpointScan() error {
	for s.maintenance.checkpoint != nil && s.maintenance.checkpoint.scan != nil {
		if err := s.scanCheckpoint(false); err != nil {
			err = s.abandonCheckpoint(err)
			if !vfs.IsTransient(err) {
				return err
			}
		}
	}
	return nil
}

// stepCheckpoint advances the checkpoint in progress, unless it waits for the log.
func (s *Storage) stepCheckpoint() (didWork bool, err error) {
	switch c := s.maintenance.checkpoint; {
	case c.scan != nil:
		err = s.scanCheckpoint(true)
	case s.log.IsSynced(c.manifest.replayStart.address):
		err = s.publishCheckpoint()
	default:
		return false, nil
	}
	if err != nil {
		return false, s.abandonCheckpoint(err)
	}
	return true, nil
}

// publishCheckpoint makes the checkpoint the one that recovery uses, and frees
// the segments that only the previous one needed.
func (s *Storage) publishCheckpoint() error {
	c := s.maintenance.checkpoint
	replaySegment := wal.GetSegmentNumber(c.manifest.replayStart.address)
	var dead, cleanable []wal.Segment
	for _, segment := range s.log.ListSegments() {
		isLive := c.usage[segment.Number] != nil
		isReplayed := !segment.IsCold && segment.Number >= replaySegment
		if isLive || segment.Number == replaySegment {
			c.manifest.segments = append(c.manifest.segments, segment)
		}
		if isLive && !isReplayed {
			cleanable = append(cleanable, segment)
		} else if !isReplayed {
			dead = append(dead, segment)
		}
	}
	c.blocks.addBlock(c.manifest.appendTo)
	length, err := c.blocks.flush(true)
	s.checkpointWrittenBytes.Add(int64(length))
	if err != nil {
		return err
	}
	if err := c.blocks.file.Sync(); err != nil {
		return err
	}
	if err := s.replaceCheckpoint(); err != nil {
		return err
	}
	s.closeCheckpointWriter()
	for _, segment := range dead {
		s.log.FreeSegment(segment.Number)
	}
	s.checkpointBytes.Store(c.blocks.writtenBytes)
	s.checkpointCount.Add(1)
	s.maintenance.lastError.Store(nil)
	s.maintenance.verification.reset(c.blocks.checksum, s.config.Now())
	s.maintenance.repairedValueCount.Store(s.machine.Store().Stats().RepairedValues)
	s.maintenance.replaySegment, s.maintenance.checkpointTime = replaySegment, s.config.Now()
	s.maintenance.checkpointDuration = s.maintenance.checkpointTime - c.started
	s.maintenance.trimmedRevision = s.machine.Store().Stats().TrimmedRevision
	s.maintenance.garbageBytes = s.estimateGarbageBytes()
	s.maintenance.checkpointRevision, s.maintenance.hasCleaned = c.revision, false
	s.config.Logger.Debug("wrote a checkpoint", "cause", string(c.cause), "bytes", c.blocks.writtenBytes,
		"freed_segments", len(dead), "duration", s.maintenance.checkpointDuration)
	s.planCleaning(c, cleanable)
	return nil
}

func (s *Storage) closeCheckpointWriter() {
	if c := s.maintenance.checkpoint; c != nil {
		if c.scan != nil {
			c.scan.Close()
		}
		c.blocks.file.Close() // synced already, or abandoned
		s.maintenance.checkpoint, s.maintenance.lastBlocks = nil, c.blocks
	}
}

func (s *Storage) abandonCheckpoint(cause error) error {
	s.maintenance.hasTransferred = s.maintenance.hasTransferred || s.maintenance.checkpoint.hasTransferred
	s.closeCheckpointWriter()
	err := vfs.RemoveIfPresent(s.config.FS, s.directory.getPath(checkpointName+vfs.TemporarySuffix))
	return fmt.Errorf("write a checkpoint: %w", errors.Join(cause, err))
}

// writeCheckpointNow does the work of the writer too, so none may be running.
func (s *Storage) writeCheckpointNow() error {
	if err := s.beginCheckpoint(causeCreation); err != nil {
		return err
	}
	if err := s.flushLog(); err != nil {
		return s.abandonCheckpoint(err)
	}
	for s.maintenance.checkpoint.scan != nil {
		if err := s.scanCheckpoint(false); err != nil {
			return s.abandonCheckpoint(err)
		}
	}
	for s.maintenance.checkpoint != nil {
		if _, err := s.stepCheckpoint(); err != nil {
			return err
		}
	}
	return nil
}
