package frontend

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// The kernel gets the input of all connections in order, but each socket is read on its own, and a cancellation can wait
// behind other input. So before a write starts, a proxy lists the connections that have both an open write and unparsed
// input, and waits until that input is parsed. Then each write that was canceled before this one arrived is in one of two states:
//
//   - It was open, so its context has ended.
//   - It is still unread, or suspended. It will wait for its own connection in the same way, and so for its cancellation.
//
// Any such scan serves a write if it began after that write was open. A scan takes time for each connection with input,
// so one for each write would take all CPU time in a flood. See journal/bugs/bug-1830-proxy-collapses-in-a-flood.md.

// maxBlockedInputWait is for how long a client that reads no response can delay the writes of others. Its open writes are canceled then.
const maxBlockedInputWait = 100 * time.Millisecond

// A scan that finds over maxPollEvents sockets with input delays the next by scanPausePerSocket for each, which is about ten times its cost.
const scanPausePerSocket, maxScanPause = 10 * time.Microsecond, 20 * time.Millisecond

// inputBarrier knows which polled connections have unparsed input.
type inputBarrier struct {
	// events is separate from the poller's queue, whose readers would miss an event during a concurrent scan.
	events *eventQueue

	// scanMutex is held during a scan and the pause before it, and guards nextScanTime.
	scanMutex    sync.Mutex
	nextScanTime time.Time
	// latestScan is the last that has ended, and parsedScan the last whose backlogs were all parsed. Both are nil at first.
	latestScan, parsedScan atomic.Pointer[inputScan]

	// mutex is taken after polledSocket.mutex.
	mutex sync.Mutex
	// connections is indexed by an ID, because a descriptor can be reused during a scan.
	connections map[int32]*inputProgress
	lastID      int32
	// unparsed has the connections for which the process may hold input that is read, but not parsed.
	unparsed map[*inputProgress]struct{}
}

// inputProgress counts the bytes of one socket.
type inputProgress struct {
	barrier *inputBarrier
	conn    *Connection
	// polledSocket.readMutex guards readBytes.
	readBytes int64

	// polledSocket.mutex guards the fields below.

	id          int32
	isReceiving bool
	// deliveredBytes were passed to the HTTP/2 server, which has parsed parsedBytes, except for an incomplete frame.
	deliveredBytes, parsedBytes int64
	// changed is closed when parsedBytes changes. It is nil while nobody waits.
	changed chan struct{}
}

// inputBacklog is the input of one connection that had arrived at the time of a scan.
type inputBacklog struct {
	*inputProgress
	endOffset int64
}

// inputScan is immutable except for parsedCount.
type inputScan struct {
	startTime time.Time
	backlogs  []inputBacklog
	// parsedCount leading backlogs need no further wait.
	parsedCount atomic.Int32
}

func (s *inputScan) coversWrite(openTime time.Time) bool {
	return s != nil && s.startTime.After(openTime)
}

func newInputBarrier() (*inputBarrier, error) {
	events, err := newEventQueue()
	return &inputBarrier{events: events, connections: make(map[int32]*inputProgress), unparsed: make(map[*inputProgress]struct{})}, err
}

// addConnection precedes the first input of conn. Closing its socket removes it.
func (b *inputBarrier) addConnection(conn *Connection) (err error) {
	progress := conn.polled.progress
	_ = conn.polled.Control(func(descriptor uintptr) { // A closed socket has no input.
		b.mutex.Lock()
		defer b.mutex.Unlock()
		for b.lastID++; b.lastID == 0 || b.connections[b.lastID] != nil; b.lastID++ {
		}
		progress.id, b.connections[b.lastID] = b.lastID, progress
		err = b.events.addInputInterest(int(descriptor), progress.id)
	})
	return err
}

func (b *inputBarrier) setUnparsed(progress *inputProgress, isUnparsed bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isUnparsed {
		b.unparsed[progress] = struct{}{}
	} else {
		delete(b.unparsed, progress)
	}
}

// startInput precedes a read of the socket.
func (p *inputProgress) startInput() {
	s := p.conn.polled
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.descriptor >= 0 {
		p.isReceiving = true
		p.barrier.setUnparsed(p, true)
	}
}

// finishInput follows the delivery of all data of that read, on the goroutine that made it.
func (p *inputProgress) finishInput() {
	s := p.conn.polled
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p.isReceiving, p.deliveredBytes = false, p.readBytes
	p.publish()
}

// publish follows each change of deliveredBytes and of polledSocket.isPaused. It requires polledSocket.mutex, as do close and setParsedBytes.
func (p *inputProgress) publish() {
	if s := p.conn.polled; s.isPaused || s.descriptor < 0 {
		return
	}
	p.setParsedBytes(p.deliveredBytes)
	if !p.isReceiving {
		p.barrier.setUnparsed(p, false)
	}
}

