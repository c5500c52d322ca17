package watch

import "slices"

// maxPrefixLengths bounds the hash lookups for one key. Prefixes of further
// lengths go to the interval tree.
const maxPrefixLengths = 24

// prefixTable holds the ranges that select a key prefix, which most range watches
// do. A lookup for each prefix length in use takes fewer cache misses than a
// descent of the interval tree.
type prefixTable struct {
	buckets map[string]*bucket
	lengths []prefixLength
}

type prefixLength struct{ length, bucketCount int }

// isPrefixRange reports whether end is key with its last byte incremented.
func isPrefixRange(key, end string) bool {
	last := len(key) - 1
	return last >= 0 && len(end) == len(key) && key[:last] == end[:last] && int(key[last])+1 == int(end[last])
}

func (t *prefixTable) findLength(length int) int {
	return slices.IndexFunc(t.lengths, func(l prefixLength) bool { return l.length == length })
}

// insert returns the bucket of key and end, or nil if the table cannot hold it.
func (t *prefixTable) insert(key, end string) *bucket {
	if !isPrefixRange(key, end) {
		return nil
	}
	if b := t.buckets[key]; b != nil {
		return b
	}
	if i := t.findLength(len(key)); i >= 0 {
		t.lengths[i].bucketCount++
	} else if len(t.lengths) < maxPrefixLengths {
		t.lengths = append(t.lengths, prefixLength{len(key), 1})
	} else {
		return nil
	}
	if t.buckets == nil {
		t.buckets = make(map[string]*bucket)
	}
	b := &bucket{key: key, end: end}
	t.buckets[key] = b
	return b
}

// remove deletes b and reports whether the table held it.
func (t *prefixTable) remove(b *bucket) bool {
	if t.buckets[b.key] != b {
		return false
	}
	delete(t.buckets, b.key)
	i := t.findLength(len(b.key))
	if t.lengths[i].bucketCount--; t.lengths[i].bucketCount == 0 {
		t.lengths = slices.Delete(t.lengths, i, i+1)
	}
	return true
}

func (t *prefixTable) appendMatches(matches []*bucket, key []byte) []*bucket {
	for _, l := range t.lengths {
		if l.length > len(key) {
			continue
		}
		if b := t.buckets[string(key[:l.length])]; b != nil {
			matches = append(matches, b)
		}
	}
	return matches
}
