// Package processors adapts GOMAXPROCS to the load.
//
// While a processor is idle, the Go scheduler wakes a thread for nearly every
// goroutine that becomes runnable. At moderate load those wake-ups cost as much
// as the work, so the process keeps few idle processors. Once goroutines queue, it gets
// all of them, before any call is shed. See journal/runtime-defaults.md.
package processors

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
)

const (
	samplePeriod = 50 * time.Millisecond
	// MemberMinCount leaves two processors for requests beside one long computation.
	MemberMinCount = 3
	// ProxyMinCount avoids most wake-ups. A proxy only copies bytes.
	ProxyMinCount = 1
	// initialCount applies for the first window, and to GetSizingCount.
	initialCount = 8
	// maxCount is beyond what the sequential consensus loop and applier can feed.
	maxCount = 16
	// The count is the smallest at which none of the last windowLength samples
	// exceeds maxUtilization.
	windowLength   = 20
	maxUtilization = 0.85
	// maxSingleUtilization applies to one processor, whose queue no other one takes over.
	maxSingleUtilization = 0.7
)

// policy selects the processor count from recent samples.
type policy struct {
	count, minCount, limit int
	// demands holds the count that each sample of the window calls for.
	demands     [windowLength]int
	sampleCount int
	wasLate     bool
}

func (p *policy) selectCount(s Sample) int {
	demand := int(math.Ceil(s.CoreCount / maxUtilization))
	if s.CoreCount > maxSingleUtilization {
		demand = max(demand, 2)
	}
	// Congestion covers bursts, and a machine that withholds CPU time so that utilization looks low.
	if s.IsCongested {
		demand = p.limit
	}
	// The process was throttled. Each running thread overdraws a CPU quota by a kernel tick, which lengthens the next pause.
	// A scheduling delay is counted when it ends, so the pause makes the next sample look congested too.
	isLate := s.Duration > samplePeriod*3/2
	if (isLate || p.wasLate) && s.CoreCount < 1 {
		demand = 1
	}
	p.wasLate = isLate
	// The window is a duration, so a long sample fills several of its entries.
	for range min(max(int(s.Duration/samplePeriod), 1), windowLength) {
		p.demands[p.sampleCount%windowLength] = demand
		p.sampleCount++
	}
	p.count = min(max(slices.Max(p.demands[:]), p.minCount), maxCount, p.limit)
	return p.count
}

// isQuiet reports whether one processor would have sufficed for the whole window.
func (p *policy) isQuiet() bool { return slices.Max(p.demands[:]) <= 1 }

// sizingCount is the policy's first count, or 0 without a policy.
var sizingCount atomic.Int64

// GetSizingCount returns the processor count for the size of a semaphore. Unlike GOMAXPROCS it does not
// follow the load, so a member that restarts within an idle process gets the same sizes.
func GetSizingCount() int { return cmp.Or(int(sizingCount.Load()), runtime.GOMAXPROCS(0)) }

// Start adjusts GOMAXPROCS, from minCount to Go's default, until ctx ends. A quiet process gets 1; see quiet.go.
func Start(ctx context.Context, minCount int) {
	limitInputs, limit := readLimitInputs(), runtime.GOMAXPROCS(0)
	if limit <= minCount {
		return
	}
	p := &policy{count: min(limit, initialCount), minCount: minCount, limit: limit}
	p.demands[windowLength-1] = p.count
	sizingCount.Store(int64(p.count))
	setCount(p.count)
	setter.apply()
	limits := make(chan int)
	go monitorLimit(ctx, limitInputs, limits)
	go p.run(ctx, limits)
}

var burstSignal = make(chan struct{}, 1)

// PrepareBurst precedes work for several processors, and gives the process all of them before goroutines queue.
func PrepareBurst() { wait.Notify(burstSignal) }

func (p *policy) run(ctx context.Context, limits <-chan int) {
	ticker := time.NewTicker(samplePeriod)
	defer ticker.Stop()
	collector := newCollector()
	for meter := NewMeter(); ; {
		expectsBurst := false
		select {
		case <-ticker.C:
		case p.limit = <-limits:
			continue
		case <-burstSignal:
			expectsBurst = true
		case <-ctx.Done():
			return
		}
		if expectsBurst && p.count == min(maxCount, p.limit) {
			continue
		}
		sample := meter.TakeSample()
		sample.IsCongested = sample.IsCongested || expectsBurst
		// A change stops the world for some tens of microseconds.
		count := p.selectCount(sample)
		quiet.applyCount(time.Now(), count, p.isQuiet())
		collector.startIfDue(count, min(maxCount, p.limit))
	}
}
