package backup

import (
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"io"
	"slices"
)

// Package bbolt needs a file and writes its first pages last, so a member would have to store a whole
// backup before it could send it. This file writes the same format in one pass, from the lengths of
// the pairs. Integers are little-endian, and a node fills whole pages:
//
//	file     2 meta nodes | freelist node | tree of each bucket | tree of the buckets' names
//	tree     its leaves | its branches, level by level
//	node     ID of its first page 8 bytes | kind 2 | element count 2 | number of further pages 4 | body
//	meta     magic 4 | version 4 | page size 4 | 0 4 | bucket | freelist's page 8 | page count 8 | transaction ID 8 | FNV-1a 8
//	leaf     elements (flags 4 | offset from the element to its key 4 | key length 4 | value length 4) | keys and values
//	branch   elements (offset from the element to its key 4 | key length 4 | child's page 8) | keys
//	bucket   root's page 8 | 0 8
const (
	boltPageBytes    = 4096
	boltHeaderBytes  = 16
	boltElementBytes = 16
	// boltLeafBytes is the size up to which a leaf is filled. A few percent of the file are then unused.
	boltLeafBytes = 64 << 10
	// boltFanout is the most children of a branch. With revisions as keys, it fills one page.
	boltFanout = 120

	boltKindBranch, boltKindLeaf, boltKindMeta, boltKindFreelist = 0x01, 0x02, 0x04, 0x10
	boltFlagBucket                                               = 1

	boltMagic, boltVersion          = 0xED0CDAED, 2
	boltFreelistPage, boltFirstPage = 2, 3
	// boltTransactionID is that of the newer meta node. bbolt raises it with each write.
	boltTransactionID = 1
)

var littleEndian = binary.LittleEndian

// boltNode is the plan of a leaf or a branch.
type boltNode struct {
	firstKey     []byte
	page         uint64
	elementCount int
	usedBytes    int
}

func (n *boltNode) countPages() int { return (n.usedBytes + boltPageBytes - 1) / boltPageBytes }

// appendPages appends the node with an empty body, and also returns it alone.
func (n *boltNode) appendPages(destination []byte, kind uint16) (result, node []byte) {
	result = append(destination, make([]byte, n.countPages()*boltPageBytes)...)
	node = result[len(destination):]
	littleEndian.PutUint64(node, n.page)
	littleEndian.PutUint16(node[8:], kind)
	littleEndian.PutUint16(node[10:], uint16(n.elementCount))
	littleEndian.PutUint32(node[12:], uint32(n.countPages()-1))
	return result, node
}

// boltTree is the plan of one bucket.
type boltTree struct {
	leaves []boltNode
	// branches has the levels above the leaves. The last one has only the root.
	branches [][]boltNode
}

// addPair plans the next pair in key order. It does not retain key.
func (t *boltTree) addPair(key []byte, valueLength int) {
	size := boltElementBytes + len(key) + valueLength
	if len(t.leaves) == 0 || t.leaves[len(t.leaves)-1].usedBytes+size > boltLeafBytes {
		t.leaves = append(t.leaves, boltNode{firstKey: slices.Clone(key), usedBytes: boltHeaderBytes})
	}
	leaf := &t.leaves[len(t.leaves)-1]
	leaf.elementCount++
	leaf.usedBytes += size
}

// assignPages completes the plan, from page on. It returns the page after the tree.
func (t *boltTree) assignPages(page uint64) uint64 {
	if len(t.leaves) == 0 {
		t.leaves = []boltNode{{usedBytes: boltHeaderBytes}}
	}
	for level := t.leaves; ; {
		for i := range level {
			level[i].page = page
			page += uint64(level[i].countPages())
		}
		if len(level) == 1 {
			return page
		}
		level = planParents(level)
		t.branches = append(t.branches, level)
	}
}

// planParents divides children evenly, because bbolt panics on a branch with one child.
func planParents(children []boltNode) []boltNode {
	parents := make([]boltNode, (len(children)+boltFanout-1)/boltFanout)
	for i := range parents {
		count := len(children) / (len(parents) - i)
		parents[i] = boltNode{firstKey: children[0].firstKey, elementCount: count, usedBytes: boltHeaderBytes}
		for _, child := range children[:count] {
			parents[i].usedBytes += boltElementBytes + len(child.firstKey)
		}
		children = children[count:]
	}
	return parents
}

// encodeBucket returns the value by which a parent refers to the tree.
func (t *boltTree) encodeBucket() []byte {
	root := t.leaves[0]
	if len(t.branches) > 0 {
		root = t.branches[len(t.branches)-1][0]
	}
	return littleEndian.AppendUint64(littleEndian.AppendUint64(nil, root.page), 0)
}

