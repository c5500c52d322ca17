package wal

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/base/wire"
)

const (
	// maxWriteBytes bounds one write, unless a single Append is larger. One sync
	// covers any number of writes.
	maxWriteBytes = 4 << 20
	// maxFrameBytes bounds the Appends that share a frame.
	maxFrameBytes = 1 << 20
	// maxSpareFrames bounds the synced frames kept for reuse.
	maxSpareFrames = 4
)

// ErrClosed is returned by the writer's methods after Close.
var ErrClosed = errors.New("log is closed")

// Config configures a Log. Every field is required.
type Config struct {
	FS vfs.FS
	// Directory holds the segment files, and nothing else.
	Directory string
	// SegmentBytes is the size limit of a segment, unless a single Append is larger.
	SegmentBytes int
	// Alignment is that of direct writes in Directory.
	Alignment int
	// Salt is constant for a directory and unknown to clients, so that a stored
	// value cannot pass for a frame header.
	Salt uint32
	// RunID differs at every Open.
	RunID uint64
	// Now is a monotonic clock.
	Now func() time.Duration
	// OnNewSegment is called when the writer has started a segment. It must not block.
	OnNewSegment func()
	// BeforeWrite, if set, is called once the records of a batch are fixed. Its error is that of the write.
	BeforeWrite func() error
	// IsEndProven, unless nil, reports whether evidence outside the log shows that nothing after
	// end was synced. Recover then deletes the unreadable files that it does not need.
	IsEndProven func(end End) bool
}

// Log is an open log. One goroutine at a time may call the writer's methods
// (WriteBatch, SyncBatch), and one the maintenance methods (AppendCold,
// SyncCold, SealColdSegment, FreeSegment and those of the pool). The rest are
// safe from any goroutine.
type Log struct {
	config         Config
	pending        chan struct{}
	writer         segmentWriter // owned by the writer
	cold           segmentWriter // owned by maintenance
	isColdSyncSlow bool          // owned by maintenance
	files          fileCache
	// fileReads has an element for each read of a file in progress.
	fileReads chan struct{}

	// mutex guards the fields below. It is never held across I/O.
	mutex sync.Mutex
	// frames are the unsynced frames, in address order.
	frames      []*frame
	spareFrames []*frame
	// openFrame is the last of frames while it still accepts records.
	openFrame *frame
	// nextFrameAddress follows the last closed frame; 0 requests a new segment.
	nextFrameAddress uint64
	syncedAddress    uint64
	unsyncedBytes    int64
	// synced, if not nil, is closed by the next sync or failure.
	synced chan struct{}
	// failure is final.
	failure  error
	activity Activity
	// batchStart is when the batch in flight began, if isBatchInFlight.
	batchStart      time.Duration
	isBatchInFlight bool
	table           segmentTable
	// coldValues is the payload of the next cold frame, which starts at
	// coldValuesAddress. Only maintenance changes them.
	coldValues        []byte
	coldValuesAddress uint64
}

// segmentWriter is the state of the segment being written.
type segmentWriter struct {
	segment *segment
	file    vfs.File
	buffer  []byte
	last    link
	// batch is the frames that are written and not yet synced.
	batch []*frame
}

// getBuffer returns length bytes of the reused write buffer.
func (w *segmentWriter) getBuffer(length int) []byte {
	if length > 2*maxWriteBytes {
		return vfs.NewAlignedBuffer(length)
	}
	if length > len(w.buffer) {
		w.buffer = vfs.NewAlignedBuffer(max(length, min(2*len(w.buffer), maxWriteBytes)))
	}
	return w.buffer[:length]
}

// frame is a frame that has its address and is not synced yet.
type frame struct {
	address uint64
	// usedBytes counts the header and the payload; frameBytes adds the padding.
	usedBytes, frameBytes int
	tag                   uint64
	// prefixes has, for each record, the encoded bytes that precede its data.
	prefixes []byte
	records  []bufferedRecord
}

type bufferedRecord struct {
	prefixEnd int
	data      []byte
	address   uint64
}

// Append buffers records, sets their addresses and returns the address of their
// frame. They become durable together. It never blocks, so the caller bounds
// UnsyncedBytes. SyncBatch returns the highest tag that is durable.
func (l *Log) Append(records []Record, tag uint64) (frameAddress uint64) {
	length := 0
	for index := range records {
		length += records[index].getEncodedLength()
	}
	l.mutex.Lock()
	target := l.reserveSpace(length)
	target.tag = max(target.tag, tag)
	for index := range records {
		record := &records[index]
		target.prefixes = binary.AppendUvarint(wire.AppendBytes(target.prefixes, record.Header), uint64(len(record.Data)))
		target.usedBytes += record.getEncodedLength()
		record.Address = target.address + uint64(target.usedBytes-len(record.Data))
		target.records = append(target.records, bufferedRecord{len(target.prefixes), record.Data, record.Address})
	}
	l.unsyncedBytes += int64(length)
	frameAddress = target.address
	// SyncBatch signals for what is appended while a batch is in flight.
	needsSignal := !l.isBatchInFlight
	l.mutex.Unlock()
	if needsSignal {
		l.signalPending()
	}
	return frameAddress
}

