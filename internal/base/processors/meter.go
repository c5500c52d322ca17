package processors

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"
)

// The process is congested while more than maxDelayedShare of the runnable
// goroutines wait longer than maxSchedulingDelay for a processor.
const (
	maxSchedulingDelay = 4 * time.Millisecond
	maxDelayedShare    = 0.1
)

// A backlog of jobs is long from backlogPerProcessor for each processor, and minLongBacklog, which take about maxSchedulingDelay.
const backlogPerProcessor, minLongBacklog = 256, 512

// longBacklogCount counts the calls of RecordBacklog with a long backlog.
var longBacklogCount atomic.Uint64

// RecordBacklog takes the number of jobs that wait for a processor outside the Go scheduler.
// If that is long, the process is congested, although its goroutines may not wait.
func RecordBacklog(jobCount int) {
	if jobCount >= minLongBacklog && jobCount >= backlogPerProcessor*runtime.GOMAXPROCS(0) {
		longBacklogCount.Add(1)
	}
}

const (
	runningMetric  = "/sched/goroutines/running:goroutines"
	runnableMetric = "/sched/goroutines/runnable:goroutines"
)

// Sample describes the process between two calls of Meter.TakeSample.
type Sample struct {
	// CoreCount is the CPU time divided by the elapsed time.
	CoreCount   float64
	IsCongested bool
	Duration    time.Duration
	// HasIdleProcessor refers to the end of the sample.
	HasIdleProcessor bool
}

// counters are cumulative measurements of the process.
type counters struct {
	time                     time.Time
	cpuTime                  time.Duration
	delayCount, delayedCount uint64
	longBacklogCount         uint64
}

// Meter measures the CPU load of the process. It is not safe for concurrent use.
type Meter struct {
	samples  []metrics.Sample
	previous counters
}

// NewMeter returns a Meter whose first sample starts now.
func NewMeter() *Meter {
	m := &Meter{samples: []metrics.Sample{
		{Name: "/sched/latencies:seconds"}, {Name: runningMetric},
		{Name: runnableMetric}, {Name: "/sched/gomaxprocs:threads"},
	}}
	m.previous = m.readCounters()
	return m
}

// TakeSample ends the current sample and starts the next one.
func (m *Meter) TakeSample() Sample {
	start, end := m.previous, m.readCounters()
	m.previous = end
	runningCount, runnableCount, processorCount := m.samples[1].Value.Uint64(), m.samples[2].Value.Uint64(), m.samples[3].Value.Uint64()
	return Sample{
		// The kernel accounts CPU time in ticks, which a short sample would magnify.
		CoreCount:        float64(end.cpuTime-start.cpuTime) / float64(max(end.time.Sub(start.time), samplePeriod)),
		Duration:         end.time.Sub(start.time),
		HasIdleProcessor: runningCount+runnableCount < processorCount,
		IsCongested: float64(end.delayedCount-start.delayedCount) > maxDelayedShare*float64(end.delayCount-start.delayCount) ||
			end.longBacklogCount != start.longBacklogCount,
	}
}

// IsIdle reports whether no goroutine but the caller is running or runnable.
func IsIdle() bool {
	samples := []metrics.Sample{{Name: runningMetric}, {Name: runnableMetric}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()+samples[1].Value.Uint64() <= 1
}

func (m *Meter) readCounters() counters {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	result := counters{time: time.Now(), cpuTime: time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
	result.longBacklogCount = longBacklogCount.Load()
	metrics.Read(m.samples)
	histogram := m.samples[0].Value.Float64Histogram()
	for i, count := range histogram.Counts {
		result.delayCount += count
		if histogram.Buckets[i] >= maxSchedulingDelay.Seconds() {
			result.delayedCount += count
		}
	}
	return result
}
