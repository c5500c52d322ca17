package mvcc

import (
	"unsafe"

	"steadykv.example/steadykv/internal/base/wire"
)

const (
	// linkBytes is a record's share of a hash index and of the list of free IDs.
	linkBytes = 8
	// keyHeapBytes estimates a key's share of the tree and of its lease's list.
	keyHeapBytes = 24
	// versionIndexBytes and keyIndexBytes are the memory of a version and of a key, without their bytes.
	versionIndexBytes = int64(unsafe.Sizeof(versionRecord{})) + linkBytes
	keyIndexBytes     = int64(unsafe.Sizeof(keyRecord{})) + linkBytes + keyHeapBytes

	// PutOverheadBytes is what a put of a new key adds to a Usage, besides its key and value.
	PutOverheadBytes = 2*versionIndexBytes + keyIndexBytes
)

func (x *index) getKeyIndexBytes(keyID uint32) int64 {
	return keyIndexBytes + getBlockBytes(x.keys.get(keyID).length)
}

// Usage is what a store needs of each resource that has a quota.
type Usage struct {
	// RetainedBytes is the keys and values of all versions.
	RetainedBytes int64
	// IndexBytes is the memory that cannot be evicted. It includes a tombstone for each live key, so no delete raises it.
	IndexBytes int64
	// MemoryBytes is IndexBytes and the current values.
	MemoryBytes int64
	// DiskBytes estimates the live part of the log and two checkpoints.
	DiskBytes int64
}

func (s Stats) makeUsage(retainedBytes, indexBytes int64) Usage {
	reservedBytes := indexBytes + s.Keys*versionIndexBytes
	return Usage{
		RetainedBytes: retainedBytes, IndexBytes: reservedBytes, MemoryBytes: reservedBytes + s.CurrentValueBytes, DiskBytes: retainedBytes + indexBytes,
	}
}

// GetTotalUsage covers every version that is not trimmed yet.
func (s Stats) GetTotalUsage() Usage { return s.makeUsage(s.RetainedBytes, s.IndexBytes) }

// GetCurrentUsage covers only the live keys.
func (s Stats) GetCurrentUsage() Usage { return s.makeUsage(s.CurrentBytes, s.CurrentIndexBytes) }

// GetQuotaUsage is GetTotalUsage without the boundary, which a compaction at the current revision cannot free.
func (s Stats) GetQuotaUsage() Usage {
	return s.makeUsage(max(s.RetainedBytes-s.BoundaryBytes, s.CurrentBytes), max(s.IndexBytes-s.BoundaryIndexBytes, s.CurrentIndexBytes))
}

// CountPuts returns the number of puts in all branches of an encoded transaction.
func CountPuts(encoded []byte) int { return countPuts(readTxnVersion(wire.NewReader(encoded)), 0) }

func countPuts(reader *wire.Reader, depth int) (putCount int) {
	for range reader.Count() {
		readComparison(reader)
	}
	for range 2 {
		for range reader.Count() {
			var step operation
			if step.read(reader); step.kind == kindPut {
				putCount++
			} else if step.kind == kindTxn && depth < maxTxnDepth {
				putCount += countPuts(reader, depth+1)
			}
		}
	}
	return putCount
}
