package processors

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"steadykv/internal/wait"
)

const (
	// Collections start early until activeDuration after the process last had
	// minGoroutineCount goroutines, which covers the reconnection of a fleet.
	minGoroutineCount = 5000
	activeDuration    = 30 * time.Second
	// The runtime starts no collection before 70% of earlyGCPercent, which is after
	// the heap has doubled.
	earlyGCPercent   = 150
	defaultGCPercent = 100
)

// heapSample holds the runtime's counters, of which liveBytes is as of the last collection.
type heapSample struct{ cycleCount, liveBytes, allocatedBytes uint64 }

// collectionPolicy starts a collection once the heap has doubled.
type collectionPolicy struct {
	// cycleStart is the first sample after the last collection.
	cycleStart  heapSample
	activeUntil time.Time
}

func (p *collectionPolicy) isActive(now time.Time, goroutineCount int) bool {
	if goroutineCount >= minGoroutineCount {
		p.activeUntil = now.Add(activeDuration)
	}
	return now.Before(p.activeUntil)
}

func (p *collectionPolicy) isDue(sample heapSample) bool {
	if sample.cycleCount != p.cycleStart.cycleCount {
		p.cycleStart = sample
	}
	return sample.allocatedBytes-p.cycleStart.allocatedBytes >= sample.liveBytes
}

// RunCollector starts garbage collections well before the heap goal while the process
// has many goroutines. It sets GOGC, and returns when ctx ends.
//
// The runtime starts a collection a few percent before its goal, so goroutines that
// allocate must assist with much of the marking. With thousands of connections that
// stalls requests for over 100 ms. With few, starting early gains nothing. See
// journal/overload.md.
func RunCollector(ctx context.Context) {
	counters := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	var policy collectionPolicy
	for wasActive := false; wait.Sleep(ctx, samplePeriod) == nil; {
		metrics.Read(counters)
		isDue := policy.isDue(heapSample{counters[0].Value.Uint64(), counters[1].Value.Uint64(), counters[2].Value.Uint64()})
		isActive := policy.isActive(time.Now(), runtime.NumGoroutine())
		switch {
		case isActive && !wasActive:
			debug.SetGCPercent(earlyGCPercent)
		case !isActive && wasActive:
			debug.SetGCPercent(defaultGCPercent)
		}
		if wasActive = isActive; isActive && isDue {
			runtime.GC()
		}
	}
}
