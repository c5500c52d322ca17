package processors

import (
	"runtime"
	"sync"
	"time"
)

// A process is quiet while one processor has sufficed for a whole window. It then runs on one, which wakes no second thread
// and saves a quarter of its CPU time. A long computation would delay every request there, so the process
// leaves that state before each one that is known, and after any other for long enough that such delays are rare.
// A blocking system call holds the processor only until the runtime's monitor takes it. See journal/write-cpu.md.

// stallHoldDuration keeps repeated stalls, each of two time slices of the Go scheduler, below 0.5% of the time.
const stallHoldDuration = 5 * time.Second

// quietState decides whether the process runs on one processor. It is safe for concurrent use.
type quietState struct {
	// setCount must not block.
	setCount func(int)

	mutex sync.Mutex
	// restoredCount is the policy's count while the process runs on one processor instead, and otherwise 0.
	restoredCount int
	// parallelUntil is the earliest time at which the process may return to one processor.
	parallelUntil time.Time
}

var quiet = quietState{setCount: setCount}

// applyCount takes each result of the policy.
func (q *quietState) applyCount(now time.Time, count int, isQuiet bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.restoredCount = 0
	if isQuiet && now.After(q.parallelUntil) {
		q.restoredCount, count = count, 1
	}
	q.setCount(count)
}

func (q *quietState) requireParallelUntil(end time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if end.After(q.parallelUntil) {
		q.parallelUntil = end
	}
	if q.restoredCount != 0 {
		q.setCount(q.restoredCount)
		q.restoredCount = 0
	}
}

// PrepareLongWork precedes a computation of a millisecond or more, and gives a quiet process its other processors.
// The next sample keeps them if the work continues.
func PrepareLongWork() {
	quiet.requireParallelUntil(time.Now().Add(samplePeriod))
	// The goroutine that changes the count needs the only processor.
	if runtime.GOMAXPROCS(0) == 1 {
		runtime.Gosched()
	}
}

// ReportStall follows a delay of several milliseconds in which an urgent goroutine did not run.
func ReportStall() { quiet.requireParallelUntil(time.Now().Add(stallHoldDuration)) }
