package member

import (
	"context"
	"sync"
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
	if s.hasTimedOut {
		return mvcc.ErrReadTimeout
	}
	deadline := time.Now().Add(s.remaining + readBudget + time.Duration(len(destination))*time.Second/minReadBytesPerSecond)
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	// result has no buffer, so exactly one side ends up with the bytes.
	var buffer *pool.Buffer
	slots, result, abandoned := s.slots, make(chan error), make(chan struct{})
	for {
		select {
		case slots <- struct{}{}:
			slots, buffer = nil, pool.Get(len(destination))
			go s.runRead(address, buffer.Data[:len(destination)], result, abandoned)
			continue
		case err := <-result:
			copy(destination, buffer.Data[:len(destination)])
			buffer.Release()
			s.remaining = time.Until(deadline)
			return err
		case <-timer.C:
		case <-s.canceled:
		}
		s.hasTimedOut = true
		if buffer != nil {
			s.addAbandonedReads(1)
			close(abandoned)
		}
		return mvcc.ErrReadTimeout
	}
}

// runRead holds one of slots.
func (v *timedValues) runRead(address uint64, destination []byte, result chan<- error, abandoned <-chan struct{}) {
	err := v.readDisk(address, destination)
	<-v.slots
	select {
	case result <- err:
	case <-abandoned:
		v.addAbandonedReads(-1)
	}
}
