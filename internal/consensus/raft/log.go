package raft

import (
	"sort"

	"steadykv.example/steadykv/internal/base/pool"
)

// entryOverheadBytes is the memory that an entry takes besides its data.
const entryOverheadBytes = 96

// memoryLog holds the entries after baseIndex.
type memoryLog struct {
	baseIndex uint64
	baseTerm  uint64
	entries   pool.Queue[*Entry]
	// endOffsets[i] is the total size of all entries ever appended, up to and
	// including entries[i]. baseOffset is that total at baseIndex.
	endOffsets pool.Queue[int]
	baseOffset int
	// trimmed has the entries that trimPrefix dropped, until they are applied.
	trimmed pool.Queue[*Entry]
	// trimmedRecoveries describes the entries up to baseIndex that are known to have skipped terms.
	trimmedRecoveries []RecoveryEntry
}

// restore loads the recovered entries, unless they end before applied or conflict with it.
func (l *memoryLog) restore(applied Position, entries []*Entry) {
	l.reset(applied.Index, applied.Term)
	if len(entries) == 0 {
		return
	}
	if first := entries[0]; first.Index == 1 {
		l.reset(0, 0)
	} else if first.Index != applied.Index+1 {
		// The term before the first entry is unknown, so that entry becomes the base.
		l.reset(first.Index, first.Term)
		entries = entries[1:]
	}
	for _, entry := range entries {
		l.append(entry)
	}
	if !l.contains(applied.Index, applied.Term) {
		l.reset(applied.Index, applied.Term)
	}
}

func (l *memoryLog) reset(index, term uint64) {
	*l = memoryLog{baseIndex: index, baseTerm: term}
}

func (l *memoryLog) getLastIndex() uint64 { return l.baseIndex + uint64(l.entries.Len()) }

func (l *memoryLog) getLastTerm() uint64 { return l.getTerm(l.getLastIndex()) }

// getTerm requires baseIndex <= index <= getLastIndex().
func (l *memoryLog) getTerm(index uint64) uint64 {
	if index == l.baseIndex {
		return l.baseTerm
	}
	return l.entries.Items()[index-l.baseIndex-1].Term
}

// getOffset requires baseIndex <= index <= getLastIndex().
func (l *memoryLog) getOffset(index uint64) int {
	if index == l.baseIndex {
		return l.baseOffset
	}
	return l.endOffsets.Items()[index-l.baseIndex-1]
}

func (l *memoryLog) getBytesAfter(index uint64) int {
	return l.getOffset(l.getLastIndex()) - l.getOffset(index)
}

func (l *memoryLog) contains(index, term uint64) bool {
	return index >= l.baseIndex && index <= l.getLastIndex() && l.getTerm(index) == term
}

// getEntries returns the entries in (afterIndex, lastIndex]. The result aliases the log.
func (l *memoryLog) getEntries(afterIndex, lastIndex uint64) []*Entry {
	if afterIndex >= lastIndex {
		return nil
	}
	end := lastIndex - l.baseIndex
	return l.entries.Items()[afterIndex-l.baseIndex : end : end]
}

// getBatch returns the longest prefix of getEntries that fits maxBytes, but at least one entry.
func (l *memoryLog) getBatch(afterIndex, lastIndex uint64, maxBytes int) []*Entry {
	entries := l.getEntries(afterIndex, lastIndex)
	limit := l.getOffset(afterIndex) + maxBytes
	count := sort.SearchInts(l.endOffsets.Items()[afterIndex-l.baseIndex:lastIndex-l.baseIndex], limit+1)
	return entries[:max(count, 1)]
}

// findLastPossibleMatch returns the highest index up to maxIndex whose term is
// at most maxTerm, or baseIndex if there is none. Another log that has maxTerm
// at maxIndex cannot match this one beyond the result.
func (l *memoryLog) findLastPossibleMatch(maxIndex, maxTerm uint64) uint64 {
	entries := l.getEntries(l.baseIndex, min(maxIndex, l.getLastIndex()))
	return l.baseIndex + uint64(sort.Search(len(entries), func(i int) bool { return entries[i].Term > maxTerm }))
}

func (l *memoryLog) append(entry *Entry) {
	l.endOffsets.Push(l.getOffset(l.getLastIndex()) + len(entry.Data) + entryOverheadBytes)
	l.entries.Push(entry)
}

func (l *memoryLog) truncateAfter(index uint64) {
	count := int(index - l.baseIndex)
	l.entries.Truncate(count)
	l.endOffsets.Truncate(count)
}

// trimPrefix drops entries up to maxIndex while the log is larger than maxBytes.
func (l *memoryLog) trimPrefix(maxIndex uint64, maxBytes int) {
	for l.baseIndex < maxIndex && l.getBytesAfter(l.baseIndex) > maxBytes {
		first := l.entries.Items()[0]
		if MaySpanRecovery(l.baseTerm, first.Term) && len(l.trimmedRecoveries) < maxEarlierRecoveries {
			l.trimmedRecoveries = append(l.trimmedRecoveries, RecoveryEntry{first.Index, first.Term, l.baseTerm})
		}
		l.baseIndex, l.baseTerm, l.baseOffset = l.baseIndex+1, first.Term, l.endOffsets.Items()[0]
		l.trimmed.Push(first)
		l.entries.DropFirst(1)
		l.endOffsets.DropFirst(1)
	}
}
