package wal

import (
	"fmt"
	"slices"
	"time"

	"steadykv/internal/vfs"
)

// WriterCount bounds the batches in flight. Each has its own writer, descriptor
// and sync, so a failed sync cannot hide its error from another one. A batch is
// durable once its sync and those of all earlier batches have succeeded. Batches
// share no sector, so their writes may finish in any order.
const WriterCount = 3

const (
	// A batch overlaps the previous one if that has run for 1/overlapDivisor of the
	// mean duration, and for at least minOverlapDelay.
	overlapDivisor  = 2
	minOverlapDelay = 500 * time.Microsecond
	// meanBatchWeight is the inverse weight of a sample in the mean duration.
	meanBatchWeight = 16
)

// batch is the frames of one sync. They are consecutive in one segment.
type batch struct {
	frames []*frame
	start  time.Duration
	// Log.mutex guards the changes of the fields below.
	segment *segment
	// isPrepared is true once the frames have headers and the segment has a file.
	isPrepared bool
	isSynced   bool
}

func (b *batch) getEnd() uint64 { return b.frames[len(b.frames)-1].header.getLink().end }

type logWriter struct {
	segmentWriter
	batch     *batch
	isWritten bool
}

// isBatchDue reports whether a writer should take the waiting frames.
func (l *Log) isBatchDue(now time.Duration) bool {
	if l.takenCount == len(l.frames) || len(l.batches) == WriterCount {
		return false
	}
	if len(l.batches) == 0 {
		return true
	}
	newest := l.batches[len(l.batches)-1]
	return newest.isPrepared && (now-newest.start >= max(l.meanBatchDuration/overlapDivisor, minOverlapDelay) ||
		newest.segment.Number != GetSegmentNumber(l.frames[l.takenCount].address))
}

// WriteBatch writes the waiting frames of the oldest segment, if they are due, and
// reports whether the writer has a batch that awaits SyncBatch. After an error that
// matches vfs.IsNoSpace it must be called again; any other error is final.
func (l *Log) WriteBatch(writerIndex int) (bool, error) {
	writer := &l.writers[writerIndex]
	if writer.batch == nil {
		if writer.batch, writer.isWritten = l.takeBatch(), false; writer.batch == nil {
			return false, l.Err()
		}
	}
	if writer.isWritten {
		return true, nil
	}
	if err := l.prepareBatch(writer); err != nil {
		return false, l.recordWriteError(err)
	}
	if err := l.writeFrames(writer); err != nil {
		return false, l.recordWriteError(err)
	}
	writer.isWritten = true
	l.mutex.Lock()
	defer l.mutex.Unlock()
	end := writer.batch.getEnd()
	l.table.recordWrite(writer.segment, end, int(end-writer.batch.frames[0].address))
	return true, nil
}

// takeBatch returns nil if no batch is due.
func (l *Log) takeBatch() *batch {
	now := l.config.Now()
	l.mutex.Lock()
	if l.failure != nil || !l.isBatchDue(now) {
		l.mutex.Unlock()
		return nil
	}
	taken, number := &batch{start: now}, GetSegmentNumber(l.frames[l.takenCount].address)
	for _, frame := range l.frames[l.takenCount:] {
		if GetSegmentNumber(frame.address) != number {
			break
		}
		if frame == l.openFrame {
			l.closeFrame()
		}
		taken.frames = append(taken.frames, frame)
	}
	if l.lastSegment != nil && l.lastSegment.Number == number {
		taken.segment = l.lastSegment
	}
	l.batches, l.takenCount = append(l.batches, taken), l.takenCount+len(taken.frames)
	syncedAddress, previous := l.syncedAddress, l.lastLink
	l.mutex.Unlock()
	for _, frame := range taken.frames {
		previous = frame.setHeader(frameHeader{runID: l.config.RunID, syncedAddress: syncedAddress, previous: previous}, l.config.Salt)
	}
	return taken
}

// visitPayload calls visit for each part of the payload, in order.
func (f *frame) visitPayload(visit func([]byte)) {
	prefixStart := 0
	for _, record := range f.records {
		visit(f.prefixes[prefixStart:record.prefixEnd])
		visit(record.data)
		prefixStart = record.prefixEnd
	}
}

