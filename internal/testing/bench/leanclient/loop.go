// Package leanclient is an etcd client for load generation, at a fraction of clientv3's CPU time.
//
// A Loop is one goroutine that owns its clients' sockets. Once per tick it reads what has arrived, runs its
// tasks, and writes each connection's output in one system call. No request has a goroutine, timer or context.
// A latency that is measured through it is up to two ticks too high.
//
// Members take a Client for clientv3: it has a connection to each endpoint, takes the ready ones in turn, and repeats
// the calls that clientv3 repeats. It has no TLS, credentials or keepalive pings. See journal/lean-generator.md.
package leanclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

const (
	tickInterval = 500 * time.Microsecond
	// Each tick maintains one of maintenanceTickCount groups of clients. A visit of all would miss the cache for each.
	maintenanceTickCount = 10
	readBytes            = 256 << 10
	// maxPostedFunctions bounds the functions that wait for the next tick. Post then blocks.
	maxPostedFunctions = 1024
)

var errLoopClosed = errors.New("the client is closed")

// Task runs once per tick until it returns false.
type Task func(now time.Time) (continues bool)

// Loop runs clients and tasks. Only Post, Do and Close may be called from other goroutines,
// and the same holds for its clients and streams.
type Loop struct {
	poller      *poller
	connections map[int]*connection
	// unflushed have output, and notified may have a new result.
	unflushed []*connection
	notified  []receiver
	clients   []*Client
	tasks     []Task
	posted    chan func()
	// calls are in the order of their start, and delayedCalls in that of their next attempt.
	calls, delayedCalls []*call
	readBuffer          []byte

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

type receiver interface{ receiveAll(now time.Time) }

// StartLoop starts the goroutine of a new loop.
func StartLoop() (*Loop, error) {
	poller, err := newPoller()
	if err != nil {
		return nil, err
	}
	l := &Loop{poller: poller, connections: map[int]*connection{}, posted: make(chan func(), maxPostedFunctions), readBuffer: make([]byte, readBytes)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.goroutines.Go(l.run)
	return l, nil
}

// Close stops the loop and closes its connections. Calls in flight get no result.
func (l *Loop) Close() {
	l.cancel()
	l.goroutines.Wait()
}

// Post makes the loop call function, unless it is closed first.
func (l *Loop) Post(function func()) {
	select {
	case l.posted <- function:
	case <-l.ctx.Done():
	}
}

// Do is Post, and waits until function has returned. It reports false if the loop was closed instead.
func (l *Loop) Do(function func()) (hasRun bool) {
	done := make(chan struct{})
	l.Post(func() {
		function()
		close(done)
	})
	select {
	case <-done:
		return true
	case <-l.ctx.Done():
		return false
	}
}

// AddTask starts task at the next tick. A task must not call it.
func (l *Loop) AddTask(task Task) { l.tasks = append(l.tasks, task) }

func (l *Loop) run() {
	for group := 0; l.ctx.Err() == nil; group = (group + 1) % maintenanceTickCount {
		startTime := time.Now()
		for range len(l.posted) {
			(<-l.posted)()
		}
		for descriptor := range l.poller.iterateReadable {
			l.connections[descriptor].read()
			l.deliverResults()
		}
		now := time.Now()
		for index := group; index < len(l.clients); index += maintenanceTickCount {
			l.clients[index].maintain(now)
		}
		l.retryCalls(now)
		l.expireCalls(now)
		l.tasks = slices.DeleteFunc(l.tasks, func(task Task) bool { return !task(now) })
		l.unflushed = slices.DeleteFunc(l.unflushed, (*connection).flush)
		l.deliverResults()
		sleepPrecisely(tickInterval - time.Since(startTime))
	}
	for _, c := range l.connections {
		c.close(errLoopClosed)
	}
	l.poller.close()
}

// deliverResults also serves the receivers that are notified meanwhile.
func (l *Loop) deliverResults() {
	if len(l.notified) == 0 {
		return
	}
	now := time.Now()
	for i := 0; i < len(l.notified); i++ {
		l.notified[i].receiveAll(now)
	}
	clear(l.notified)
	l.notified = l.notified[:0]
}
