package processors

import (
	"runtime"
	"testing"
)

func TestDeferredJobsStartInOrderAndCountAsCongestion(t *testing.T) {
	const jobCount = 100_000
	// The test adds jobs much faster than one pass for each of its time slices starts them.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var queue IdleQueue
	// The second round finds the queue without a goroutine, or one that is about to end.
	for range 2 {
		meter, started := NewMeter(), make(chan int, jobCount)
		for index := range jobCount {
			queue.StartWhenIdle(func() { started <- index })
		}
		if !meter.TakeSample().IsCongested {
			t.Errorf("IsCongested=false after %d jobs, expected true", jobCount)
		}
		for expected := range jobCount {
			if actual := <-started; actual != expected {
				t.Fatalf("job %d has started, expected %d", actual, expected)
			}
		}
		if count := CountDeferredJobs(); count != 0 {
			t.Errorf("CountDeferredJobs returned %d, expected 0", count)
		}
	}
}
