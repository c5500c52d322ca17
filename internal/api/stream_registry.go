package api

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/api/serving"
)

// errStreamMoved makes a client resume its stream, on another member if it has one.
var errStreamMoved = status.Error(codes.Unavailable, "steadykv: resume the stream on another member")

// streamRegistry holds the open watch and keepalive streams.
type streamRegistry struct {
	mutex      sync.Mutex
	streams    map[*call]struct{}
	watchCount atomic.Int64
	isClosed   bool
}

// add returns false if c must end at once, because of close.
func (r *streamRegistry) add(c *call) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return c.endForShutdown()
	}
	if r.streams == nil {
		r.streams = make(map[*call]struct{})
	}
	r.streams[c] = (struct{}{})
	if c.isWatch() {
		r.watchCount.Add(1)
	}
	return true
}

func (r *streamRegistry) remove(c *call) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isOpen := r.streams[c]; isOpen && c.isWatch() {
		r.watchCount.Add(-1)
	}
	delete(r.streams, c)
}

func (r *streamRegistry) contains(c *call) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, isOpen := r.streams[c]
	return isOpen
}

func (r *streamRegistry) countWatchStreams() int { return int(r.watchCount.Load()) }

// list returns the streams that isSelected accepts, in random order.
func (r *streamRegistry) list(isSelected func(*call) bool) []*call {
	r.mutex.Lock()
	streams := slices.AppendSeq(make([]*call, 0, len(r.streams)), maps.Keys(r.streams))
	r.mutex.Unlock()
	return slices.DeleteFunc(streams, func(c *call) bool { return !isSelected(c) })
}

// end ends with cause the streams that isSelected accepts.
func (r *streamRegistry) end(cause error, isSelected func(*call) bool) {
	for _, c := range r.list(isSelected) {
		c.Interrupt(cause)
	}
}

// close ends all streams and rejects new ones.
func (r *streamRegistry) close() {
	r.mutex.Lock()
	r.isClosed = true
	r.mutex.Unlock()
	for _, c := range r.list(func(*call) bool { return true }) {
		c.endForShutdown()
	}
}

// endForShutdown ends a stream, and reports whether it may first reach the age of serving.RenewalGracePeriod. Patroni,
// python-etcd3 and KeepAliveOnce open a stream for each renewal, and Patroni demotes PostgreSQL if that fails.
func (c *call) endForShutdown() (hasGracePeriod bool) {
	if c.isWatch() || c.isForwarded() || !serving.MayBeSingleRenewal(c.ctx) {
		c.Interrupt(errStreamMoved)
		return false
	}
	time.AfterFunc(serving.RenewalGracePeriod-time.Since(c.startTime), func() { c.Interrupt(errStreamMoved) })
	return true
}
