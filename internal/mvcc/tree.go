package mvcc

import (
	"bytes"
	"slices"
)

const (
	maxNodeEntries  = 64
	prefetchEntries = 16
)

// treeEntry is one key in a leaf, or the smallest key of a child in an inner
// node. liveCount is the number of live keys that the entry covers.
type treeEntry struct {
	keyID     uint32
	liveCount int32
}

// treeNode is never empty, unless it is the root. children is nil in a leaf.
type treeNode struct {
	entries  []treeEntry
	children []*treeNode
}

// keyTree is a counted B+ tree of key IDs in key order.
type keyTree struct {
	root   treeNode
	getKey func(keyID uint32) []byte
	// prefetch is told of the keys that a scan is about to visit.
	prefetch func(entries []treeEntry) uint32
	// path leads from root to the key of the last addLiveCount. An insert or removal empties it.
	path []treePosition
}

type treePosition struct {
	node  *treeNode
	index int
}

func (n *treeNode) summarize() treeEntry {
	return treeEntry{keyID: n.entries[0].keyID, liveCount: int32(sumLiveCounts(n.entries))}
}

func sumLiveCounts(entries []treeEntry) (sum int64) {
	for _, entry := range entries {
		sum += int64(entry.liveCount)
	}
	return sum
}

// search returns the index of the first entry at or above key in a leaf, and of
// the child that covers key in an inner node.
func (t *keyTree) search(node *treeNode, key []byte) int {
	low, high := 0, len(node.entries)
	for low < high {
		middle := (low + high) / 2
		switch order := bytes.Compare(t.getKey(node.entries[middle].keyID), key); {
		case order == 0:
			return middle
		case order < 0:
			low = middle + 1
		default:
			high = middle
		}
	}
	if node.children != nil {
		return max(low-1, 0)
	}
	return low
}

// insert adds keyID, which must be absent. If isLargest it compares no keys and
// leaves nodes full, which suits loading in key order.
func (t *keyTree) insert(keyID uint32, liveCount int32, isLargest bool) {
	t.path = t.path[:0]
	if sibling := t.insertBelow(&t.root, treeEntry{keyID, liveCount}, isLargest); sibling != nil {
		first := t.root
		t.root = treeNode{
			entries:  []treeEntry{first.summarize(), sibling.summarize()},
			children: []*treeNode{&first, sibling},
		}
	}
}

// insertBelow returns the new right sibling of node if node was split.
func (t *keyTree) insertBelow(node *treeNode, entry treeEntry, isLargest bool) *treeNode {
	index := len(node.entries)
	if !isLargest {
		index = t.search(node, t.getKey(entry.keyID))
	} else if node.children != nil {
		index--
	}
	if node.children == nil {
		node.entries = slices.Insert(node.entries, index, entry)
	} else {
		child := node.children[index]
		if sibling := t.insertBelow(child, entry, isLargest); sibling != nil {
			node.entries[index] = child.summarize()
			node.entries = slices.Insert(node.entries, index+1, sibling.summarize())
			node.children = slices.Insert(node.children, index+1, sibling)
		} else {
			node.entries[index].keyID = child.entries[0].keyID
			node.entries[index].liveCount += entry.liveCount
		}
	}
	if len(node.entries) < maxNodeEntries {
		return nil
	}
	kept := maxNodeEntries / 2
	if isLargest {
		kept = maxNodeEntries * 7 / 8
	}
	sibling := &treeNode{entries: append(make([]treeEntry, 0, maxNodeEntries), node.entries[kept:]...)}
	node.entries = node.entries[:kept]
	if node.children != nil {
		sibling.children = slices.Clone(node.children[kept:])
		node.children = slices.Delete(node.children, kept, len(node.children))
	}
	return sibling
}

// remove deletes key, which must be present.
func (t *keyTree) remove(key []byte) {
	t.path = t.path[:0]
	t.removeBelow(&t.root, key)
	for len(t.root.children) == 1 {
		t.root = *t.root.children[0]
	}
}

func (t *keyTree) removeBelow(node *treeNode, key []byte) {
	index := t.search(node, key)
	if node.children != nil {
		child := node.children[index]
		t.removeBelow(child, key)
		if len(child.entries) > 0 {
			node.entries[index] = child.summarize()
			if index == 0 || len(node.children[index-1].entries)+len(child.entries) > maxNodeEntries/2 {
				return
			}
			left := node.children[index-1]
			left.entries = append(left.entries, child.entries...)
			left.children = append(left.children, child.children...)
			node.entries[index-1] = left.summarize()
		}
		node.children = slices.Delete(node.children, index, index+1)
	}
	node.entries = slices.Delete(node.entries, index, index+1)
}

// addLiveCount adds delta to the live count of keyID, which must be present. A
// range delete calls it in key order, which takes one descent per leaf.
func (t *keyTree) addLiveCount(keyID uint32, delta int32) {
	if !t.advancePath(keyID) {
		t.path = t.path[:0]
		for node, key := &t.root, t.getKey(keyID); ; {
			index := t.search(node, key)
			if t.path = append(t.path, treePosition{node, index}); node.children == nil {
				break
			}
			node = node.children[index]
		}
	}
	for _, position := range t.path {
		position.node.entries[position.index].liveCount += delta
	}
}

// advancePath moves path to keyID if that is further right in the same leaf.
func (t *keyTree) advancePath(keyID uint32) bool {
	if len(t.path) == 0 {
		return false
	}
	leaf := &t.path[len(t.path)-1]
	offset := slices.IndexFunc(leaf.node.entries[leaf.index:], func(entry treeEntry) bool { return entry.keyID == keyID })
	leaf.index += max(offset, 0)
	return offset >= 0
}

// countLiveBelow returns the number of live keys that are less than key.
func (t *keyTree) countLiveBelow(key []byte) (count int64) {
	for node := &t.root; ; {
		index := t.search(node, key)
		count += sumLiveCounts(node.entries[:index])
		if node.children == nil {
			return count
		}
		node = node.children[index]
	}
}

// ascend calls visit for the keys at or above start until it returns false, and
// reports whether it reached the end.
func (t *keyTree) ascend(start []byte, visit func(keyID uint32) bool) bool {
	return t.ascendBelow(&t.root, start, visit)
}

func (t *keyTree) ascendBelow(node *treeNode, start []byte, visit func(keyID uint32) bool) bool {
	index := 0
	if len(start) > 0 {
		index = t.search(node, start)
	}
	for ; index < len(node.entries); index++ {
		if node.children == nil {
			if index%prefetchEntries == 0 {
				t.prefetch(node.entries[index:min(index+prefetchEntries, len(node.entries))])
			}
			if !visit(node.entries[index].keyID) {
				return false
			}
		} else if !t.ascendBelow(node.children[index], start, visit) {
			return false
		}
		start = nil
	}
	return true
}
