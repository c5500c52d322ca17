package watch

import (
	"sync"
)

// maxWokenSenders bounds the senders that a dispatch step wakes at once, and those
// that a wakeQueue has woken and that have not run yet.
const maxWokenSenders = 64

// wakeState is a stream's part of the wakeQueue, whose mutex guards it.
type wakeState struct{ isListed, isWaiting, isWoken bool }

// wakeQueue wakes the senders of a large fan-out in small groups. The Go scheduler
// has no priorities, so thousands of runnable senders would delay every request
// and the consensus loop until all had run.
//
// It holds only senders that are idle. One that is blocked on its client
// would not run, and would stop the queue.
type wakeQueue struct {
	mutex sync.Mutex
	// streams has each stream at most once.
	streams    []*Stream
	wokenCount int
}

func (q *wakeQueue) add(s *Stream) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if s.wake.isWaiting = true; !s.wake.isListed {
		s.wake.isListed, q.streams = true, append(q.streams, s)
	}
	q.wakeGroup()
}

// remove records that the sender of s has run.
func (q *wakeQueue) remove(s *Stream) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if s.wake.isWoken {
		q.wokenCount--
	}
	s.wake.isWaiting, s.wake.isWoken = false, false
	q.wakeGroup()
}

// wakeGroup waits until most of the last group has run, so that processors run out
// of goroutines in between and poll the network.
func (q *wakeQueue) wakeGroup() {
	if q.wokenCount > maxWokenSenders/4 {
		return
	}
	for len(q.streams) > 0 && q.wokenCount < maxWokenSenders {
		s := q.streams[0]
		q.streams[0], q.streams = nil, q.streams[1:]
		if s.wake = (wakeState{isWoken: s.wake.isWaiting}); s.wake.isWoken {
			q.wokenCount++
			s.wakeConsumer()
		}
	}
}

// Consumer sends the responses of a Stream.
type Consumer interface {
	// Wake reports that the queue has stopped being empty, after which the consumer
	// calls Next until it returns false. It runs under the hub's locks and must not block.
	Wake()
}

// SetSenderIdle tells whether the consumer would run promptly after a Wake. Only such
// consumers are paced, and they must call SetSenderIdle(false) when they run.
func (s *Stream) SetSenderIdle(isIdle bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isSenderIdle = isIdle; s.isInWakeQueue {
		s.isInWakeQueue = false
		s.hub.wakes.remove(s)
	}
}

func (s *Stream) wakeConsumer() {
	if s.consumer != nil {
		s.consumer.Wake()
	}
}