func (f *frame) setHeader(header frameHeader, salt uint32) link {
	header.address, header.frameBytes, header.payloadBytes = f.address, uint32(f.frameBytes), uint32(f.usedBytes-frameHeaderBytes)
	f.visitPayload(func(part []byte) { header.payloadChecksum = Checksum(header.payloadChecksum, part) })
	header.encode(make([]byte, frameHeaderBytes), salt)
	f.header = header
	return header.getLink()
}

// prepareBatch opens the batch's segment, after which the next batch may begin.
func (l *Log) prepareBatch(writer *logWriter) (err error) {
	b := writer.batch
	if b.isPrepared {
		return nil
	}
	if b.segment == nil {
		writer.closeFile()
		if err := l.beginSegment(&writer.segmentWriter, Segment{Number: GetSegmentNumber(b.frames[0].address)}); err != nil {
			return err
		}
		l.config.OnNewSegment()
	} else if writer.segment != b.segment {
		writer.closeFile()
		if writer.file, err = l.config.FS.Open(l.getSlotPath(b.segment.Slot), vfs.Direct); err != nil {
			return err
		}
		writer.segment = b.segment
	}
	now := l.config.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	b.segment, b.isPrepared = writer.segment, true
	l.lastSegment, l.lastLink = b.segment, b.frames[len(b.frames)-1].header.getLink()
	if l.isBatchDue(now) {
		l.signalPending()
	}
	return nil
}

func (l *Log) writeFrames(writer *logWriter) error {
	for frames := writer.batch.frames; len(frames) > 0; {
		start, count, length := frames[0].address, 1, frames[0].frameBytes
		for ; count < len(frames) && length+frames[count].frameBytes <= maxWriteBytes; count++ {
			length += frames[count].frameBytes
		}
		buffer := writer.getBuffer(length)
		for _, frame := range frames[:count] {
			encoded, header := buffer[frame.address-start:][:frame.frameBytes], frame.header
			header.encode(encoded, l.config.Salt)
			encoded = encoded[frameHeaderBytes:]
			frame.visitPayload(func(part []byte) { encoded = encoded[copy(encoded, part):] })
			clear(encoded)
		}
		if _, err := writer.file.WriteAt(buffer, getOffset(start)); err != nil {
			return err
		}
		frames = frames[count:]
	}
	return nil
}

// SyncBatch syncs the batch that the writer wrote and returns the highest tag that
// became durable, or 0. It calls beforePublish, which must not block, with the new
// synced address before anyone can observe it. An error is final, and never matches
// vfs.IsNoSpace, because the kernel may have dropped the data. The caller must call
// WriteBatch next, because Pending does not report the frames that are due by then.
func (l *Log) SyncBatch(writerIndex int, beforePublish func(syncedAddress uint64)) (tag uint64, err error) {
	writer := &l.writers[writerIndex]
	b := writer.batch
	if b == nil || !writer.isWritten {
		return 0, l.Err()
	}
	writer.batch = nil
	if err := writer.file.Sync(); err != nil {
		return 0, l.recordFailure(fmt.Errorf("sync the log: %s", err.Error()))
	}
	now := l.config.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure != nil {
		return 0, l.failure
	}
	b.isSynced, l.activity.LastBatchDuration = true, now-b.start
	l.meanBatchDuration += (now - b.start - l.meanBatchDuration) / meanBatchWeight
	l.activity.SyncCount++
	for len(l.batches) > 0 && l.batches[0].isSynced {
		beforePublish(l.batches[0].getEnd())
		tag = max(tag, l.publishOldestBatch())
	}
	return tag, nil
}

// publishOldestBatch returns that batch's highest tag.
func (l *Log) publishOldestBatch() (tag uint64) {
	b := l.batches[0]
	if previous := l.table.segments[GetSegmentNumber(l.syncedAddress)]; previous != nil && previous != b.segment {
		previous.isOpen = false
	}
	l.syncedAddress = b.getEnd()
	for _, synced := range b.frames {
		tag = max(tag, synced.tag)
		l.unsyncedBytes -= int64(synced.usedBytes - frameHeaderBytes)
		if len(l.spareFrames) < maxSpareFrames {
			clear(synced.records)
			*synced = frame{prefixes: synced.prefixes[:0], records: synced.records[:0]}
			l.spareFrames = append(l.spareFrames, synced)
		}
	}
	l.frames, l.takenCount = slices.Delete(l.frames, 0, len(b.frames)), l.takenCount-len(b.frames)
	l.batches = slices.Delete(l.batches, 0, 1)
	l.wakeWaiters()
	return tag
}
