package pool

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestChunkedQueueMatchesSlice(t *testing.T) {
	var queue ChunkedQueue[int]
	var expected []int
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 2000 {
		switch count := random.IntN(len(expected) + 1); random.IntN(4) {
		case 0:
			queue.DropFirst(count)
			expected = expected[count:]
		case 1:
			queue.Truncate(count)
			expected = expected[:count]
		default:
			for range random.IntN(3 * chunkLength) {
				expected = append(expected, random.Int())
				queue.Push(expected[len(expected)-1])
			}
		}
		firstIndex := random.IntN(len(expected) + 1)
		if queue.Len() != len(expected) || !slices.Equal(slices.Collect(queue.IterateFrom(firstIndex)), expected[firstIndex:]) {
			t.Fatalf("after step %d, the %d elements differ from the expected %d", step, queue.Len(), len(expected))
		}
		if queue.chunks.Len() > len(expected)/chunkLength+2 {
			t.Fatalf("after step %d, %d elements have %d chunks", step, len(expected), queue.chunks.Len())
		}
	}
}
