package watch

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strings"
)

const (
	maxNodeEntries = 32
	// maxNodePrefixBytes bounds the common prefix that abbreviations omit.
	maxNodePrefixBytes = 112
)

// rangeEntry is one range in a leaf, or one subtree in an inner node.
type rangeEntry struct {
	// first is the smallest range by key and end, and farthest has the largest end.
	first, farthest *bucket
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
	entryCount, prefixLength int
	// prefix starts the key of every entry.
	prefix        [maxNodePrefixBytes]byte
	abbreviations [maxNodeEntries]abbreviations
	entries       [maxNodeEntries]rangeEntry
}

// abbreviateKey returns the 8 bytes of key after the node's prefix. It is
// monotonic for all keys, with or without that prefix.
func abbreviateKey[Key string | []byte](n *rangeNode, key Key) uint64 {
	prefix, head := n.prefix[:n.prefixLength], key[:min(len(key), n.prefixLength)]
	if string(head) != string(prefix) {
		if string(head) < string(prefix) {
			return 0
		}
		return math.MaxUint64
	}
	var suffix [8]byte
	copy(suffix[:], key[len(prefix):])
	return binary.BigEndian.Uint64(suffix[:])
}

func isBelowEnd(key []byte, end string) bool { return end == unboundedEnd || string(key) < end }

func (b *bucket) endsAfter(other *bucket) bool {
	return other.end != unboundedEnd && (b.end == unboundedEnd || b.end > other.end)
}

// appendMatches appends the buckets that contain key.
func (n *rangeNode) appendMatches(matches []*bucket, key []byte) []*bucket {
	abbreviation := abbreviateKey(n, key)
	for i, bounds := range n.abbreviations[:n.entryCount] {
		entry := &n.entries[i]
		switch {
		case abbreviation < bounds.key || abbreviation == bounds.key && string(key) < entry.first.key:
			return matches
		case abbreviation > bounds.end || abbreviation == bounds.end && !isBelowEnd(key, entry.farthest.end):
		case entry.child != nil:
			matches = entry.child.appendMatches(matches, key)
		default:
			matches = append(matches, entry.first)
		}
	}
	return matches
}

// search returns the index of the last entry at or below key and end, or -1.
func (n *rangeNode) search(key, end string) int {
	abbreviation := abbreviateKey(n, key)
	low, high := 0, n.entryCount
	for low < high {
		middle := (low + high) / 2
		order := cmp.Compare(n.abbreviations[middle].key, abbreviation)
		if first := n.entries[middle].first; order == 0 {
			order = cmp.Or(strings.Compare(first.key, key), strings.Compare(first.end, end))
		}
		if order <= 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low - 1
}

// summarize returns the entry of n in its parent.
func (n *rangeNode) summarize() rangeEntry {
	farthestIndex := 0
	for i := 1; i < n.entryCount; i++ {
		end, farthestEnd := n.abbreviations[i].end, n.abbreviations[farthestIndex].end
		if end > farthestEnd || end == farthestEnd && n.entries[i].farthest.endsAfter(n.entries[farthestIndex].farthest) {
			farthestIndex = i
		}
	}
	return rangeEntry{first: n.entries[0].first, farthest: n.entries[farthestIndex].farthest, child: n}
}

// setEntries replaces all entries, and selects the longest prefix for them.
func (n *rangeNode) setEntries(entries []rangeEntry) {
	n.entryCount = copy(n.entries[:], entries)
	clear(n.entries[n.entryCount:])
	lastKey := n.entries[n.entryCount-1].first.key
	maxLength := min(copy(n.prefix[:], n.entries[0].first.key), len(lastKey))
	for n.prefixLength = 0; n.prefixLength < maxLength && n.prefix[n.prefixLength] == lastKey[n.prefixLength]; {
		n.prefixLength++
	}
	for i, entry := range n.entries[:n.entryCount] {
		n.abbreviations[i] = n.abbreviateEntry(entry)
	}
}

func (n *rangeNode) abbreviateEntry(entry rangeEntry) abbreviations {
	if entry.farthest.end == unboundedEnd {
		return abbreviations{abbreviateKey(n, entry.first.key), math.MaxUint64}
	}
	return abbreviations{abbreviateKey(n, entry.first.key), abbreviateKey(n, entry.farthest.end)}
}

func (n *rangeNode) setEntry(index int, entry rangeEntry) {
	if n.entries[index] == entry {
		return
	}
	n.entries[index], n.abbreviations[index] = entry, n.abbreviateEntry(entry)
	if n.entryCount == 1 || !strings.HasPrefix(entry.first.key, string(n.prefix[:n.prefixLength])) {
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

// insert returns the bucket of key and end, and the new right sibling if n was split.
func (n *rangeNode) insert(key, end string) (b *bucket, sibling *rangeNode) {
	index := n.search(key, end)
	if n.entries[0].child != nil {
		index = max(index, 0)
		child := n.entries[index].child
		b, sibling = child.insert(key, end)
		if n.setEntry(index, child.summarize()); sibling != nil {
			n.insertEntry(index+1, sibling.summarize())
		}
	} else if index >= 0 && n.entries[index].first.key == key && n.entries[index].first.end == end {
		b = n.entries[index].first
	} else {
		b = &bucket{key: key, end: end}
		n.insertEntry(index+1, rangeEntry{first: b, farthest: b})
	}
	if n.entryCount < maxNodeEntries {
		return b, nil
	}
	sibling = &rangeNode{}
	sibling.setEntries(n.entries[maxNodeEntries/2:])
	n.setEntries(n.entries[:maxNodeEntries/2])
	return b, sibling
}

// remove deletes b, which must be present, and merges small nodes.
func (n *rangeNode) remove(b *bucket) {
	index := n.search(b.key, b.end)
	if child := n.entries[index].child; child != nil {
		if child.remove(b); child.entryCount > 0 {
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

// insert returns the bucket of key and end, which it adds if it is absent.
func (t *rangeTree) insert(key, end string) *bucket {
	if t.root == nil {
		t.root = &rangeNode{}
	}
	b, sibling := t.root.insert(key, end)
	if sibling != nil {
		entries := []rangeEntry{t.root.summarize(), sibling.summarize()}
		t.root = &rangeNode{}
		t.root.setEntries(entries)
	}
	return b
}

func (t *rangeTree) remove(b *bucket) {
	t.root.remove(b)
	for t.root.entryCount == 1 && t.root.entries[0].child != nil {
		t.root = t.root.entries[0].child
	}
	if t.root.entryCount == 0 {
		t.root = nil
	}
}

func (t *rangeTree) appendMatches(matches []*bucket, key []byte) []*bucket {
	if t.root == nil {
		return matches
	}
	return t.root.appendMatches(matches, key)
}