// reserveSpace returns an open frame that has room for length more bytes.
func (l *Log) reserveSpace(length int) *frame {
	fitsSegment := func(address uint64, usedBytes int) bool {
		return getOffset(address)+int64(vfs.AlignUp(usedBytes+length, l.config.Alignment)) <= int64(l.config.SegmentBytes)
	}
	if open := l.openFrame; open != nil && open.usedBytes+length <= maxFrameBytes && fitsSegment(open.address, open.usedBytes) {
		return open
	}
	l.closeFrame()
	if l.nextFrameAddress == 0 || !fitsSegment(l.nextFrameAddress, frameHeaderBytes) {
		l.nextFrameAddress = getSegmentStart(l.table.allocateNumber())
	}
	if last := len(l.spareFrames) - 1; last >= 0 {
		l.openFrame, l.spareFrames = l.spareFrames[last], l.spareFrames[:last]
	} else {
		l.openFrame = &frame{}
	}
	l.openFrame.address, l.openFrame.usedBytes = l.nextFrameAddress, frameHeaderBytes
	l.frames = append(l.frames, l.openFrame)
	return l.openFrame
}

func (l *Log) closeFrame() {
	if open := l.openFrame; open != nil {
		open.frameBytes = vfs.AlignUp(open.usedBytes, l.config.Alignment)
		l.nextFrameAddress = open.address + uint64(open.frameBytes)
		l.openFrame = nil
	}
}

// StartSegment makes the next Append begin a new segment.
func (l *Log) StartSegment() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.closeFrame()
	l.nextFrameAddress = 0
}

// Pending receives a value when WriteBatch may have something to write.
func (l *Log) Pending() <-chan struct{} { return l.pending }

func (l *Log) signalPending() { wait.Notify(l.pending) }

// WriteBatch writes all buffered frames of the oldest segment, and reports
// whether a batch awaits SyncBatch. It writes nothing more until then: recovery
// relies on every earlier batch being synced. After an error that satisfies
// vfs.IsTransient it can be called again; any other error is final.
func (l *Log) WriteBatch() (bool, error) {
	writer := &l.writer
	if len(writer.batch) > 0 {
		return true, nil
	}
	batch, syncedAddress, err := l.takeBatch(writer.batch)
	if len(batch) == 0 {
		return false, err
	}
	if l.config.BeforeWrite != nil {
		if err := l.config.BeforeWrite(); err != nil {
			return false, l.recordWriteError(err)
		}
	}
	if err := l.switchSegment(GetSegmentNumber(batch[0].address)); err != nil {
		return false, l.recordWriteError(err)
	}
	last, err := l.writeFrames(batch, syncedAddress)
	if err != nil {
		return false, l.recordWriteError(err)
	}
	writer.batch, writer.last = batch, last
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.table.recordWrite(writer.segment, last.end, int(last.end-batch[0].address))
	return true, nil
}

// writeFrames writes consecutive frames and returns the link to the last one.
func (l *Log) writeFrames(frames []*frame, syncedAddress uint64) (link, error) {
	previous := l.writer.last
	for len(frames) > 0 {
		start, count, length := frames[0].address, 1, frames[0].frameBytes
		for ; count < len(frames) && length+frames[count].frameBytes <= maxWriteBytes; count++ {
			length += frames[count].frameBytes
		}
		buffer := l.writer.getBuffer(length)
		for _, frame := range frames[:count] {
			header := frameHeader{runID: l.config.RunID, address: frame.address, syncedAddress: syncedAddress, previous: previous}
			previous = frame.encode(buffer[frame.address-start:], header, l.config.Salt)
		}
		if _, err := l.writer.file.WriteAt(buffer, getOffset(start)); err != nil {
			return link{}, err
		}
		frames = frames[count:]
	}
	return previous, nil
}

func (l *Log) takeBatch(batch []*frame) (_ []*frame, syncedAddress uint64, err error) {
	now := l.config.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure != nil || len(l.frames) == 0 {
		return nil, 0, l.failure
	}
	number := GetSegmentNumber(l.frames[0].address)
	for _, frame := range l.frames {
		if GetSegmentNumber(frame.address) != number {
			break
		}
		if frame == l.openFrame {
			l.closeFrame()
		}
		batch = append(batch, frame)
	}
	if !l.isBatchInFlight {
		l.isBatchInFlight, l.batchStart = true, now
	}
	return batch, l.syncedAddress, nil
}

func (f *frame) encode(buffer []byte, header frameHeader, salt uint32) link {
	offset, prefixStart := frameHeaderBytes, 0
	for _, record := range f.records {
		offset += copy(buffer[offset:], f.prefixes[prefixStart:record.prefixEnd])
		offset += copy(buffer[offset:], record.data)
		prefixStart = record.prefixEnd
	}
	return finishFrame(buffer[:f.frameBytes], f.usedBytes-frameHeaderBytes, header, salt)
}

