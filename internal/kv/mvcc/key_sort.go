package mvcc

import (
	"bytes"
	"math"
	"slices"
)

// sortPartitionKeys is the mean size of a partition of sortKeyIDs, whose keys fit a processor's cache.
const sortPartitionKeys = 4096

// sortedKey is a key in the arena and its ID.
type sortedKey struct {
	key   []byte
	keyID uint32
}

// sortKeyIDs orders keyIDs, which are 1 to their number, by key. It is a sample sort on several goroutines.
func (x *index) sortKeyIDs(keyIDs []uint32) {
	splitters := x.sampleKeys(uint32(len(keyIDs)))
	partitions := make([]uint16, len(keyIDs))
	visitIDsInParallel(uint32(len(keyIDs)), func(firstID, endID uint32) {
		for id := firstID; id < endID; id++ {
			partition, _ := slices.BinarySearchFunc(splitters, x.getKey(id), bytes.Compare)
			partitions[id-1] = uint16(partition)
		}
	})
	// offsets has the end of each partition, and after the last loop its start.
	offsets := make([]int, len(splitters)+2)
	for _, partition := range partitions {
		offsets[partition]++
	}
	for i := 1; i < len(offsets); i++ {
		offsets[i] += offsets[i-1]
	}
	for index, partition := range slices.Backward(partitions) {
		offsets[partition]--
		keyIDs[offsets[partition]] = uint32(index) + 1
	}
	runInParallel(len(splitters)+1, func(index int) { x.sortPartition(keyIDs[offsets[index]:offsets[index+1]]) }, nil)
}

// sampleKeys returns sorted keys that divide those with the IDs from 1 to keyCount into partitions.
func (x *index) sampleKeys(keyCount uint32) [][]byte {
	samples := make([][]byte, min(keyCount/sortPartitionKeys, math.MaxUint16))
	for i := range samples {
		// A multiplicative hash, because a constant stride could match a period of the writer.
		samples[i] = x.getKey(1 + uint32(uint64(uint32(i+1)*0x9E3779B9)*uint64(keyCount)>>32))
	}
	slices.SortFunc(samples, bytes.Compare)
	return samples
}

func (x *index) sortPartition(keyIDs []uint32) {
	prefetchKeyRecords(&x.keys, keyIDs)
	x.prefetchKeyBytes(keyIDs)
	keys := make([]sortedKey, len(keyIDs))
	for i, keyID := range keyIDs {
		keys[i] = sortedKey{x.getKey(keyID), keyID}
	}
	slices.SortFunc(keys, func(a, b sortedKey) int { return bytes.Compare(a.key, b.key) })
	for i := range keys {
		keyIDs[i] = keys[i].keyID
	}
}
