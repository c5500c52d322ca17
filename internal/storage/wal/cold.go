package wal

import (
	"fmt"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
)

// slowColdSyncDuration is the sync time above which cold frames grow, so that
// the cleaner keeps up on a slow disk.
const slowColdSyncDuration = 100 * time.Millisecond

// AppendCold copies value to a cold segment and returns its address, which is
// readable at once and durable after SyncCold. Long-lived values are kept apart
// from the log so that the cleaner does not copy them again with every cycle.
// Recovery keeps a cold segment only if it is in Start.Segments.
func (l *Log) AppendCold(value []byte) (uint64, error) {
	writer := &l.cold
	frameLimit := maxFrameBytes
	if l.isColdSyncSlow {
		frameLimit = maxWriteBytes
	}
	fitsSegment := func() bool {
		return getOffset(l.coldValuesAddress)+int64(len(l.coldValues)+len(value)) <= int64(l.config.SegmentBytes)
	}
	if len(l.coldValues)+len(value) > frameLimit || !fitsSegment() {
		if err := l.SyncCold(); err != nil {
			return 0, err
		}
	}
	if writer.segment == nil || !fitsSegment() {
		l.sealSegment(writer)
		l.mutex.Lock()
		number := l.table.allocateNumber()
		l.mutex.Unlock()
		if err := l.beginSegment(writer, Segment{Number: number, IsCold: true}); err != nil {
			return 0, fmt.Errorf("start a cold segment: %w", err)
		}
		writer.last = link{end: getSegmentStart(number)}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.coldValuesAddress = writer.last.end + frameHeaderBytes
	l.coldValues = append(l.coldValues, value...)
	return l.coldValuesAddress + uint64(len(l.coldValues)-len(value)), nil
}

// SyncCold makes the values of AppendCold durable. After an error they stay
// buffered, and the next call writes them again.
func (l *Log) SyncCold() error {
	if len(l.coldValues) == 0 {
		return nil
	}
	writer := &l.cold
	buffer := writer.getBuffer(vfs.AlignUp(frameHeaderBytes+len(l.coldValues), l.config.Alignment))
	copy(buffer[frameHeaderBytes:], l.coldValues)
	header := frameHeader{runID: l.config.RunID, address: writer.last.end, previous: link{end: coldPreviousEnd}}
	written := finishFrame(buffer, len(l.coldValues), header, l.config.Salt)
	started := l.config.Now()
	_, err := writer.file.WriteAt(buffer, getOffset(header.address))
	if err == nil {
		err = writer.file.Sync()
	}
	if err != nil {
		return fmt.Errorf("write a cold segment: %w", err)
	}
	writer.last, l.isColdSyncSlow = written, l.config.Now()-started > slowColdSyncDuration
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.coldValues, l.coldValuesAddress = l.coldValues[:0], written.end+frameHeaderBytes
	l.table.recordWrite(writer.segment, written.end, len(buffer))
	return nil
}

// SealColdSegment ends AppendCold's use of segment number, if it is using it.
// It must follow a successful SyncCold.
func (l *Log) SealColdSegment(number uint32) {
	if l.cold.segment != nil && l.cold.segment.Number == number {
		l.sealSegment(&l.cold)
	}
}
