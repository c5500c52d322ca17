package processors

import (
	"runtime"
	"sync"
)

// countSetter changes GOMAXPROCS on a goroutine of its own. The runtime makes a change wait for the end of a
// garbage collection, which can take over 100 ms, and the consensus loop is among the callers. See journal/collection-stalls.md.
//
// Invariants:
//
//   - mutex is never held during a change.
//   - After each change of getTarget, a call of apply begins. At most one goroutine of update has yet to read the target.
type countSetter struct {
	// setMaxProcs is runtime.GOMAXPROCS.
	setMaxProcs func(int) int
	// applyMutex keeps the changes in the order of their targets.
	applyMutex sync.Mutex

	mutex sync.Mutex
	// count is 0 until setCount or SetThrottled. collectionCount, unless 0, is the least count during a collection.
	count, collectionCount int
	isThrottled            bool
	isScheduled            bool
}

var setter = countSetter{setMaxProcs: runtime.GOMAXPROCS}

// getTarget requires mutex.
func (s *countSetter) getTarget() int {
	if s.isThrottled {
		return 1
	}
	return max(s.count, s.collectionCount)
}

// update calls change under mutex. It does not wait until that takes effect.
func (s *countSetter) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.getTarget()
	change()
	if s.getTarget() != previous && !s.isScheduled {
		s.isScheduled = true
		go s.apply()
	}
}

// apply returns once the earlier updates have taken effect.
func (s *countSetter) apply() {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	s.mutex.Lock()
	s.isScheduled = false
	target := s.getTarget()
	s.mutex.Unlock()
	s.setMaxProcs(target)
}

func setCount(count int) {
	setter.update(func() { setter.count = count })
}

// SetThrottled keeps the process on one processor while isThrottled is true. It then
// spends no CPU quota on waking threads, and overdraws it by one kernel tick at most.
func SetThrottled(isThrottled bool) {
	setter.update(func() {
		if setter.count == 0 {
			setter.count = runtime.GOMAXPROCS(0)
		}
		setter.isThrottled = isThrottled
	})
}

// IsThrottled returns the argument of the last SetThrottled.
func IsThrottled() bool { return setter.getThrottled() }

func (s *countSetter) getThrottled() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isThrottled
}
