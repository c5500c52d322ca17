package mvcc

import (
	"bytes"
	"slices"
)

const (
	// maxNodeEntries is at most the number of bits in treeNode.marks.
	maxNodeEntries  = 64
	prefetchEntries = 16
	// includeDeletedKeys is a revision below every tombstone, at which a scan omits no key.
	includeDeletedKeys = -1
)

// treeEntry is one key in a leaf, or the smallest key of a child in an inner
// node. liveCount is the number of live keys that the entry covers.
type treeEntry struct {
	keyID     uint32
	liveCount int32
}

// treeNode is never empty, unless it is the root. children is nil in a leaf.
type treeNode struct {
	entries []treeEntry
	// parent is nil in the root.
	parent        *treeNode
	indexInParent uint32
	// leafID is a leaf's index in keyTree.leaves.
	leafID uint32
	// marks has a bit for each entry that covers a key of markKey.
	marks    uint64
	checksum int64 // see tree_checksum.go
	// deleteRevision is at least the revision of each tombstone that is the latest version of a key below
	// the node, and at least that of each child. So a read at or above it can skip the entries without a live key.
	deleteRevision int64
	children       []*treeNode
}

// keyTree is a counted B+ tree of key IDs in key order. A key links to its leaf and a
// node to its parent, so only an insert or the start of a scan compares keys.
type keyTree struct {
	root   treeNode
	getKey func(keyID uint32) []byte
	// verifyKey, unless nil, is index.verifyComparedKey.
	verifyKey func(keyID uint32, otherLength int)
	// prefetch is told of the keys that a scan is about to visit.
	prefetch func(entries []treeEntry, skipsDeletedKeys bool) uint32
	// keys is the table whose leafID fields the tree maintains.
	keys        *table[keyRecord]
	leaves      []*treeNode
	freeLeafIDs []uint32
	// isDeferred is set while a bulkIndex keeps its keys out of the tree.
	isDeferred bool
}

func (n *treeNode) summarize() treeEntry {
	n.verifyChecksum()
	return treeEntry{keyID: n.entries[0].keyID, liveCount: int32(sumLiveCounts(n.entries))}
}

func sumLiveCounts(entries []treeEntry) (sum int64) {
	for _, entry := range entries {
		sum += int64(entry.liveCount)
	}
	return sum
}

// search returns the index of the first entry at or above key in a leaf, and of
// the child that covers key in an inner node. It verifies node.
func (t *keyTree) search(node *treeNode, key []byte) int {
	node.verifyChecksum()
	if len(key) == 0 {
		return 0
	}
	low, high := 0, len(node.entries)
	for low < high {
		middle := (low + high) / 2
		switch order := bytes.Compare(t.getKey(node.entries[middle].keyID), key); {
		case order == 0:
			t.verifyEntries(node.entries[middle:middle+1], len(key))
			return middle
		case order < 0:
			low = middle + 1
		default:
			high = middle
		}
	}
	// The result is right if its two neighbors are intact, whichever other keys the search compared.
	t.verifyEntries(node.entries[max(low-1, 0):min(low+1, len(node.entries))], len(key))
	if node.children != nil {
		return max(low-1, 0)
	}
	return low
}

func (t *keyTree) verifyEntries(entries []treeEntry, otherLength int) {
	for i := 0; i < len(entries) && t.verifyKey != nil; i++ {
		t.verifyKey(entries[i].keyID, otherLength)
	}
}

// insert adds keyID, which must be absent. If isLargest it compares no keys and
// leaves nodes full, which suits loading in key order.
func (t *keyTree) insert(keyID uint32, liveCount int32, isLargest bool) {
	if t.isDeferred {
		return
	}
	if t.leaves == nil {
		t.leaves = []*treeNode{&t.root}
	}
	if sibling := t.insertBelow(&t.root, treeEntry{keyID, liveCount}, isLargest); sibling != nil {
		first := t.root
		t.root = treeNode{
			entries:        []treeEntry{first.summarize(), sibling.summarize()},
			children:       []*treeNode{&first, sibling},
			deleteRevision: first.deleteRevision,
		}
		t.root.checksum = t.root.computeChecksum()
		t.relinkNode(&first)
		t.relinkNode(&t.root)
	}
}

// relinkNode updates the links to node after it was copied from another address.
func (t *keyTree) relinkNode(node *treeNode) {
	if node.children == nil {
		t.leaves[node.leafID] = node
	} else {
		t.linkEntries(node, 0)
	}
}

// linkEntries links the keys or children of node to it, from firstIndex on.
func (t *keyTree) linkEntries(node *treeNode, firstIndex int) {
	for index := firstIndex; index < len(node.entries); index++ {
		if node.children == nil {
			t.keys.get(node.entries[index].keyID).leafID = node.leafID
		} else {
			node.children[index].parent, node.children[index].indexInParent = node, uint32(index)
		}
	}
}

func (t *keyTree) addLeaf(leaf *treeNode) {
	if len(t.freeLeafIDs) == 0 {
		t.freeLeafIDs, t.leaves = append(t.freeLeafIDs, uint32(len(t.leaves))), append(t.leaves, nil)
	}
	leaf.leafID = pop(&t.freeLeafIDs)
	t.leaves[leaf.leafID] = leaf
}

