package processors

import (
	"slices"
	"testing"
)

// newBlockingSetter returns a setter each of whose changes sends its count to started, and then waits for a value from finish.
func newBlockingSetter() (s *countSetter, started chan int, finish chan struct{}) {
	started, finish = make(chan int), make(chan struct{})
	return &countSetter{setMaxProcs: func(count int) int {
		started <- count
		<-finish
		return 0
	}}, started, finish
}

func TestUpdatesDoNotWaitForAChangeInProgress(t *testing.T) {
	s, started, finish := newBlockingSetter()
	s.update(func() { s.count = 4 })
	first := <-started
	for count := 5; count <= 9; count++ {
		s.update(func() { s.count = count })
	}
	finish <- struct{}{}
	second := <-started
	finish <- struct{}{}
	if first != 4 || second != 9 {
		t.Errorf("the counts were %d and %d, expected 4 and 9", first, second)
	}
}

func TestCollectionIsDueNearTheGoal(t *testing.T) {
	for _, test := range []struct {
		name           string
		allocatedBytes uint64
		goalBytes      uint64
		count          int
		isThrottled    bool
		isExpected     bool
	}{
		{"far from the goal", 5800, 3000, 3, false, false},
		{"near the goal", 5900, 3000, 3, false, true},
		{"no further processor", 5900, 3000, 16, false, false},
		{"throttled", 5900, 3000, 3, true, false},
		{"at the memory limit", 5900, 1900, 3, false, false},
	} {
		heap := heapState{cycleCount: 1, allocatedBytes: 5000, liveBytes: 2000, goalBytes: test.goalBytes}
		s, started, finish := newBlockingSetter()
		s.isThrottled = test.isThrottled
		c := collector{setter: s, readHeap: func() heapState { return heap }, collect: func() {}}
		c.startIfDue(test.count, 16)
		heap.allocatedBytes = test.allocatedBytes
		c.startIfDue(test.count, 16)
		if isRunning := c.isRunning.Load(); isRunning != test.isExpected {
			t.Fatalf("%s: isRunning=%t, expected %t", test.name, isRunning, test.isExpected)
		}
		if test.isExpected && <-started != minCollectionCount {
			t.Errorf("%s: the collection did not get %d processors", test.name, minCollectionCount)
		}
		close(finish)
	}
}

func TestCollectionRunsOnMoreProcessorsUnlessTheRuntimePrecedesIt(t *testing.T) {
	for cycleCount, expected := range [][]int{{8}, nil} {
		var counts []int
		s := &countSetter{count: 3}
		current := 3
		s.setMaxProcs = func(count int) int {
			current = count
			return 0
		}
		readCount := func() int {
			s.applyMutex.Lock()
			defer s.applyMutex.Unlock()
			return current
		}
		c := collector{
			setter: s, readHeap: func() heapState { return heapState{cycleCount: uint64(cycleCount)} },
			collect: func() { counts = append(counts, readCount()) },
		}
		c.runCollection(0, 8)
		s.apply()
		if !slices.Equal(counts, expected) || readCount() != 3 {
			t.Errorf("cycleCount=%d: collected on %v processors and left %d, expected %v and 3", cycleCount, counts, readCount(), expected)
		}
	}
}
