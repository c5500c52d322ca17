package mvcc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestArenaKeepsBlocksApartAndReleasesSlabs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var memory arena
	defer memory.release()
	type allocation struct {
		block block
		data  []byte
	}
	var allocations []allocation
	freeRandom := func() {
		index := random.IntN(len(allocations))
		freed := allocations[index]
		if !bytes.Equal(memory.getBytes(freed.block, uint32(len(freed.data))), freed.data) {
			t.Fatalf("block %v of %d bytes was overwritten", freed.block, len(freed.data))
		}
		memory.free(freed.block)
		allocations[index] = allocations[len(allocations)-1]
		pop(&allocations)
	}
	for i := range 10000 {
		data := bytes.Repeat([]byte{byte(i)}, 1+random.IntN(1<<random.IntN(19)))
		allocations = append(allocations, allocation{memory.store(data), data})
		if random.IntN(3) == 0 {
			freeRandom()
		}
	}
	for len(allocations) > 0 {
		freeRandom()
	}
	if len(memory.freeSlabs) != len(memory.slabs)-1 || memory.heapBytes != 0 {
		t.Fatalf("%d of %d slabs are free, heapBytes = %d", len(memory.freeSlabs), len(memory.slabs)-1, memory.heapBytes)
	}
}

func TestSizeClassesWasteAtMostOneSixteenth(t *testing.T) {
	slotBytesByClass := map[int]int{}
	for size := 1; size <= maxSlotBytes; size++ {
		class, slotBytes := getSizeClass(size)
		known, isKnown := slotBytesByClass[class]
		if slotBytes < size || slotBytes-size >= max(16, size/16+1) || class > 255 || isKnown && known != slotBytes {
			t.Fatalf("size %d has class %d of %d bytes", size, class, slotBytes)
		}
		slotBytesByClass[class] = slotBytes
	}
}

func TestTreeMatchesSortedArray(t *testing.T) {
	const keyCount = 20000
	random := rand.New(rand.NewPCG(2, 0))
	keys := make([][]byte, keyCount)
	for id := range keys {
		keys[id] = fmt.Appendf(nil, "%06d", id)
	}
	var memory arena
	defer memory.release()
	var records table[keyRecord]
	for range keys {
		records.grow(&memory)
	}
	tree := keyTree{keys: &records, getKey: func(id uint32) []byte { return keys[id] }, prefetch: func([]treeEntry, bool) uint32 { return 0 }}
	isPresent, liveCounts := make([]bool, keyCount), make([]int32, keyCount)
	check := func() {
		start := random.IntN(keyCount)
		var expectedRank int64
		var actual, expected []uint32
		for id := range keyCount {
			if id < start {
				expectedRank += int64(liveCounts[id])
			} else if isPresent[id] {
				expected = append(expected, uint32(id))
			}
		}
		tree.ascend(keys[start], func(id uint32) bool { actual = append(actual, id); return true })
		if rank := tree.countLiveBelow(keys[start]); rank != expectedRank || !slices.Equal(actual, expected) {
			t.Fatalf("from key %d: rank %d and %d keys, expected %d and %d", start, rank, len(actual), expectedRank, len(expected))
		}
	}
	for id := 0; id < keyCount; id += 2 {
		tree.insert(uint32(id), 1, true)
		isPresent[id], liveCounts[id] = true, 1
	}
	for _, presentPercent := range []int{90, 5, 60, 0} {
		for step, id := range random.Perm(keyCount) {
			shouldBePresent, liveCount := random.IntN(100) < presentPercent, random.Int32N(2)
			switch {
			case shouldBePresent && isPresent[id]:
				tree.addLiveCount(uint32(id), liveCount-liveCounts[id])
			case shouldBePresent:
				tree.insert(uint32(id), liveCount, false)
			default:
				liveCount = 0
				if isPresent[id] {
					tree.remove(uint32(id))
				}
			}
			isPresent[id], liveCounts[id] = shouldBePresent, liveCount
			if step%500 == 0 {
				check()
			}
		}
	}
	if len(tree.root.entries) != 0 || tree.root.children != nil {
		t.Fatalf("the root of an empty tree is %+v", tree.root)
	}
}

func TestRangeMapIsBoundedAndNeverOverstates(t *testing.T) {
	const keyCount = 3000
	getKey := func(index int) []byte { return fmt.Appendf(nil, "%04d", index) }
	ranges := newRangeMap(1)
	for index := range keyCount {
		ranges = ranges.assign(getKey(index), getKey(index+1), int64(1000+index))
	}
	for index := range keyCount {
		if lag := int64(1000+index) - ranges[ranges.find(getKey(index))].revision; lag < 0 || lag > 4*keyCount/maxSyncedRanges {
			t.Fatalf("key %d lags its assigned revision by %d", index, lag)
		}
	}
	if len(ranges) > maxSyncedRanges || !ranges.assign(nil, nil, 7).isUniform(7) {
		t.Fatalf("%d ranges", len(ranges))
	}
}

func TestIDStackIsLastInFirstOutAcrossChunks(t *testing.T) {
	var stack idStack
	var expected []uint32
	for round, count := range []int{3 * stackChunkIDs, -stackChunkIDs, 1, -2, stackChunkIDs, 1 - 3*stackChunkIDs} {
		for i := range count {
			stack.push(uint32(round + i))
			expected = append(expected, uint32(round+i))
		}
		for range -count {
			if id, expectedID := stack.pop(), pop(&expected); id != expectedID {
				t.Fatalf("round %d: popped %d, expected %d", round, id, expectedID)
			}
		}
		if stack.isEmpty() != (len(expected) == 0) {
			t.Fatalf("round %d: isEmpty=%t with %d IDs", round, stack.isEmpty(), len(expected))
		}
	}
}
