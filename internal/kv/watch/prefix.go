package watch

import (
	"bytes"
	"slices"

	"steadykv.example/steadykv/internal/base/keyrange"
)

// maxPrefixLengths bounds the hash lookups for one key. Prefixes of further
// lengths go to the interval tree.
const maxPrefixLengths = 24

// prefixTable holds the ranges that select a key prefix, which most range watches
// do. A lookup for each prefix length in use takes fewer cache misses than a
// descent of the interval tree.
type prefixTable struct {
	byPrefix bucketMap
	lengths  []prefixLength
}

type prefixLength struct{ length, bucketCount int }

// isPrefixRange reports whether end is key with its last byte incremented.
func isPrefixRange(key, end []byte) bool {
	last := len(key) - 1
	return last >= 0 && len(end) == len(key) && bytes.Equal(key[:last], end[:last]) && int(key[last])+1 == int(end[last])
}

func (t *prefixTable) findLength(length int) int {
	return slices.IndexFunc(t.lengths, func(l prefixLength) bool { return l.length == length })
}

// insert returns the bucket of keys, or 0 if the table cannot hold it.
func (t *prefixTable) insert(buckets *bucketTable, keys keyrange.Range, spare bucketID) bucketID {
	if !isPrefixRange(keys.Key, keys.End) {
		return 0
	}
	if id := t.byPrefix.find(buckets, keys.Key); id != 0 {
		return id
	}
	if i := t.findLength(len(keys.Key)); i >= 0 {
		t.lengths[i].bucketCount++
	} else if len(t.lengths) < maxPrefixLengths {
		t.lengths = append(t.lengths, prefixLength{len(keys.Key), 1})
	} else {
		return 0
	}
	return t.byPrefix.add(buckets, keys, spare)
}

// remove deletes id and reports whether the table held it.
func (t *prefixTable) remove(buckets *bucketTable, id bucketID) bool {
	if !t.byPrefix.remove(buckets, id) {
		return false
	}
	i := t.findLength(int(buckets.get(id).keyLength))
	t.lengths[i].bucketCount--
	if t.lengths[i].bucketCount == 0 {
		t.lengths = slices.Delete(t.lengths, i, i+1)
	}
	return true
}

func (t *prefixTable) appendMatches(buckets *bucketTable, matches []bucketID, key []byte) []bucketID {
	for _, l := range t.lengths {
		if l.length > len(key) {
			continue
		}
		if id := t.byPrefix.find(buckets, key[:l.length]); id != 0 {
			matches = append(matches, id)
		}
	}
	return matches
}
