package mvcc

import "math/bits"

// entriesPerCacheLine is the number of treeEntry values in 64 bytes.
const entriesPerCacheLine = 8

// listLive fills keyIDs with the first live keys at or above start, which must exist.
func (t *keyTree) listLive(start []byte, keyIDs []uint32) { t.listKeys(&t.root, start, true, keyIDs) }

// listKeys fills keyIDs with the first keys at or above start below node, as far as they exist.
func (t *keyTree) listKeys(node *treeNode, start []byte, skipsDeletedKeys bool, keyIDs []uint32) (count int) {
	for index := t.search(node, start); index < len(node.entries) && count < len(keyIDs); index, start = index+1, nil {
		switch entry := node.entries[index]; {
		case skipsDeletedKeys && entry.liveCount == 0:
		case node.children != nil:
			count += t.listKeys(node.getChild(index), start, skipsDeletedKeys, keyIDs[count:])
		default:
			keyIDs[count] = entry.keyID
			count++
		}
	}
	return count
}

// markKey marks the path to keyID. No key may be inserted or removed until takeMarked.
func (t *keyTree) markKey(keyID uint32) {
	for node, index := t.locateKey(keyID); node != nil; node, index = node.getParent(), int(node.indexInParent) {
		isPathMarked := node.marks != 0
		node.marks |= 1 << index
		if isPathMarked {
			return
		}
	}
}

// takeMarked appends the marked keys below n to keyIDs, in key order, and clears the marks.
func (n *treeNode) takeMarked(keyIDs *[]uint32, afterNode func()) {
	for ; n.marks != 0; n.marks &= n.marks - 1 {
		if index := bits.TrailingZeros64(n.marks); n.children == nil {
			*keyIDs = append(*keyIDs, n.entries[index].keyID)
		} else {
			n.getChild(index).takeMarked(keyIDs, afterNode)
		}
	}
	afterNode()
}

// prefetchLeaves loads what locateKey accesses for at most deleteGroupKeys keys.
//
//go:noinline
func (t *keyTree) prefetchLeaves(keyIDs []uint32) (sum uint32) {
	var buffer [deleteGroupKeys]*treeNode
	leaves := buffer[:len(keyIDs)]
	for i, keyID := range keyIDs {
		leaves[i] = t.leaves[t.keys.get(keyID).leafID]
	}
	for _, leaf := range leaves {
		sum += uint32(len(leaf.entries)) + uint32(leaf.marks)
	}
	for i, leaf := range leaves {
		if i == 0 || leaf != leaves[i-1] {
			sum += leaf.prefetchEntries()
		}
	}
	return sum
}
