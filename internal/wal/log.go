package wal

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sort"
	"sync"
	"time"

	"steadykv/internal/vfs"
	"steadykv/internal/wait"
	"steadykv/internal/wire"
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
}

// Log is an open log. For each writer index, one goroutine at a time may call
// WriteBatch and SyncBatch. One may call the maintenance methods (AppendCold,
// SyncCold, SealColdSegment, FreeSegment, AdjustPool). The rest are safe from
// any goroutine.
type Log struct {
	config         Config
	pending        chan struct{}
	writers        [WriterCount]logWriter // each owned by its caller
	cold           segmentWriter          // owned by maintenance
	isColdSyncSlow bool                   // owned by maintenance
	files          fileCache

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
	// batches are in flight, in address order. They hold the first takenCount of frames.
	batches    []*batch
	takenCount int
	// lastLink is that of the last taken frame, and lastSegment the newest log segment.
	lastLink    link
	lastSegment *segment
	// meanBatchDuration is a moving average of Activity.LastBatchDuration.
	meanBatchDuration time.Duration
	table             segmentTable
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
	// header is complete once the frame is in a batch.
	header frameHeader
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
	now := l.config.Now()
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
	needsSignal := l.isBatchDue(now)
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

func (l *Log) recordWriteError(err error) error {
	if vfs.IsNoSpace(err) {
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
	// InFlightAge is how long the oldest batch has been in its write and sync,
	// retries on a full disk included. It is 0 when the writer is idle.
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
	if len(l.batches) > 0 {
		activity.InFlightAge = max(now-l.batches[0].start, 0)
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
	for index := range l.writers {
		l.writers[index].batch = nil
		l.writers[index].closeFile()
	}
	l.sealSegment(&l.cold)
	l.files.closeAll()
}
