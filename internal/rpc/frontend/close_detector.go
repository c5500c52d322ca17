package frontend

import "sync"

// An HTTP/1 client cancels a request by closing its connection, and sends the next one on another. net/http reads
// each connection on its own goroutine, so it can start the next request before it notices the cancellation.
// The kernel has seen both in order, so each write asks it for the closed connections before it starts.

// closeDetector has the connections with a request in progress.
type closeDetector struct {
	// events is nil where the system has none.
	events *eventQueue

	mutex sync.Mutex
	// callbacks is indexed by an ID, because a descriptor can be reused before its request has ended.
	callbacks map[int32]func()
	lastID    int32
}

// WatchForClose runs onClose once DetectCloses finds that the client has closed its half of conn.
// onClose must not block, and stop must precede the next WatchForClose for conn.
func (f *Frontend) WatchForClose(conn *Connection, onClose func()) (stop func()) {
	d := &f.closeDetector
	if d.events == nil {
		return func() {}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lastID++
	id := d.lastID
	d.callbacks[id] = onClose
	// After an error, net/http alone detects the close.
	_ = conn.socket.raw.Control(func(descriptor uintptr) { _ = d.events.addCloseInterest(int(descriptor), id) })
	return func() {
		// Closing a descriptor removes it too.
		_ = conn.socket.raw.Control(func(descriptor uintptr) { _ = d.events.changeInterest(int(descriptor), readable, 0) })
		d.mutex.Lock()
		defer d.mutex.Unlock()
		delete(d.callbacks, id)
	}
}

// DetectCloses returns once the function of WatchForClose has run for each connection that its client had closed before.
func (f *Frontend) DetectCloses() {
	d := &f.closeDetector
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.callbacks) == 0 {
		return
	}
	d.events.dispatchCloses(func(closedID int32) {
		if callback := d.callbacks[closedID]; callback != nil {
			callback()
		}
	})
}
