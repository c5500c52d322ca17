package watch

import "steadykv/internal/keyrange"

// unboundedEnd is the range_end that selects every key from the start key on.
const unboundedEnd = "\x00"

// bucket holds the watchers of one key or one range.
type bucket struct {
	key, end string // end is empty for a single key
	head     *watcher
	// previousCount is the number of watchers that need previous values.
	previousCount int
}

func (b *bucket) getRange() keyrange.Range {
	return keyrange.Range{Key: []byte(b.key), End: []byte(b.end)}
}

// index finds the watchers of a key: single keys and prefixes in hash maps, and
// other ranges in an interval tree. The zero value is empty.
type index struct {
	keys     map[string]*bucket
	prefixes prefixTable
	ranges   rangeTree
}

func (x *index) isEmpty() bool {
	return len(x.keys) == 0 && len(x.prefixes.buckets) == 0 && x.ranges.root == nil
}

// insert adds w, which must be in no index, as a watcher of key and end.
func (x *index) insert(w *watcher, key, end string) {
	var b *bucket
	if end != "" {
		if b = x.prefixes.insert(key, end); b == nil {
			b = x.ranges.insert(key, end)
		}
	} else if b = x.keys[key]; b == nil {
		if x.keys == nil {
			x.keys = make(map[string]*bucket)
		}
		b = &bucket{key: key}
		x.keys[key] = b
	}
	w.bucket, w.previous, w.next = b, nil, b.head
	if b.head != nil {
		b.head.previous = w
	}
	b.head = w
	if w.needsPrevious {
		b.previousCount++
	}
}

// remove takes w out of the index. w.bucket still names its key and end.
func (x *index) remove(w *watcher) {
	b := w.bucket
	if w.next != nil {
		w.next.previous = w.previous
	}
	if w.previous != nil {
		w.previous.next = w.next
	} else {
		b.head = w.next
	}
	w.previous, w.next = nil, nil
	if w.needsPrevious {
		b.previousCount--
	}
	switch {
	case b.head != nil:
	case b.end == "":
		delete(x.keys, b.key)
	case !x.prefixes.remove(b):
		x.ranges.remove(b)
	}
}

// appendMatches appends the buckets that contain key.
func (x *index) appendMatches(matches []*bucket, key []byte) []*bucket {
	if b := x.keys[string(key)]; b != nil {
		matches = append(matches, b)
	}
	return x.ranges.appendMatches(x.prefixes.appendMatches(matches, key), key)
}

// selectKey implements mvcc.ChangeQuery.Select.
func (x *index) selectKey(key []byte) (selected, needsPrevious bool) {
	var storage [8]*bucket
	for _, b := range x.appendMatches(storage[:0], key) {
		if b.previousCount > 0 {
			return true, true
		}
		selected = true
	}
	return selected, false
}
