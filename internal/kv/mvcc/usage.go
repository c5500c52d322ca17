package mvcc

import (
	"unsafe"

	"steadykv.example/steadykv/internal/base/keyrange"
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

// Put describes a put of an encoded transaction.
type Put struct {
	// Key aliases the transaction.
	Key   []byte
	Lease int64
	// KeepsValue is set for a put with ignore_value. Size then has no value, until MeasureKeptValues adds its StoredBytes.
	KeepsValue bool
	Size       KeySize
}

// KeySize is the size of one version of a key.
type KeySize struct {
	// StoredBytes is its part of Stats.CurrentBytes. It depends on the compressor, so it may differ between members.
	StoredBytes int64
	// ValueBytes is the uncompressed length of the value, or else the stored one while that is unknown.
	ValueBytes int64
}

// AppendPuts appends the puts in all branches of an encoded transaction to puts.
func AppendPuts(puts []Put, encoded []byte) []Put {
	return appendPuts(puts, readTxnVersion(wire.NewReader(encoded)), 0)
}

func appendPuts(puts []Put, reader *wire.Reader, depth int) []Put {
	for range reader.Count() {
		readComparison(reader)
	}
	for range 2 {
		for range reader.Count() {
			var step operation
			step.read(reader)
			if step.kind == kindPut {
				puts = append(puts, step.describePut())
			} else if step.kind == kindTxn && depth < maxTxnDepth {
				puts = appendPuts(puts, reader, depth+1)
			}
		}
	}
	return puts
}

func (o *operation) describePut() Put {
	put := Put{Key: o.query.keys.Key, Lease: o.lease, KeepsValue: o.flags&flagIgnoreValue != 0}
	put.Size.StoredBytes = int64(len(put.Key) + len(o.stored) + versionOverheadBytes)
	if len(o.stored) > storedHeaderBytes {
		put.Size.ValueBytes = int64(getDecodedLength(o.stored))
	}
	return put
}

// MeasureKeptValues adds the current stored value to the size of each of puts that keeps it, and returns the sum of those.
func (s *Store) MeasureKeptValues(puts []Put) (keptBytes int64) {
	for i := range puts {
		if put := &puts[i]; put.KeepsValue {
			previous, _ := s.GetKeySize(put.Key)
			valueBytes := max(previous.StoredBytes-put.Size.StoredBytes, 0)
			put.Size.StoredBytes, keptBytes = put.Size.StoredBytes+valueBytes, keptBytes+valueBytes
		}
	}
	return keptBytes
}

// TakeKeptValueBytes returns the stored bytes that puts with ignore_value have repeated since the last call. Only the applier may call it.
func (s *Store) TakeKeptValueBytes() (byteCount int64) {
	byteCount, s.keptValueBytes = s.keptValueBytes, 0
	return byteCount
}

// GetKeySize returns the size of the latest version of key, or zeros if that is not live.
func (s *Store) GetKeySize(key []byte) (size KeySize, isLive bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	version := s.findLiveVersion(s.findKey(key), latestRevision)
	if version == nil {
		return KeySize{}, false
	}
	return KeySize{StoredBytes: s.getVersionBytes(version), ValueBytes: version.estimateValueBytes()}, true
}

// CountPrefixKeys returns the number of live keys with prefix, in logarithmic time.
func (s *Store) CountPrefixKeys(prefix keyrange.Prefix) int64 {
	x, _ := s.beginSession(modeInspect) // a closed store has no keys
	defer x.end()
	return x.countLatest(makePrefixRange([]byte(prefix)))
}