func (l *Log) switchSegment(number uint32) error {
	if l.writer.segment != nil && l.writer.segment.Number == number {
		return nil
	}
	l.sealSegment(&l.writer)
	if err := l.beginSegment(&l.writer, Segment{Number: number}); err != nil {
		return err
	}
	l.config.OnNewSegment()
	return nil
}

func (l *Log) recordWriteError(err error) error {
	if vfs.IsTransient(err) {
		return fmt.Errorf("write the log: %w", err)
	}
	return l.recordFailure(fmt.Errorf("write the log: %w", err))
}

func (l *Log) recordFailure(err error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure == nil {
		l.failure = err
	}
	l.wakeWaiters()
	return l.failure
}

func (l *Log) wakeWaiters() {
	if l.synced != nil {
		close(l.synced)
		l.synced = nil
	}
}

// SyncBatch syncs the batch that WriteBatch wrote and returns its highest tag,
// or 0. It calls beforePublish with the new synced address before anyone can
// observe it. After a transient error of beforePublish, the batch awaits another
// call. Any other error is final, because the kernel may have dropped the data.
func (l *Log) SyncBatch(beforePublish func(syncedAddress uint64) error) (tag uint64, err error) {
	writer := &l.writer
	if len(writer.batch) == 0 {
		return 0, l.Err()
	}
	batch := writer.batch
	writer.batch = batch[:0]
	if err := writer.file.Sync(); err != nil {
		return 0, l.recordFailure(fmt.Errorf("sync the log: %w", err))
	}
	if err := beforePublish(writer.last.end); vfs.IsTransient(err) {
		writer.batch = batch
		return 0, err
	} else if err != nil {
		return 0, l.recordFailure(err)
	}
	now := l.config.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, synced := range batch {
		tag = max(tag, synced.tag)
		l.unsyncedBytes -= int64(synced.usedBytes - frameHeaderBytes)
		if len(l.spareFrames) < maxSpareFrames {
			clear(synced.records)
			*synced = frame{prefixes: synced.prefixes[:0], records: synced.records[:0]}
			l.spareFrames = append(l.spareFrames, synced)
		}
	}
	l.frames = slices.Delete(l.frames, 0, len(batch))
	clear(batch)
	l.syncedAddress = writer.last.end
	l.isBatchInFlight = false
	l.activity.LastBatchDuration = now - l.batchStart
	l.activity.SyncCount++
	l.wakeWaiters()
	if len(l.frames) > 0 {
		l.signalPending()
	}
	return tag, nil
}

// Err returns the error that stopped the writer for good, or nil.
func (l *Log) Err() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.failure
}

// IsSynced reports whether the record at address, and all before it, are durable.
func (l *Log) IsSynced(address uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return address <= l.syncedAddress
}

// WaitSynced blocks until IsSynced(address), the writer fails or ctx ends.
func (l *Log) WaitSynced(ctx context.Context, address uint64) error {
	for {
		l.mutex.Lock()
		if address <= l.syncedAddress {
			l.mutex.Unlock()
			return nil
		}
		if l.synced == nil {
			l.synced = make(chan struct{})
		}
		synced, failure := l.synced, l.failure
		l.mutex.Unlock()
		if failure != nil {
			return failure
		}
		select {
		case <-synced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Activity describes the writer.
type Activity struct {
	// InFlightAge is how long the current batch has been in its write and sync,
	// retries included. It is 0 when the writer is idle.
	InFlightAge time.Duration
	// LastBatchDuration is the write plus the sync of the last finished batch.
	LastBatchDuration time.Duration
	SyncCount         uint64
	UnsyncedBytes     int64
}

// GetActivity returns the writer's current state. It is cheap.
func (l *Log) GetActivity() Activity {
	now := l.config.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	activity := l.activity
	activity.UnsyncedBytes = l.unsyncedBytes
	if l.isBatchInFlight {
		activity.InFlightAge = max(now-l.batchStart, 0)
	}
	return activity
}

// findBuffered returns the unsynced record data that starts at address.
func (l *Log) findBuffered(address uint64) ([]byte, bool) {
	frameCount := sort.Search(len(l.frames), func(index int) bool { return l.frames[index].address > address })
	if frameCount == 0 {
		return nil, false
	}
	records := l.frames[frameCount-1].records
	recordCount := sort.Search(len(records), func(index int) bool { return records[index].address > address })
	if recordCount == 0 {
		return nil, false
	}
	record := records[recordCount-1]
	if address-record.address >= uint64(len(record.data)) {
		return nil, false
	}
	return record.data[address-record.address:], true
}

// Close closes every file and drops the buffered records. The writer and
// maintenance must have stopped.
func (l *Log) Close() {
	_ = l.recordFailure(ErrClosed)
	l.writer.batch = nil
	l.sealSegment(&l.writer)
	l.sealSegment(&l.cold)
	l.files.closeAll()
}
