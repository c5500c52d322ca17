package processors

import (
	"sync"
	"sync/atomic"

	"steadykv.example/steadykv/internal/base/pool"
)

// Each pass starts minDeferredBatch jobs, or the queue's length divided by deferredBatchDivisor.
// A saturated process makes 100 passes a second, so the wait is bounded whatever that length.
const minDeferredBatch, deferredBatchDivisor = 32, 64

// deferredCount is the length of all IdleQueues, which share the processors.
var deferredCount atomic.Int64

// CountDeferredJobs returns the number of jobs that wait in an IdleQueue.
func CountDeferredJobs() int64 { return deferredCount.Load() }

// IdleQueue gives the work of a flood the low priority that the Go scheduler lacks.
// The zero value is ready for concurrent use. See journal/floods.md.
type IdleQueue struct {
	mutex sync.Mutex
	// queue has at most one job for each connection and each open call.
	queue     pool.Queue[func()]
	isRunning bool
}

// StartWhenIdle calls start, which must not block, after all other runnable work and the earlier arguments.
func (q *IdleQueue) StartWhenIdle(start func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.queue.Push(start)
	RecordBacklog(int(deferredCount.Add(1)))
	if !q.isRunning {
		q.isRunning = true
		go q.runJobs()
	}
}

func (q *IdleQueue) runJobs() {
	var batch []func()
	for isRunning := true; isRunning; {
		YieldToNetwork()
		q.mutex.Lock()
		length := q.queue.Len()
		batch = append(batch[:0], q.queue.Items()[:min(max(minDeferredBatch, length/deferredBatchDivisor), length)]...)
		q.queue.DropFirst(len(batch))
		deferredCount.Add(-int64(len(batch)))
		isRunning = length > 0
		q.isRunning = isRunning
		q.mutex.Unlock()
		for _, start := range batch {
			start()
		}
	}
}