func (p *inputProgress) close() {
	p.setParsedBytes(math.MaxInt64)
	b := p.barrier
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.unparsed, p)
	delete(b.connections, p.id)
}

func (p *inputProgress) setParsedBytes(byteCount int64) {
	p.parsedBytes = byteCount
	if p.changed != nil {
		close(p.changed)
		p.changed = nil
	}
}

// getBacklog returns all input that has arrived.
func (p *inputProgress) getBacklog() inputBacklog {
	s := p.conn.polled
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	if s.descriptor < 0 {
		return inputBacklog{p, 0}
	}
	return inputBacklog{p, p.readBytes + int64(countUnreadBytes(s.descriptor))}
}

// getScan returns a scan that began after openTime, which is not in the future.
func (b *inputBarrier) getScan(openTime time.Time) *inputScan {
	for _, scan := range [...]*inputScan{b.parsedScan.Load(), b.latestScan.Load()} {
		if scan.coversWrite(openTime) {
			return scan
		}
	}
	b.scanMutex.Lock()
	defer b.scanMutex.Unlock()
	scan := b.latestScan.Load()
	if !scan.coversWrite(openTime) {
		time.Sleep(time.Until(b.nextScanTime))
		scan = b.scanInputs()
		b.latestScan.Store(scan)
	}
	return scan
}

// scanInputs requires scanMutex.
func (b *inputBarrier) scanInputs() *inputScan {
	scan, socketCount := &inputScan{startTime: time.Now()}, 0
	var storage [maxPollEvents]*inputProgress
	pending := storage[:0]
	// Input moves from the kernel to the process, so the scan takes that order.
	b.events.listInputs(func(id int32, isClosed bool) {
		socketCount++
		b.mutex.Lock()
		progress := b.connections[id]
		b.mutex.Unlock()
		switch {
		case progress == nil || !progress.conn.grpc.HasOpenWrites():
		case isClosed:
			progress.conn.grpc.CancelOpenWrites()
		default:
			pending = append(pending, progress)
		}
	})
	b.mutex.Lock()
	for progress := range b.unparsed {
		if progress.conn.grpc.HasOpenWrites() {
			pending = append(pending, progress)
		}
	}
	b.mutex.Unlock()
	for _, progress := range pending {
		scan.backlogs = append(scan.backlogs, progress.getBacklog())
	}
	if socketCount > maxPollEvents {
		b.nextScanTime = time.Now().Add(min(time.Duration(socketCount)*scanPausePerSocket, maxScanPause))
	}
	return scan
}

// getChange returns nil once the backlog is parsed, and otherwise a channel that is closed when it may be.
func (l inputBacklog) getChange() <-chan struct{} {
	s := l.conn.polled
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if l.parsedBytes >= l.endOffset {
		return nil
	}
	if l.changed == nil {
		l.changed = make(chan struct{})
	}
	return l.changed
}

// waitUntilParsed also returns once the connection has no open write.
func (l inputBacklog) waitUntilParsed(ctx context.Context) error {
	var ticks <-chan time.Time
	for served := l.conn.grpc; served.HasOpenWrites(); {
		changed := l.getChange()
		if changed == nil {
			if l.conn.IsClosed() {
				served.CancelOpenWrites()
			}
			break
		}
		if ticks == nil {
			ticks = time.Tick(maxBlockedInputWait)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		case <-ticks:
			if served.IsInputBlockedByOutput() {
				served.CancelOpenWrites()
			}
		}
	}
	return nil
}

// WaitForCancellations returns nil once each cancellation of an open write that had reached a socket
// by openTime has ended that write's context. It requires Config.OrdersCancellations, and Linux.
// openTime is the result of grpcserver.Call.GetOpenTime, or a later time up to now.
func (f *Frontend) WaitForCancellations(ctx context.Context, openTime time.Time) error {
	f.DetectCloses()
	if f.poller == nil {
		return nil
	}
	barrier := f.poller.barrier
	scan := barrier.getScan(openTime)
	for index := scan.parsedCount.Load(); int(index) < len(scan.backlogs); index = scan.parsedCount.Load() {
		if err := scan.backlogs[index].waitUntilParsed(ctx); err != nil {
			return err
		}
		scan.parsedCount.CompareAndSwap(index, index+1)
	}
	// A concurrent call may store an older scan, which only covers fewer writes.
	if parsed := barrier.parsedScan.Load(); parsed == nil || scan.startTime.After(parsed.startTime) {
		barrier.parsedScan.Store(scan)
	}
	return nil
}
