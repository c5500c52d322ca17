package processors

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// heapGoalPercent is the GOGC under a collector. The runtime starts no collection
// before 70% of that growth, which is after the heap has doubled.
const heapGoalPercent = 150

// heapSample holds the runtime's counters, of which liveBytes is as of the last collection.
type heapSample struct{ cycleCount, liveBytes, allocatedBytes uint64 }

// collectionPolicy starts a collection once the heap has doubled.
type collectionPolicy struct {
	// cycleStart is the first sample after the last collection.
	cycleStart heapSample
}

func (p *collectionPolicy) isDue(sample heapSample) bool {
	if sample.cycleCount != p.cycleStart.cycleCount {
		p.cycleStart = sample
	}
	return sample.allocatedBytes-p.cycleStart.allocatedBytes >= sample.liveBytes
}

// collector starts garbage collections before the runtime would, with many processors.
//
// GOMAXPROCS cannot change during a collection. On few processors, marking the
// state of thousands of connections occupies all of them and stalls requests for
// over 100 ms. See journal/overload.md.
type collector struct {
	policy   collectionPolicy
	counters []metrics.Sample
}

func newCollector() *collector {
	debug.SetGCPercent(heapGoalPercent)
	return &collector{counters: []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}}
}

// collectIfDue leaves GOMAXPROCS at processorCount if it collects.
func (c *collector) collectIfDue(processorCount int) {
	metrics.Read(c.counters)
	if c.policy.isDue(heapSample{c.counters[0].Value.Uint64(), c.counters[1].Value.Uint64(), c.counters[2].Value.Uint64()}) {
		runtime.GOMAXPROCS(processorCount)
		runtime.GC()
	}
}
