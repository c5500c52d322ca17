package watch

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"steadykv.example/steadykv/internal/base/keyrange"
)

const (
	maxNodeEntries = 32
	// maxNodePrefixBytes bounds the common prefix that abbreviations omit.
	maxNodePrefixBytes = 112
)

// rangeEntry is one range in a leaf, or one subtree in an inner node.
type rangeEntry struct {
	// first is the smallest range by key and end, and farthest has the largest end.
	first, farthest bucketID
	child           *rangeNode
}

// abbreviations stands for first.key and farthest.end of a rangeEntry.
type abbreviations struct{ key, end uint64 }

// rangeNode is a node of an interval B+ tree. Only the root can be empty.
//
// A lookup runs for every change on every member, and its cost is cache misses.
// It therefore compares abbreviations, which are in the node, and reads a bucket
// only if two are equal.
type rangeNode struct {
	buckets                  *bucketTable
	entryCount, prefixLength int
	// prefix starts the key of every entry.
	prefix        [maxNodePrefixBytes]byte
	abbreviations [maxNodeEntries]abbreviations
	entries       [maxNodeEntries]rangeEntry
}

func (n *rangeNode) abbreviateKey(key []byte) uint64 {
	return abbreviateKey(n.prefix[:n.prefixLength], key)
}

// abbreviateKey returns the 8 bytes of key after prefix. It is
// monotonic for all keys, with or without that prefix.
func abbreviateKey(prefix, key []byte) uint64 {
	head := key[:min(len(key), len(prefix))]
	if string(head) != string(prefix) {
		if string(head) < string(prefix) {
			return 0
		}
		return math.MaxUint64
	}
	if suffixBytes := len(key) - len(prefix); len(key) >= 8 {
		// A shorter suffix is the end of the key's last 8 bytes.
		missingBytes := max(8-suffixBytes, 0)
		return binary.BigEndian.Uint64(key[len(prefix)-missingBytes:]) << (8 * uint(missingBytes))
	}
	var suffix [8]byte
	copy(suffix[:], key[len(prefix):])
	return binary.BigEndian.Uint64(suffix[:])
}

func isBelowEnd(key, end []byte) bool {
	return string(end) == unboundedEnd || string(key) < string(end)
}

func (n *rangeNode) getFirstKey(entry rangeEntry) []byte { return n.buckets.getRange(entry.first).Key }

func (n *rangeNode) getFarthestEnd(entry rangeEntry) []byte {
	return n.buckets.getRange(entry.farthest).End
}

func (n *rangeNode) endsAfter(entry, other rangeEntry) bool {
	otherEnd := n.getFarthestEnd(other)
	return string(otherEnd) != unboundedEnd && isBelowEnd(otherEnd, n.getFarthestEnd(entry))
}

// appendMatches appends the buckets that contain key.
func (n *rangeNode) appendMatches(matches []bucketID, key []byte) []bucketID {
	abbreviation := n.abbreviateKey(key)
	for i, bounds := range n.abbreviations[:n.entryCount] {
		if bounds.end < abbreviation {
			continue
		}
		switch entry := &n.entries[i]; {
		case abbreviation < bounds.key || abbreviation == bounds.key && string(key) < string(n.getFirstKey(*entry)):
			return matches
		case abbreviation == bounds.end && !isBelowEnd(key, n.getFarthestEnd(*entry)):
		case entry.child != nil:
			matches = entry.child.appendMatches(matches, key)
		default:
			matches = append(matches, entry.first)
		}
	}
	return matches
}

