package watch

import (
	"sync"
	"time"
)

const (
	// maxWokenSenders bounds the consumers that a dispatch step wakes at once, and those
	// that a wakeQueue has woken and that have not run yet.
	maxWokenSenders = 64
	// maxUnpacedWatchers is the number of watchers above which an event is a fan-out.
	maxUnpacedWatchers = 256
	// A fan-out is spread over fanOutDuration, unless that is less than
	// minPacedRate streams a second. See journal/watch-fleet.md.
	fanOutDuration = 400 * time.Millisecond
	minPacedRate   = 16_000
	pacingInterval = time.Millisecond
	// maxPacedBurst is the longest time whose unused rate accumulates.
	maxPacedBurst = 8 * time.Millisecond
)

// Consumer sends the responses of a Stream.
type Consumer interface {
	// Wake reports that the queue has stopped being empty, after which the consumer calls
	// NextMessage until there is none. It runs under the hub's locks and must not block.
	Wake()
}

// wakePriority says how soon a consumer is woken. A stream has the highest priority
// of its queued responses.
type wakePriority uint8

const (
	wakeNone wakePriority = iota
	// wakePaced is limited in rate, which leaves processors and bandwidth to other work.
	wakePaced
	// wakeGrouped waits only until the consumers ahead of it have run.
	wakeGrouped
	wakeImmediate
)

// wakeState is a stream's part of the wakeQueue, whose mutex guards it.
type wakeState struct {
	isListed [wakeImmediate]bool
	// priority selects the list in which the stream waits. Its entry in another one is stale.
	priority wakePriority
	isWoken  bool
}

// wakeQueue wakes many consumers in small groups. The Go scheduler has no priorities,
// so thousands of runnable senders would delay every request and the consensus loop
// until all had run, and their packets would fill the queue of the interface.
//
// It holds only consumers that are idle. One that is blocked on its client
// would not run, and would stop the queue.
type wakeQueue struct {
	mutex sync.Mutex
	// lists is indexed by priority. Each has a stream at most once.
	lists      [wakeImmediate]fifo[*Stream]
	wokenCount int

	// The token bucket of wakePaced. rate, per second, does not fall until the list is empty.
	rate, tokenCount float64
	refilledAt       time.Time
	timer            *time.Timer
	isTimerSet       bool
}

func (q *wakeQueue) add(s *Stream, priority wakePriority) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if s.wake.isWoken {
		return
	}
	s.wake.priority = priority
	if !s.wake.isListed[priority] {
		s.wake.isListed[priority] = true
		q.lists[priority].push(s)
	}
	q.wakeGroup()
}

// remove records that the consumer of s has run, or needs no call from q.
func (q *wakeQueue) remove(s *Stream) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if s.wake.isWoken {
		q.wokenCount--
	}
	s.wake.priority, s.wake.isWoken = wakeNone, false
	q.wakeGroup()
}

// wakeGroup waits until most of the last group has run, so that processors run out
// of goroutines in between and poll the network.
func (q *wakeQueue) wakeGroup() {
	if q.wokenCount > maxWokenSenders/4 {
		return
	}
	for q.canWake(wakeGrouped) {
		q.wakeFirst(wakeGrouped)
	}
	for !q.isTimerSet && q.canWake(wakePaced) {
		if q.tokenCount < 1 && !q.refillTokens() {
			q.setTimer()
		} else if q.wakeFirst(wakePaced) {
			q.tokenCount--
		}
	}
	if q.lists[wakePaced].getLength() == 0 {
		q.rate = 0
	}
}

func (q *wakeQueue) canWake(priority wakePriority) bool {
	return q.lists[priority].getLength() > 0 && q.wokenCount < maxWokenSenders
}

// wakeFirst removes the first entry of a list, and reports whether it woke that stream.
func (q *wakeQueue) wakeFirst(priority wakePriority) bool {
	s := q.lists[priority].pop()
	s.wake.isListed[priority] = false
	if s.wake.priority != priority {
		return false
	}
	s.wake.priority, s.wake.isWoken = wakeNone, true
	q.wokenCount++
	s.consumer.Wake()
	return true
}

// refillTokens reports whether there is a token afterwards.
func (q *wakeQueue) refillTokens() bool {
	now := time.Now()
	q.rate = max(q.rate, minPacedRate, float64(q.lists[wakePaced].getLength())/fanOutDuration.Seconds())
	q.tokenCount += q.rate * min(now.Sub(q.refilledAt), maxPacedBurst).Seconds()
	q.refilledAt = now
	return q.tokenCount >= 1
}

func (q *wakeQueue) setTimer() {
	q.isTimerSet = true
	if q.timer != nil {
		q.timer.Reset(pacingInterval)
		return
	}
	q.timer = time.AfterFunc(pacingInterval, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.isTimerSet = false
		q.wakeGroup()
	})
}

// requestWake follows an addition to the queue. The caller holds mutex.
func (s *Stream) requestWake(priority wakePriority, wasEmpty bool) {
	isQueued := s.queuedPriority != wakeNone
	switch {
	case s.consumer == nil, priority <= s.queuedPriority, !isQueued && !wasEmpty:
	case priority == wakeImmediate || !s.isSenderIdle:
		s.leaveWakeQueue()
		s.consumer.Wake()
	default:
		s.queuedPriority = priority
		s.hub.wakes.add(s, priority)
	}
}

func (s *Stream) leaveWakeQueue() {
	if s.queuedPriority != wakeNone {
		s.queuedPriority = wakeNone
		s.hub.wakes.remove(s)
	}
}

// SetSenderIdle tells whether the consumer would run promptly after a Wake. Only such
// consumers are paced, and they must call SetSenderIdle(false) when they run.
func (s *Stream) SetSenderIdle(isIdle bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isSenderIdle = isIdle
	if !isIdle {
		s.leaveWakeQueue()
	}
}
