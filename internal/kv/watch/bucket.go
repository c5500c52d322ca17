package watch

import (
	"bytes"
	"hash/maphash"
	"sync/atomic"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/base/pool"
)

// The sizes of the rows that hold a key and its range_end.
const (
	smallBoundsBytes  = 48
	mediumBoundsBytes = 112
	largeBoundsBytes  = 320
)

type bucketID uint32

// bucket is one key or one range, and its entry in an index. It has no pointers.
type bucket struct {
	boundsID, keyLength, endLength uint32
	// referenceCount counts the index and the watchers that name the bucket.
	referenceCount atomic.Int32

	// The owner of the index guards the other fields.
	nextCollision bucketID
	// previousCount is the number of watchers that need previous values.
	previousCount int32
	// head is the first watcher in the live index.
	head watcherID
	// groupIndex is the index in scan.groups.
	groupIndex int32
}

// bucketTable holds the buckets of all indexes of a Hub.
type bucketTable struct {
	rows   table[bucketID, bucket]
	small  table[uint32, [smallBoundsBytes]byte]
	medium table[uint32, [mediumBoundsBytes]byte]
	large  table[uint32, [largeBoundsBytes]byte]
	// oversized has a heap object for each row.
	oversized table[uint32, []byte]
}

func (t *bucketTable) get(id bucketID) *bucket { return t.rows.get(id) }

func (t *bucketTable) getBounds(b *bucket) []byte {
	switch length := b.keyLength + b.endLength; {
	case length <= smallBoundsBytes:
		return t.small.get(b.boundsID)[:length:length]
	case length <= mediumBoundsBytes:
		return t.medium.get(b.boundsID)[:length:length]
	case length <= largeBoundsBytes:
		return t.large.get(b.boundsID)[:length:length]
	}
	return *t.oversized.get(b.boundsID)
}

// getRange returns slices that are valid as long as the bucket has a reference.
func (t *bucketTable) getRange(id bucketID) keyrange.Range {
	b := t.get(id)
	bounds := t.getBounds(b)
	return keyrange.Range{Key: bounds[:b.keyLength:b.keyLength], End: bounds[b.keyLength:]}
}

// create returns a bucket with a copy of keys and one reference.
func (t *bucketTable) create(keys keyrange.Range) bucketID {
	id := t.rows.allocate()
	b := t.get(id)
	*b = bucket{keyLength: uint32(len(keys.Key)), endLength: uint32(len(keys.End))}
	b.referenceCount.Store(1)
	switch length := b.keyLength + b.endLength; {
	case length <= smallBoundsBytes:
		b.boundsID = t.small.allocate()
	case length <= mediumBoundsBytes:
		b.boundsID = t.medium.allocate()
	case length <= largeBoundsBytes:
		b.boundsID = t.large.allocate()
	default:
		b.boundsID = t.oversized.allocate()
		*t.oversized.get(b.boundsID) = make([]byte, length)
	}
	bounds := t.getBounds(b)
	copy(bounds[copy(bounds, keys.Key):], keys.End)
	return id
}

// obtain returns a bucket of keys with a reference for an index: spare, which is in no index, or a new one if that is 0.
func (t *bucketTable) obtain(keys keyrange.Range, spare bucketID) bucketID {
	if spare == 0 {
		return t.create(keys)
	}
	t.get(spare).referenceCount.Add(1)
	return spare
}

// release drops one reference.
func (t *bucketTable) release(id bucketID) {
	b := t.get(id)
	if b.referenceCount.Add(-1) > 0 {
		return
	}
	bounds := t.getBounds(b)
	switch pool.Poison(bounds); {
	case len(bounds) <= smallBoundsBytes:
		t.small.release(b.boundsID)
	case len(bounds) <= mediumBoundsBytes:
		t.medium.release(b.boundsID)
	case len(bounds) <= largeBoundsBytes:
		t.large.release(b.boundsID)
	default:
		*t.oversized.get(b.boundsID) = nil
		t.oversized.release(b.boundsID)
	}
	*b = bucket{boundsID: poisonID, nextCollision: poisonID, head: poisonID, groupIndex: -1}
	t.rows.release(id)
}

var hashSeed = maphash.MakeSeed()

// bucketMap maps the hash of a start key to a chain of buckets.
type bucketMap map[uint32]bucketID

func hashKey(key []byte) uint32 { return uint32(maphash.Bytes(hashSeed, key)) }

func (m bucketMap) find(buckets *bucketTable, key []byte) bucketID {
	if len(m) == 0 {
		return 0
	}
	id := m[hashKey(key)]
	for id != 0 && !bytes.Equal(buckets.getRange(id).Key, key) {
		id = buckets.get(id).nextCollision
	}
	return id
}

// add inserts the bucket of keys, whose start key must be absent.
func (m *bucketMap) add(buckets *bucketTable, keys keyrange.Range, spare bucketID) bucketID {
	if *m == nil {
		*m = bucketMap{}
	}
	id, hash := buckets.obtain(keys, spare), hashKey(keys.Key)
	buckets.get(id).nextCollision, (*m)[hash] = (*m)[hash], id
	return id
}

// remove reports whether m held id.
func (m bucketMap) remove(buckets *bucketTable, id bucketID) bool {
	hash := hashKey(buckets.getRange(id).Key)
	head := m[hash]
	link := &head
	for *link != id {
		if *link == 0 {
			return false
		}
		link = &buckets.get(*link).nextCollision
	}
	*link = buckets.get(id).nextCollision
	if head == 0 {
		delete(m, hash)
	} else {
		m[hash] = head
	}
	return true
}
