package watchrelay

import (
	"bytes"
	"sync"
)

const (
	// queuedRequestOverheadBytes is the memory of a queued request besides its encoding.
	queuedRequestOverheadBytes = 32
	// backlogBytesPerWatch has room for the cancellation of each watch. watchOverheadBytes covers it.
	backlogBytesPerWatch = 64
	// minBacklogBytes has room for the create and progress requests among the cancellations.
	minBacklogBytes = 4 << 10
)

// Backlog takes the requests of clientv3 while a Driver waits for that client to read a response.
// clientv3 reads none while it waits to send, so both would wait for ever after a mass cancellation.
type Backlog struct {
	driver *Driver
	fail   func(error)

	mutex sync.Mutex
	// hasShrunk is signaled after each submitted request.
	hasShrunk sync.Cond
	// requests is not empty while submitRequests runs, which removes each after its Submit.
	requests              [][]byte
	byteCount, watchCount int
}

// NewBacklog returns a Backlog for driver, whose protocol must be a Relay. fail gets each error of Driver.Submit.
func NewBacklog(driver *Driver, fail func(error)) *Backlog {
	b := &Backlog{driver: driver, fail: fail}
	b.hasShrunk.L = &b.mutex
	return b
}

// Add queues a copy of request for Driver.Submit, and then waits while the backlog is full.
func (b *Backlog) Add(request []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.requests, b.byteCount = append(b.requests, bytes.Clone(request)), b.byteCount+len(request)+queuedRequestOverheadBytes
	if len(b.requests) == 1 {
		go b.submitRequests(b.requests[0])
	}
	for b.byteCount > minBacklogBytes+b.watchCount*backlogBytesPerWatch {
		b.hasShrunk.Wait()
	}
}

func (b *Backlog) submitRequests(request []byte) {
	for hasNext := true; hasNext; {
		if err := b.driver.Submit(request); err != nil {
			b.fail(err)
		}
		request, hasNext = b.removeFirst(b.driver.countWatches())
	}
}

func (b *Backlog) removeFirst(watchCount int) (next []byte, hasNext bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.byteCount, b.watchCount = b.byteCount-len(b.requests[0])-queuedRequestOverheadBytes, watchCount
	b.requests[0], b.requests = nil, b.requests[1:]
	b.hasShrunk.Signal()
	if len(b.requests) == 0 {
		b.requests = nil
		return nil, false
	}
	return b.requests[0], true
}

// countWatches requires a Relay.
func (d *Driver) countWatches() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	relay := d.protocol.(*Relay)
	return len(relay.watches) + len(relay.creating)
}
