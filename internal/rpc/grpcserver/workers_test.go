package grpcserver

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"steadykv.example/steadykv/internal/base/processors"
)

func TestNoJobWaitsForABlockedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var workers workerPool
		defer workers.stop()
		// Later rounds find idle workers, and the last one exceeds maxIdleWorkers.
		for _, jobCount := range []int64{1, jobsPerWake + 1, 10 * jobsPerWake, 4 * maxIdleWorkers} {
			var startedCount atomic.Int64
			release := make(chan struct{})
			for index := range jobCount {
				workers.start(functionJob(func() {
					startedCount.Add(1)
					if index%3 != 2 {
						<-release
					}
				}))
			}
			synctest.Wait()
			if actual := startedCount.Load(); actual != jobCount {
				t.Errorf("startedCount=%d, expected %d", actual, jobCount)
			}
			close(release)
			synctest.Wait()
		}
	})
}

func TestLongQueueCountsAsCongestion(t *testing.T) {
	// No worker runs before the test blocks or is preempted.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var workers workerPool
	defer workers.stop()
	meter := processors.NewMeter()
	for range 5000 {
		workers.start(functionJob(func() {}))
	}
	if !meter.TakeSample().IsCongested {
		t.Error("IsCongested=false with 5000 queued jobs, expected true")
	}
}
