package grpcserver

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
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
