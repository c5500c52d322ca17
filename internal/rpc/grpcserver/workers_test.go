package grpcserver

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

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

func TestBurstOfOneConnectionLeavesTheQueueShortAndCountsAsCongestion(t *testing.T) {
	const burstCount = 5000
	// No worker runs before the test blocks or is preempted.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var startedCount, precedingCount atomic.Int64
	var calls sync.WaitGroup
	server := newTestServer(Config{}, func(grpc.ServerStream) error {
		defer calls.Done()
		startedCount.Add(1)
		return nil
	}, func(grpc.ServerStream) error {
		defer calls.Done()
		precedingCount.Store(startedCount.Load())
		return nil
	})
	defer server.Stop()
	var burst, single floodInput
	burst.addCalls(burstCount, unaryPath, time.Minute)
	single.addCalls(1, streamPath, time.Minute)
	bursting, _ := openRecordedConnection(server)
	other, _ := openRecordedConnection(server)
	meter := processors.NewMeter()
	calls.Add(burstCount + 1)
	bursting.Receive(burst.take())
	other.Receive(single.take())
	calls.Wait()
	if isCongested := meter.TakeSample().IsCongested; precedingCount.Load() > burstCount/2 || !isCongested {
		t.Errorf("%d of %d calls preceded that of another connection, isCongested=%t, expected under half and true", precedingCount.Load(), burstCount, isCongested)
	}
}
