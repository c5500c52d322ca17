package processors

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
)

const (
	// A collection is due after this share of the heap's growth to its goal. The runtime would start it at about 97%.
	collectionGrowthShare = 0.85
	// A collection runs on twice the processors, and at least on minCollectionCount.
	minCollectionCount = 8
)

// heapState is what the runtime reports about its heap.
type heapState struct {
	cycleCount, allocatedBytes, liveBytes, goalBytes uint64
}

func readHeapState() heapState {
	samples := [...]metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples[:])
	return heapState{samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Uint64()}
}

// collector starts each garbage collection shortly before the runtime would, with additional processors. The policy leaves
// as little as 15% of them idle, a collection takes 25%, and the count cannot change during one. See journal/collection-stalls.md.
type collector struct {
	setter *countSetter
	// readHeap is readHeapState, and collect is runtime.GC.
	readHeap func() heapState
	collect  func()

	// cycleStart is the first state that showed the latest cycle.
	cycleStart heapState
	isRunning  atomic.Bool
}

func newCollector() *collector {
	return &collector{setter: &setter, readHeap: readHeapState, collect: runtime.GC}
}

// startIfDue follows each sample, and does not block. count is the policy's, and limit the highest possible one.
func (c *collector) startIfDue(count, limit int) {
	heap := c.readHeap()
	if heap.cycleCount != c.cycleStart.cycleCount {
		c.cycleStart = heap
	}
	growthBytes := float64(heap.allocatedBytes - c.cycleStart.allocatedBytes)
	isDue := growthBytes >= collectionGrowthShare*(float64(heap.goalBytes)-float64(heap.liveBytes))
	// Without further processors, or with no room to grow, the runtime's own schedule is best.
	if isDue && count < limit && !c.setter.getThrottled() && heap.goalBytes > heap.liveBytes && c.isRunning.CompareAndSwap(false, true) {
		go c.runCollection(heap.cycleCount, min(max(2*count, minCollectionCount), limit))
	}
}

func (c *collector) runCollection(cycleCount uint64, processorCount int) {
	defer c.isRunning.Store(false)
	s := c.setter
	s.update(func() { s.collectionCount = processorCount })
	defer s.update(func() { s.collectionCount = 0 })
	s.apply()
	// If the runtime had begun the collection, apply has waited for its end.
	if c.readHeap().cycleCount == cycleCount {
		c.collect()
	}
}
