package pool

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestQueueMatchesASliceAndKeepsNoRemovedElement(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var queue Queue[int]
	var expected []int
	for value := 1; value < 20000; value++ {
		switch action, count := random.IntN(20), random.IntN(len(expected)+1); action {
		case 0:
			queue.Truncate(count)
			expected = expected[:count]
		case 1, 2:
			queue.DropFirst(count)
			expected = expected[count:]
		default:
			queue.Push(value)
			expected = append(expected, value)
		}
		retained := slices.DeleteFunc(slices.Clone(queue.array[:cap(queue.array)]), func(item int) bool { return item == 0 })
		if !slices.Equal(queue.Items(), expected) || !slices.Equal(retained, expected) {
			t.Fatalf("items=%v retained=%v, expected %v", queue.Items(), retained, expected)
		}
	}
}

func TestQueueShrinksAfterABurstAndThenReusesItsArray(t *testing.T) {
	var queue Queue[int]
	for value := range 100 * minShrinkCapacity {
		queue.Push(value)
	}
	for queue.Len() > 100 {
		queue.DropFirst(1)
	}
	allocationCount := testing.AllocsPerRun(5, func() {
		for value := range 10 * minShrinkCapacity {
			queue.Push(value)
			queue.DropFirst(1)
		}
	})
	if cap(queue.array) > minShrinkCapacity || allocationCount > 0 {
		t.Errorf("capacity=%d allocationCount=%v, expected at most %d and 0", cap(queue.array), allocationCount, minShrinkCapacity)
	}
}
