package processors

import "testing"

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
