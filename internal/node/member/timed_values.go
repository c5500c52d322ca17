package member

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

const (
	// maxDiskReads bounds the goroutines, and their buffers, that wait for the disk.
	maxDiskReads = 64
	// Each read adds readBudget, and its size at minReadBytesPerSecond, to the timeout of its series.
	// So a series of any length finishes on a healthy disk.
	readBudget            = 2 * time.Millisecond
	minReadBytesPerSecond = 20 << 20
	// slowDiskDuration is how long the peers are asked first after the end of a read that timed out.
	slowDiskDuration = time.Second
)

// timedValues implements mvcc.TimedValues. A read of a file cannot be interrupted, so each
// runs on its own goroutine and with its own buffer, which the caller can abandon.
type timedValues struct {
	// readBuffered does not block, and readDisk may.
	readBuffered func(address uint64, destination []byte) (isBuffered bool, err error)
	readDisk     func(address uint64, destination []byte) error
	// ctx ends the waits beyond mvcc.FirstReadTimeout.
	ctx   context.Context
	slots chan struct{}

	mutex sync.Mutex
	// abandonedCount counts the running reads that have timed out.
	abandonedCount int
	slowUntil      time.Time
}

func (n *node) newTimedValues() *timedValues {
	log := n.storage.GetValueLog()
	return &timedValues{readBuffered: log.ReadBufferedValue, readDisk: log.ReadValue, ctx: n.readCtx, slots: make(chan struct{}, maxDiskReads)}
}

// CancelSlowReads fails the reads of values that wait for a slow disk, now and later, so that their calls end.
func (m *Member) CancelSlowReads() { m.cancelReads() }

func (v *timedValues) BeginReads(timeout time.Duration) mvcc.ValueReader {
	if v.ctx.Err() != nil {
		timeout = mvcc.FirstReadTimeout
	}
	series := &readSeries{timedValues: v, remaining: timeout}
	if timeout > mvcc.FirstReadTimeout {
		series.canceled = v.ctx.Done()
		return series
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	series.hasTimedOut = v.abandonedCount > 0 || time.Now().Before(v.slowUntil)
	return series
}

func (v *timedValues) addAbandonedReads(delta int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.abandonedCount, v.slowUntil = v.abandonedCount+delta, time.Now().Add(slowDiskDuration)
}

// readSeries is the result of BeginReads.
type readSeries struct {
	*timedValues
	remaining   time.Duration
	canceled    <-chan struct{}
	hasTimedOut bool
}

func (s *readSeries) ReadValue(address uint64, destination []byte) error {
	if isBuffered, err := s.readBuffered(address, destination); isBuffered {
		return err
	}
	return s.ReadSpans([]mvcc.Span{{Address: address, Length: len(destination)}}, destination)
}

// diskRead is the spans that one goroutine reads. Starting it costs several times as much as a cached read.
type diskRead struct {
	spans          []mvcc.Span
	completedCount atomic.Int32
	// result has no buffer, so exactly one side ends up with the bytes.
	result    chan error
	abandoned chan struct{}
}

// computeBudget returns the time for the spans that have begun.
func (r *diskRead) computeBudget() (budget time.Duration) {
	for _, span := range r.spans[:min(int(r.completedCount.Load())+1, len(r.spans))] {
		budget += readBudget + time.Duration(span.Length)*time.Second/minReadBytesPerSecond
	}
	return budget
}

// ReadSpans implements mvcc.SpanReader. It retains spans.
func (s *readSeries) ReadSpans(spans []mvcc.Span, destination []byte) error {
	if s.hasTimedOut {
		return mvcc.ErrReadTimeout
	}
	read := &diskRead{spans: spans, result: make(chan error), abandoned: make(chan struct{})}
	baseDeadline := time.Now().Add(s.remaining)
	getRemaining := func() time.Duration { return time.Until(baseDeadline) + read.computeBudget() }
	timer := time.NewTimer(getRemaining())
	defer timer.Stop()
	var buffer *pool.Buffer
	for slots := s.slots; ; {
		select {
		case slots <- struct{}{}:
			slots, buffer = nil, pool.Get(len(destination))
			go s.runRead(read, buffer.Data[:len(destination)])
			continue
		case err := <-read.result:
			copy(destination, buffer.Data[:len(destination)])
			buffer.Release()
			s.remaining = getRemaining()
			return err
		case <-timer.C:
			if remaining := getRemaining(); remaining > 0 {
				timer.Reset(remaining)
				continue
			}
		case <-s.canceled:
		}
		s.hasTimedOut = true
		if buffer != nil {
			s.addAbandonedReads(1)
			close(read.abandoned)
		}
		return mvcc.ErrReadTimeout
	}
}

// runRead holds one of slots. It begins no span after read is abandoned.
func (v *timedValues) runRead(read *diskRead, destination []byte) {
	var err error
	for _, span := range read.spans {
		err = v.readDisk(span.Address, destination[:span.Length])
		if err != nil || read.isAbandoned() {
			break
		}
		destination = destination[span.Length:]
		read.completedCount.Add(1)
	}
	<-v.slots
	select {
	case read.result <- err:
	case <-read.abandoned:
		v.addAbandonedReads(-1)
	}
}

func (r *diskRead) isAbandoned() bool {
	select {
	case <-r.abandoned:
		return true
	default:
		return false
	}
}