func (t *boltTree) writeBranches(destination io.Writer) error {
	var pages []byte
	children := t.leaves
	for _, level := range t.branches {
		for _, branch := range level {
			pages, _ = branch.appendPages(pages[:0], boltKindBranch)
			keyOffset := boltHeaderBytes + branch.elementCount*boltElementBytes
			for i, child := range children[:branch.elementCount] {
				elementOffset := boltHeaderBytes + i*boltElementBytes
				littleEndian.PutUint32(pages[elementOffset:], uint32(keyOffset-elementOffset))
				littleEndian.PutUint32(pages[elementOffset+4:], uint32(len(child.firstKey)))
				littleEndian.PutUint64(pages[elementOffset+8:], child.page)
				keyOffset += copy(pages[keyOffset:], child.firstKey)
			}
			children = children[branch.elementCount:]
			if _, err := destination.Write(pages); err != nil {
				return err
			}
		}
		children = level
	}
	return nil
}

// leafEncoder fills consecutive planned leaves with their pairs.
type leafEncoder struct {
	// pages is the output, and leaves are those that are not begun.
	pages  []byte
	leaves []boltNode
	// node is the current leaf without its padding. The offsets are those of its next element and key.
	node                                 []byte
	elementOffset, elementEnd, keyOffset int
}

// addPair appends key, and returns the space of its value.
func (e *leafEncoder) addPair(flags uint32, key []byte, valueLength int) (value []byte, err error) {
	if e.elementOffset == e.elementEnd {
		leaf := &e.leaves[0]
		e.leaves = e.leaves[1:]
		e.pages, e.node = leaf.appendPages(e.pages, boltKindLeaf)
		e.node = e.node[:leaf.usedBytes]
		e.elementOffset, e.elementEnd = boltHeaderBytes, boltHeaderBytes+leaf.elementCount*boltElementBytes
		e.keyOffset = e.elementEnd
	}
	valueOffset := e.keyOffset + len(key)
	end := valueOffset + valueLength
	if end > len(e.node) {
		return nil, fmt.Errorf("the value of %d bytes with database key %x exceeds its planned length", valueLength, key)
	}
	for i, field := range [...]int{int(flags), e.keyOffset - e.elementOffset, len(key), valueLength} {
		littleEndian.PutUint32(e.node[e.elementOffset+4*i:], uint32(field))
	}
	copy(e.node[e.keyOffset:], key)
	e.elementOffset += boltElementBytes
	e.keyOffset = end
	return e.node[valueOffset:end:end], nil
}

// getPages returns the output after the last pair.
func (e *leafEncoder) getPages() []byte {
	for _, empty := range e.leaves {
		e.pages, _ = empty.appendPages(e.pages, boltKindLeaf)
	}
	return e.pages
}

// boltPair is a pair of a smallBucket.
type boltPair struct{ key, value []byte }

// smallBucket is a bucket whose pairs are in memory.
type smallBucket struct {
	boltTree
	pairs []boltPair
	flags uint32
}

func newSmallBucket(flags uint32, pairs []boltPair) *smallBucket {
	slices.SortFunc(pairs, func(a, b boltPair) int { return slices.Compare(a.key, b.key) })
	bucket := &smallBucket{pairs: pairs, flags: flags}
	for _, pair := range pairs {
		bucket.addPair(pair.key, len(pair.value))
	}
	return bucket
}

func (b *smallBucket) write(destination io.Writer) error {
	encoder := leafEncoder{leaves: b.leaves}
	for _, pair := range b.pairs {
		value, err := encoder.addPair(b.flags, pair.key, len(pair.value))
		if err != nil {
			return err
		}
		copy(value, pair.value)
	}
	if _, err := destination.Write(encoder.getPages()); err != nil {
		return err
	}
	return b.writeBranches(destination)
}

// encodeBoltStart returns the pages before boltFirstPage, of a file of pageCount pages whose bucket names are in root.
func encodeBoltStart(root *boltTree, pageCount uint64) (pages []byte) {
	for transactionID := range uint64(boltTransactionID + 1) {
		var meta []byte
		for _, field := range [...]uint32{boltMagic, boltVersion, boltPageBytes, 0} {
			meta = littleEndian.AppendUint32(meta, field)
		}
		meta = append(meta, root.encodeBucket()...)
		for _, field := range [...]uint64{boltFreelistPage, pageCount, transactionID} {
			meta = littleEndian.AppendUint64(meta, field)
		}
		checksum := fnv.New64a()
		checksum.Write(meta)
		var node []byte
		pages, node = (&boltNode{page: transactionID, usedBytes: boltPageBytes}).appendPages(pages, boltKindMeta)
		copy(node[boltHeaderBytes:], littleEndian.AppendUint64(meta, checksum.Sum64()))
	}
	pages, _ = (&boltNode{page: boltFreelistPage, usedBytes: boltPageBytes}).appendPages(pages, boltKindFreelist)
	return pages
}
