package processors

import (
	"testing"
	"time"
)

func TestCollectionIsDueOnceTheHeapHasDoubled(t *testing.T) {
	var policy collectionPolicy
	for _, step := range []struct {
		sample   heapSample
		expected bool
	}{
		{heapSample{1, 100, 1000}, false},
		{heapSample{1, 100, 1099}, false},
		{heapSample{1, 100, 1100}, true},
		{heapSample{2, 200, 1150}, false},
		{heapSample{3, 200, 1400}, false}, // a collection that the runtime started
		{heapSample{3, 200, 1600}, true},
	} {
		if actual := policy.isDue(step.sample); actual != step.expected {
			t.Errorf("isDue(%+v) returned %t, expected %t", step.sample, actual, step.expected)
		}
	}
}

func TestCollectionsStartEarlyOnlyWithManyGoroutines(t *testing.T) {
	var policy collectionPolicy
	now := time.Now()
	for i, step := range []struct {
		goroutineCount int
		expected       bool
	}{{minGoroutineCount - 1, false}, {minGoroutineCount, true}, {1, true}, {1, false}} {
		now = now.Add(activeDuration / 2)
		if actual := policy.isActive(now, step.goroutineCount); actual != step.expected {
			t.Errorf("step %d: isActive returned %t, expected %t", i, actual, step.expected)
		}
	}
}
