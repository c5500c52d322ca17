package watchrelay

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// Protocol is the state of one client stream, a Relay or Renewals. It retains no argument.
type Protocol interface {
	// Restart replaces the queued requests with those that start a new upstream stream.
	Restart()
	// HandleRequest returns false if the client's request must wait for responses or TakeRequests.
	HandleRequest(data []byte) (isHandled bool, err error)
	// HandleResponse takes a response of the latest upstream stream. An error ends the client's stream.
	HandleResponse(data []byte) error
	// TakeRequests removes and returns the requests that are queued for the upstream.
	TakeRequests() [][]byte
}

// Upstream is one stream to a member. Its methods run concurrently, and may block.
type Upstream interface {
	// Send ignores a failure, which Receive reports with its status.
	Send(request []byte)
	// Receive returns a response that is valid until the next Receive.
	Receive() ([]byte, error)
}

// Driver connects a Protocol to one Upstream at a time. It is safe for concurrent use.
type Driver struct {
	mutex sync.Mutex
	// changed is signaled when Submit may be able to continue.
	changed  sync.Cond
	protocol Protocol
	// current is nil between the calls of Run.
	current  *link
	isClosed bool
}

// link is the state of one call of Run.
type link struct {
	upstream      Upstream
	isSending     bool
	progressTimer *time.Timer
}

// NewDriver takes over protocol.
func NewDriver(protocol Protocol) *Driver {
	d := &Driver{protocol: protocol}
	d.changed.L = &d.mutex
	return d
}

// Submit waits until the protocol has taken the client's request, or until Close.
func (d *Driver) Submit(data []byte) error {
	d.mutex.Lock()
	defer d.unlock()
	for !d.isClosed {
		if isHandled, err := d.protocol.HandleRequest(data); isHandled || err != nil {
			return err
		}
		d.changed.Wait()
	}
	return context.Canceled
}

// Update lets change use the protocol.
func (d *Driver) Update(change func()) {
	d.mutex.Lock()
	defer d.unlock()
	change()
}

// Close makes Submit fail.
func (d *Driver) Close() { d.Update(func() { d.isClosed = true }) }

// Run serves the client from upstream, until that or the protocol fails.
func (d *Driver) Run(upstream Upstream) error {
	l := &link{upstream: upstream}
	d.Update(func() {
		d.current = l
		d.protocol.Restart()
		if relay, isRelay := d.protocol.(*Relay); isRelay {
			// The jitter separates the streams that moved together.
			l.progressTimer = time.AfterFunc(minProgressInterval/2+rand.N(relay.getProgressInterval()), func() { d.requestProgress(l, relay) })
		}
	})
	defer d.Update(func() {
		d.current = nil
		if l.progressTimer != nil {
			l.progressTimer.Stop()
		}
	})
	for {
		response, err := upstream.Receive()
		if err == nil {
			d.Update(func() { err = d.protocol.HandleResponse(response) })
		}
		if err != nil {
			return err
		}
	}
}

func (d *Driver) requestProgress(l *link, relay *Relay) {
	d.mutex.Lock()
	defer d.unlock()
	if d.current == l {
		relay.requestPeriodicProgress()
		l.progressTimer.Reset(relay.getProgressInterval())
	}
}

// unlock sends the queued requests on another goroutine, because a member does not read
// requests while its responses are unread.
func (d *Driver) unlock() {
	if l := d.current; l != nil && !l.isSending {
		if requests := d.protocol.TakeRequests(); len(requests) > 0 {
			l.isSending = true
			go d.sendRequests(l, requests)
		}
	}
	d.changed.Broadcast()
	d.mutex.Unlock()
}

func (d *Driver) sendRequests(l *link, requests [][]byte) {
	for _, request := range requests {
		l.upstream.Send(request)
	}
	d.Update(func() { l.isSending = false })
}
