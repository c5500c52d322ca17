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
// next one. Its chunks are small on a fast disk, and it still ends on a slow one.
const syncSpacingFactor = 3

// checkpointCause says why a checkpoint is written.
type checkpointCause string

const (
	causeNone       checkpointCause = ""
	causeLogSize    checkpointCause = "log size"
	causeGarbage    checkpointCause = "garbage"
	causeCleaning   checkpointCause = "cleaning"
	causeCreation   checkpointCause = "creation"
	causeCorruption checkpointCause = "damage"
	causeJump       checkpointCause = "revision jump"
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

func (m *maintainer) beginCheckpoint(cause checkpointCause) error {
	if err := m.log.SyncCold(); err != nil {
		return err
	}
	file, err := vfs.CreateEmpty(m.config.FS, m.storage.directory.getPath(checkpointName+vfs.TemporarySuffix), vfs.Direct)
	if err != nil {
		return err
	}
	c := &checkpoint{
		cause: cause, revision: m.machine.Store().Revision(), started: m.config.Now(), blocks: blockWriter{file: file, checksum: baseFormatVersion},
		usage: map[uint32]*segmentUsage{}, hasTransferred: m.hasTransferred,
	}
	c.blocks.unwritten, c.blocks.buffer = m.lastBlocks.unwritten[:0], m.lastBlocks.buffer
	m.checkpoint, m.hasTransferred = c, false
	if cause == causeGarbage {
		m.log.StartSegment() // the segment in which replay starts cannot be freed
	}
	m.storage.setCapturing(true)
	defer m.storage.setCapturing(false)
	c.scan = m.machine.NewCheckpointWriter(c.countValue)
	if err := m.machine.Err(); err != nil {
		return m.abandonCheckpoint(err)
	}

	m.storage.mutex.Lock()
	c.manifest = manifest{consensus: m.storage.consensus, replayStart: m.storage.appendReplayStart(c.scan.Position().Index)}
	m.storage.unapplied.discardThrough(c.scan.Position().Index)
	c.manifest.unapplied = slices.Collect(m.storage.unapplied.IterateFrom(0))
	m.storage.mutex.Unlock()

	for _, entry := range c.manifest.unapplied {
		c.getUsage(entry.address).hasUnappliedEntry = true
	}
	return nil
}

// scanCheckpoint writes about Config.StepBytes of the machine's state.
func (m *maintainer) scanCheckpoint(shouldSync bool) error {
	c, scanStart := m.checkpoint, m.config.Now()
	for limit := len(c.blocks.unwritten) + m.config.StepBytes; c.scan != nil && len(c.blocks.unwritten) < limit; {
		c.blocks.addBlock(func(destination []byte) []byte {
			destination, isLast := c.scan.AppendChunk(destination)
			if isLast {
				c.scan.Close()
				c.scan = nil
			}
			return destination
		})
	}
	started := m.config.Now()
	length, err := c.blocks.flush(false)
	m.checkpointWrittenBytes.Add(int64(length))
	if syncStart := m.config.Now(); length > 0 && shouldSync && syncStart >= c.nextSyncTime {
		err = c.blocks.file.Sync()
		now := m.config.Now()
		c.nextSyncTime = now + syncSpacingFactor*(now-syncStart)
	}
	// The log had the disk to itself during the scan, which so replaces a part of the pause.
	m.writeDuration += max(m.config.Now()-started-(started-scanStart), 0)
	return err
}

// finishCheckpointScan scans the rest of the checkpoint in progress, if any, at
// full speed. A transient error abandons the checkpoint and is not returned.
func (m *maintainer) finishCheckpointScan() error {
	for m.checkpoint != nil && m.checkpoint.scan != nil {
		if err := m.scanCheckpoint(false); err != nil {
			err = m.abandonCheckpoint(err)
			if !vfs.IsTransient(err) {
				return err
			}
		}
	}
	return nil
}

// stepCheckpoint advances the checkpoint in progress, unless it waits for the log.
func (m *maintainer) stepCheckpoint() (didWork bool, err error) {
	switch c := m.checkpoint; {
	case c.scan != nil:
		err = m.scanCheckpoint(true)
	case m.log.IsSynced(c.manifest.replayStart.address):
		err = m.publishCheckpoint()
	default:
		return false, nil
	}
	if err != nil {
		return false, m.abandonCheckpoint(err)
	}
	return true, nil
}

// publishCheckpoint makes the checkpoint the one that recovery uses, and frees
// the segments that only the previous one needed.
func (m *maintainer) publishCheckpoint() error {
	c := m.checkpoint
	replaySegment := wal.GetSegmentNumber(c.manifest.replayStart.address)
	var dead, cleanable []wal.Segment
	for _, segment := range m.log.ListSegments() {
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
	m.checkpointWrittenBytes.Add(int64(length))
	if err != nil {
		return err
	}
	if err := c.blocks.file.Sync(); err != nil {
		return err
	}
	if err := m.replaceCheckpoint(); err != nil {
		return err
	}
	m.closeCheckpointWriter()
	for _, segment := range dead {
		m.log.FreeSegment(segment.Number)
	}
	m.checkpointBytes.Store(c.blocks.writtenBytes)
	m.checkpointCount.Add(1)
	m.lastError.Store(nil)
	m.verification.reset(c.blocks.checksum, m.config.Now())
	m.repairedValueCount.Store(m.machine.Store().Stats().RepairedValues)
	m.replaySegment, m.checkpointTime = replaySegment, m.config.Now()
	m.checkpointDuration = m.checkpointTime - c.started
	m.trimmedRevision = m.machine.Store().Stats().TrimmedRevision
	m.garbageBytes = m.estimateGarbageBytes()
	if c.revision != m.checkpointRevision {
		m.hasPendingJump.Store(false)
	}
	m.checkpointRevision, m.hasCleaned = c.revision, false
	m.config.Logger.Debug("wrote a checkpoint", "cause", string(c.cause), "bytes", c.blocks.writtenBytes,
		"freed_segments", len(dead), "duration", m.checkpointDuration)
	m.planCleaning(c, cleanable)
	return nil
}

func (m *maintainer) closeCheckpointWriter() {
	if c := m.checkpoint; c != nil {
		if c.scan != nil {
			c.scan.Close()
		}
		c.blocks.file.Close() // synced already, or abandoned
		m.checkpoint, m.lastBlocks = nil, c.blocks
	}
}

func (m *maintainer) abandonCheckpoint(cause error) error {
	m.hasTransferred = m.hasTransferred || m.checkpoint.hasTransferred
	m.closeCheckpointWriter()
	err := vfs.RemoveIfPresent(m.config.FS, m.storage.directory.getPath(checkpointName+vfs.TemporarySuffix))
	return fmt.Errorf("write a checkpoint: %w", errors.Join(cause, err))
}

// writeCheckpointNow does the work of the writer too, so none may be running.
func (m *maintainer) writeCheckpointNow() error {
	if err := m.beginCheckpoint(causeCreation); err != nil {
		return err
	}
	if err := m.storage.flushLog(); err != nil {
		return m.abandonCheckpoint(err)
	}
	for m.checkpoint.scan != nil {
		if err := m.scanCheckpoint(false); err != nil {
			return m.abandonCheckpoint(err)
		}
	}
	for m.checkpoint != nil {
		if _, err := m.stepCheckpoint(); err != nil {
			return err
		}
	}
	return nil
}