// locateKey returns the position of keyID, which must be present.
func (t *keyTree) locateKey(keyID uint32) (leaf *treeNode, index int) {
	leaf = t.leaves[t.keys.get(keyID).leafID]
	for leaf.entries[index].keyID != keyID {
		index++
	}
	return leaf, index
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
		node.insertEntry(index, entry)
		t.keys.get(entry.keyID).leafID = node.leafID
	} else {
		child := node.getChild(index)
		if sibling := t.insertBelow(child, entry, isLargest); sibling != nil {
			node.setEntry(index, child.summarize())
			node.insertEntry(index+1, sibling.summarize())
			node.children = slices.Insert(node.children, index+1, sibling)
			t.linkEntries(node, index+1)
		} else {
			node.setEntry(index, treeEntry{child.entries[0].keyID, node.entries[index].liveCount + entry.liveCount})
		}
	}
	if len(node.entries) < maxNodeEntries {
		return nil
	}
	kept := maxNodeEntries / 2
	if isLargest {
		kept = maxNodeEntries * 7 / 8
	}
	node.verifyChecksum()
	sibling := &treeNode{entries: append(make([]treeEntry, 0, maxNodeEntries), node.entries[kept:]...), deleteRevision: node.deleteRevision}
	node.entries = node.entries[:kept]
	node.checksum, sibling.checksum = node.computeChecksum(), sibling.computeChecksum()
	if node.children != nil {
		sibling.children = slices.Clone(node.children[kept:])
		node.children = slices.Delete(node.children, kept, len(node.children))
	} else {
		t.addLeaf(sibling)
	}
	t.linkEntries(sibling, 0)
	return sibling
}

// remove deletes keyID, which must be present.
func (t *keyTree) remove(keyID uint32) {
	node, index := t.locateKey(keyID)
	liveCount := node.entries[index].liveCount
	node.deleteEntry(index)
	for parent := node.getParent(); parent != nil; node, parent = parent, parent.getParent() {
		node.verifyChecksum()
		index = int(node.indexInParent)
		if len(node.entries) > 0 {
			parent.setEntry(index, treeEntry{node.entries[0].keyID, parent.entries[index].liveCount - liveCount})
			if index == 0 || len(parent.children[index-1].entries)+len(node.entries) > maxNodeEntries/2 {
				continue
			}
			left := parent.getChild(index - 1)
			left.checksum += node.checksum - node.deleteRevision
			left.raiseDeleteRevision(node.deleteRevision)
			left.entries = append(left.entries, node.entries...)
			left.children = append(left.children, node.children...)
			t.linkEntries(left, len(left.entries)-len(node.entries))
			parent.setEntry(index-1, left.summarize())
		}
		if node.children == nil {
			t.leaves[node.leafID], t.freeLeafIDs = nil, append(t.freeLeafIDs, node.leafID)
		}
		parent.children = slices.Delete(parent.children, index, index+1)
		parent.deleteEntry(index)
		t.linkEntries(parent, index)
	}
	for len(t.root.children) == 1 {
		t.root.verifyChecksum()
		t.root = *t.root.getChild(0)
		t.root.parent = nil
		t.relinkNode(&t.root)
	}
}

// addLiveCount adds delta to the live count of keyID, which must be present.
func (t *keyTree) addLiveCount(keyID uint32, delta int32) {
	if t.isDeferred {
		return
	}
	for node, index := t.locateKey(keyID); node != nil; node, index = node.getParent(), int(node.indexInParent) {
		node.setEntry(index, treeEntry{node.entries[index].keyID, node.entries[index].liveCount + delta})
	}
}

// recordTombstone must follow each change that makes a tombstone at revision the latest version of keyID.
func (t *keyTree) recordTombstone(keyID uint32, revision int64) {
	if t.isDeferred {
		return
	}
	leaf, _ := t.locateKey(keyID)
	for node := leaf; node != nil && node.deleteRevision < revision; node = node.getParent() {
		node.raiseDeleteRevision(revision)
	}
}

// countLiveBelow returns the number of live keys that are less than key.
func (t *keyTree) countLiveBelow(key []byte) (count int64) {
	for node := &t.root; ; {
		index := t.search(node, key)
		count += sumLiveCounts(node.entries[:index])
		if node.children == nil {
			return count
		}
		node = node.getChild(index)
	}
}

// ascend calls visit for the keys at or above start until it returns false, and
// reports whether it reached the end.
func (t *keyTree) ascend(start []byte, visit func(keyID uint32) bool) bool {
	return t.ascendBelow(&t.root, start, includeDeletedKeys, visit)
}

// ascendBelow is ascend for the keys below node. It may omit those whose latest version is a tombstone at or below revision.
func (t *keyTree) ascendBelow(node *treeNode, start []byte, revision int64, visit func(keyID uint32) bool) bool {
	skipsDeletedKeys := node.deleteRevision <= revision
	for index := t.search(node, start); index < len(node.entries); index++ {
		isSkipped := skipsDeletedKeys && node.entries[index].liveCount == 0
		if node.children == nil {
			if index%prefetchEntries == 0 {
				t.prefetch(node.entries[index:min(index+prefetchEntries, len(node.entries))], skipsDeletedKeys)
			}
			if !isSkipped && !visit(node.entries[index].keyID) {
				return false
			}
		} else if !isSkipped && !t.ascendBelow(node.getChild(index), start, revision, visit) {
			return false
		}
		start = nil
	}
	return true
}
