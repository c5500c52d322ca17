package mvcc

import "slices"

// A node's checksum is a sum over its entries and deleteRevision. A change adds its difference instead
// of computing the sum again, so a mismatch persists until the node is verified.

// computeChecksum is positive, so the sum also covers the number of entries.
func (e treeEntry) computeChecksum() int64 { return 1 + int64(e.keyID) + int64(e.liveCount) }

func (n *treeNode) computeChecksum() (sum int64) {
	for _, entry := range n.entries {
		sum += entry.computeChecksum()
	}
	return sum + n.deleteRevision
}

func (n *treeNode) verifyChecksum() {
	if n.checksum != n.computeChecksum() || n.children != nil && len(n.children) != len(n.entries) {
		panic("mvcc: a node of the key tree is damaged in memory")
	}
}

func (n *treeNode) setEntry(index int, entry treeEntry) {
	n.checksum += entry.computeChecksum() - n.entries[index].computeChecksum()
	n.entries[index] = entry
}

func (n *treeNode) raiseDeleteRevision(revision int64) {
	increase := max(revision-n.deleteRevision, 0)
	n.checksum += increase
	n.deleteRevision += increase
}

func (n *treeNode) insertEntry(index int, entry treeEntry) {
	n.checksum += entry.computeChecksum()
	n.entries = slices.Insert(n.entries, index, entry)
}

func (n *treeNode) deleteEntry(index int) {
	n.checksum -= n.entries[index].computeChecksum()
	n.entries = slices.Delete(n.entries, index, index+1)
}

// getChild panics unless the child at index links back to n and starts with the key of its entry.
func (n *treeNode) getChild(index int) *treeNode {
	child := n.children[index]
	if child.parent != n || int(child.indexInParent) != index || child.entries[0].keyID != n.entries[index].keyID {
		panic("mvcc: a link to a child in the key tree is damaged in memory")
	}
	return child
}

// getParent returns nil for the root, and panics unless the parent links back to n.
func (n *treeNode) getParent() *treeNode {
	if n.parent != nil && n.parent.children[n.indexInParent] != n {
		panic("mvcc: a link to a parent in the key tree is damaged in memory")
	}
	return n.parent
}
