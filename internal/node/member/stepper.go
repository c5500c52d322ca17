package member

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A step is short if it takes less than maxInlineStepDuration. After a longer one, the consensus loop
	// takes all steps for inlinePauseDuration.
	maxInlineStepDuration = time.Millisecond
	inlinePauseDuration   = 20 * time.Millisecond
	// maxInlineStepCount bounds the consecutive steps of one caller of runIfNeeded.
	maxInlineStepCount = 3
)

// stepper lets the goroutine that has just queued an input take the next step of the replica. Handing
// that step to the consensus loop would wake a second thread, which costs more than a short step does.
// See journal/wakeups.md.
//
// Invariants:
//
//   - mutex is held during each step. Only the consensus loop waits for it.
//   - After markNeeded and runIfNeeded, a step begins or the loop is woken. Whoever releases mutex checks
//     isNeeded afterwards, so a caller that found it locked loses no step.
type stepper struct {
	getTime func() time.Duration
	step    func(now time.Duration)
	// mayRunInline is false while only the consensus loop may take steps.
	mayRunInline func() bool
	wakeLoop     func()

	isNeeded atomic.Bool
	mutex    sync.Mutex
	// pausedUntil is inlinePauseDuration after the last long step.
	pausedUntil time.Duration
}

// markNeeded records that an input awaits a step. runIfNeeded must follow.
func (s *stepper) markNeeded() { s.isNeeded.Store(true) }

// runIfNeeded takes the steps that markNeeded requested, or leaves them to another goroutine.
func (s *stepper) runIfNeeded() {
	for count := 0; s.isNeeded.Load(); count++ {
		if count == maxInlineStepCount || !s.mayRunInline() {
			s.wakeLoop()
			return
		}
		if !s.mutex.TryLock() {
			return
		}
		now := s.getTime()
		isPaused := now < s.pausedUntil
		if !isPaused {
			s.takeStep(now)
		}
		s.mutex.Unlock()
		if isPaused {
			s.wakeLoop()
			return
		}
	}
}

// runFromLoop takes a step and then calls finish, during which no other step begins.
func (s *stepper) runFromLoop(finish func()) {
	s.mutex.Lock()
	s.takeStep(s.getTime())
	finish()
	s.mutex.Unlock()
	if s.isNeeded.Load() {
		s.wakeLoop()
	}
}

// takeStep requires s.mutex.
func (s *stepper) takeStep(now time.Duration) {
	s.isNeeded.Store(false)
	s.step(now)
	if end := s.getTime(); end-now >= maxInlineStepDuration {
		s.pausedUntil = end + inlinePauseDuration
	}
}
