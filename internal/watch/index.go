package watch

import (
	"cmp"
	"strings"

	"steadykv/internal/keyrange"
)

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

// rangeNode is a node of a treap ordered by key and end, and augmented with the
// largest end in its subtree.
type rangeNode struct {
	bucket
	maxEnd      string
	left, right *rangeNode
	priority    uint64
}

// index finds the watchers of a key: single keys and prefixes in hash maps, and
// other ranges in an interval tree. The zero value is empty.
type index struct {
	keys      map[string]*bucket
	prefixes  prefixTable
	root      *rangeNode
	nodeCount uint64 // nodes ever inserted, which seeds their priorities
}

func (x *index) isEmpty() bool {
	return len(x.keys) == 0 && len(x.prefixes.buckets) == 0 && x.root == nil
}

// insert adds w, which must be in no index, as a watcher of key and end.
func (x *index) insert(w *watcher, key, end string) {
	var b *bucket
	if end != "" {
		if b = x.prefixes.insert(key, end); b == nil {
			x.root, b = x.insertRange(x.root, key, end)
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
		x.root = removeRange(x.root, b.key, b.end)
	}
}

// appendMatches appends the buckets that contain key.
func (x *index) appendMatches(matches []*bucket, key []byte) []*bucket {
	if b := x.keys[string(key)]; b != nil {
		matches = append(matches, b)
	}
	return x.root.appendMatches(x.prefixes.appendMatches(matches, key), key)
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

func isBelowEnd(key []byte, end string) bool { return end == unboundedEnd || string(key) < end }

func (n *rangeNode) appendMatches(matches []*bucket, key []byte) []*bucket {
	for n != nil && isBelowEnd(key, n.maxEnd) {
		if string(key) < n.key {
			n = n.left
			continue
		}
		matches = n.left.appendMatches(matches, key)
		if isBelowEnd(key, n.end) {
			matches = append(matches, &n.bucket)
		}
		n = n.right
	}
	return matches
}

func (n *rangeNode) compare(key, end string) int {
	return cmp.Or(strings.Compare(key, n.key), strings.Compare(end, n.end))
}

// updateMaxEnd recomputes n.maxEnd from its children and returns n.
func (n *rangeNode) updateMaxEnd() *rangeNode {
	n.maxEnd = n.end
	for _, child := range [...]*rangeNode{n.left, n.right} {
		if child != nil && n.maxEnd != unboundedEnd && (child.maxEnd == unboundedEnd || child.maxEnd > n.maxEnd) {
			n.maxEnd = child.maxEnd
		}
	}
	return n
}

// mixBits is the finalizer of SplitMix64. Priorities from a counter keep the tree
// deterministic and independent of the keys that clients choose.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// insertRange returns the new root of the subtree n and the bucket of key and end.
func (x *index) insertRange(n *rangeNode, key, end string) (*rangeNode, *bucket) {
	if n == nil {
		x.nodeCount++
		n = &rangeNode{bucket: bucket{key: key, end: end}, maxEnd: end, priority: mixBits(x.nodeCount)}
		return n, &n.bucket
	}
	b := &n.bucket
	if order := n.compare(key, end); order < 0 {
		if n.left, b = x.insertRange(n.left, key, end); n.left.priority > n.priority {
			child := n.left
			n.left = child.right
			child.right, n = n.updateMaxEnd(), child
		}
	} else if order > 0 {
		if n.right, b = x.insertRange(n.right, key, end); n.right.priority > n.priority {
			child := n.right
			n.right = child.left
			child.left, n = n.updateMaxEnd(), child
		}
	}
	return n.updateMaxEnd(), b
}

// removeRange returns the subtree n without the node of key and end.
func removeRange(n *rangeNode, key, end string) *rangeNode {
	switch order := n.compare(key, end); {
	case order < 0:
		n.left = removeRange(n.left, key, end)
	case order > 0:
		n.right = removeRange(n.right, key, end)
	default:
		merged := mergeTrees(n.left, n.right)
		n.left, n.right = nil, nil // a removed watcher must not retain the tree
		return merged
	}
	return n.updateMaxEnd()
}

// mergeTrees joins two treaps, where all of left orders before all of right.
func mergeTrees(left, right *rangeNode) *rangeNode {
	switch {
	case left == nil:
		return right
	case right == nil:
		return left
	case left.priority > right.priority:
		left.right = mergeTrees(left.right, right)
		return left.updateMaxEnd()
	}
	right.left = mergeTrees(left, right.left)
	return right.updateMaxEnd()
}