// search returns the index of the last entry at or below keys, or -1.
func (n *rangeNode) search(keys keyrange.Range) (index int, isEqual bool) {
	abbreviation := n.abbreviateKey(keys.Key)
	low, high := 0, n.entryCount
	for low < high {
		middle := (low + high) / 2
		order := cmp.Compare(n.abbreviations[middle].key, abbreviation)
		if order == 0 {
			first := n.buckets.getRange(n.entries[middle].first)
			order = cmp.Or(bytes.Compare(first.Key, keys.Key), bytes.Compare(first.End, keys.End))
		}
		if order == 0 {
			return middle, true
		}
		if order < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low - 1, false
}

// summarize returns the entry of n in its parent.
func (n *rangeNode) summarize() rangeEntry {
	farthestIndex := 0
	for i := 1; i < n.entryCount; i++ {
		end, farthestEnd := n.abbreviations[i].end, n.abbreviations[farthestIndex].end
		if end > farthestEnd || end == farthestEnd && n.endsAfter(n.entries[i], n.entries[farthestIndex]) {
			farthestIndex = i
		}
	}
	return rangeEntry{first: n.entries[0].first, farthest: n.entries[farthestIndex].farthest, child: n}
}

// setEntries replaces all entries, and selects the longest prefix for them.
func (n *rangeNode) setEntries(entries []rangeEntry) {
	n.entryCount = copy(n.entries[:], entries)
	clear(n.entries[n.entryCount:])
	n.selectPrefix()
	n.abbreviateEntries()
}

// takeEntries is setEntries for the entries of source from start to end. It keeps their abbreviations unless the prefix grows.
func (n *rangeNode) takeEntries(source *rangeNode, start, end int) {
	sourcePrefixLength := source.prefixLength
	copy(n.abbreviations[:], source.abbreviations[start:end])
	n.entryCount = copy(n.entries[:], source.entries[start:end])
	clear(n.entries[n.entryCount:])
	n.selectPrefix()
	if n.prefixLength != sourcePrefixLength {
		n.abbreviateEntries()
	}
}

func (n *rangeNode) selectPrefix() {
	lastKey := n.getFirstKey(n.entries[n.entryCount-1])
	maxLength := min(copy(n.prefix[:], n.getFirstKey(n.entries[0])), len(lastKey))
	for n.prefixLength = 0; n.prefixLength < maxLength && n.prefix[n.prefixLength] == lastKey[n.prefixLength]; {
		n.prefixLength++
	}
}

func (n *rangeNode) abbreviateEntries() {
	n.prefetchBounds()
	for i, entry := range n.entries[:n.entryCount] {
		n.abbreviations[i] = n.abbreviateEntry(entry)
	}
}

func (n *rangeNode) abbreviateEntry(entry rangeEntry) abbreviations {
	if string(n.getFarthestEnd(entry)) == unboundedEnd {
		return abbreviations{n.abbreviateKey(n.getFirstKey(entry)), math.MaxUint64}
	}
	return abbreviations{n.abbreviateKey(n.getFirstKey(entry)), n.abbreviateKey(n.getFarthestEnd(entry))}
}

func (n *rangeNode) setEntry(index int, entry rangeEntry) {
	if n.entries[index] == entry {
		return
	}
	n.entries[index], n.abbreviations[index] = entry, n.abbreviateEntry(entry)
	if n.entryCount == 1 || !bytes.HasPrefix(n.getFirstKey(entry), n.prefix[:n.prefixLength]) {
		n.setEntries(n.entries[:n.entryCount])
	}
}

func (n *rangeNode) insertEntry(index int, entry rangeEntry) {
	_ = slices.Insert(n.entries[:n.entryCount], index, rangeEntry{})
	_ = slices.Insert(n.abbreviations[:n.entryCount], index, abbreviations{})
	n.entryCount++
	n.setEntry(index, entry)
}

func (n *rangeNode) removeEntry(index int) {
	_ = slices.Delete(n.entries[:n.entryCount], index, index+1)
	_ = slices.Delete(n.abbreviations[:n.entryCount], index, index+1)
	n.entryCount--
}

// insert returns the bucket of keys, and the new right sibling if n was split.
func (n *rangeNode) insert(keys keyrange.Range, spare bucketID) (b bucketID, sibling *rangeNode) {
	index, isEqual := n.search(keys)
	if n.entries[0].child != nil {
		index = max(index, 0)
		child := n.entries[index].child
		b, sibling = child.insert(keys, spare)
		n.setEntry(index, child.summarize())
		if sibling != nil {
			n.insertEntry(index+1, sibling.summarize())
		}
	} else if isEqual {
		b = n.entries[index].first
	} else {
		b = n.buckets.obtain(keys, spare)
		n.insertEntry(index+1, rangeEntry{first: b, farthest: b})
	}
	if n.entryCount < maxNodeEntries {
		return b, nil
	}
	sibling = &rangeNode{buckets: n.buckets}
	sibling.takeEntries(n, maxNodeEntries/2, maxNodeEntries)
	n.takeEntries(n, 0, maxNodeEntries/2)
	return b, sibling
}

// remove deletes b, which must be present, and merges small nodes.
func (n *rangeNode) remove(b bucketID) {
	index, _ := n.search(n.buckets.getRange(b))
	if child := n.entries[index].child; child != nil {
		child.remove(b)
		if child.entryCount > 0 {
			n.setEntry(index, child.summarize())
			if index == 0 || n.entries[index-1].child.entryCount+child.entryCount > maxNodeEntries/2 {
				return
			}
			left := n.entries[index-1].child
			left.setEntries(append(left.entries[:left.entryCount], child.entries[:child.entryCount]...))
			n.setEntry(index-1, left.summarize())
		}
	}
	n.removeEntry(index)
}

// rangeTree holds ranges that may overlap. The zero value is empty.
type rangeTree struct {
	root *rangeNode // nil if the tree is empty
}

// insert returns the bucket of keys, which it adds if it is absent.
func (t *rangeTree) insert(buckets *bucketTable, keys keyrange.Range, spare bucketID) bucketID {
	if t.root == nil {
		t.root = &rangeNode{buckets: buckets}
	}
	b, sibling := t.root.insert(keys, spare)
	if sibling != nil {
		entries := []rangeEntry{t.root.summarize(), sibling.summarize()}
		t.root = &rangeNode{buckets: buckets}
		t.root.setEntries(entries)
	}
	return b
}

func (t *rangeTree) remove(b bucketID) {
	t.root.remove(b)
	for t.root.entryCount == 1 && t.root.entries[0].child != nil {
		t.root = t.root.entries[0].child
	}
	if t.root.entryCount == 0 {
		t.root = nil
	}
}

func (t *rangeTree) appendMatches(matches []bucketID, key []byte) []bucketID {
	if t.root == nil {
		return matches
	}
	return t.root.appendMatches(matches, key)
}
