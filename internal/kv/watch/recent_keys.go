package watch

import (
	"bytes"
	"encoding/binary"
	"slices"

	"steadykv.example/steadykv/internal/base/keyrange"
)

// The dispatcher logs the keys of the latest changes. While many watchers wait for a probe, those keys are sorted,
// and show which watchers have missed a change since their member died. That is only a hint: a probe finds
// each change that it omits, and replay finds none for a watcher that it marks wrongly.

const (
	// The log has from one to two times logGenerationLength changes, which is 0.4 to 0.9 s at 75,000 writes/s.
	logGenerationLength = 1 << 15
	maxLoggedKeyBytes   = 200
	// logHeaderBytes precede each key: an upper bound of its revision (8), and its length (1).
	logHeaderBytes = 9
	// maxSortedBytes exceeds the largest log. Beyond it, recentKeys starts again from the log.
	maxSortedBytes = 1 << 24
	offsetMask     = maxSortedBytes - 1
	// Each sorted run is more than runLengthFactor times as long as the next.
	runLengthFactor = 3
	// Each batch sorts the entries after the last run again, until they have minRunBytes.
	minRunBytes = 8 << 10
	// maxExaminedChanges is the number of recent changes from which a range counts as changed, whatever their revisions.
	maxExaminedChanges = 32
)

// changeLog has the keys of the latest dispatched changes.
type changeLog struct {
	older, newer []byte
	newerLength  int
	// endOffset is the number of bytes that were ever appended.
	endOffset int64
	// stepRevision is at least the revision of each change of the current step.
	stepRevision int64
}

func (l *changeLog) appendKey(key []byte) {
	if l.newerLength == logGenerationLength {
		l.older, l.newer, l.newerLength = l.newer, l.older[:0], 0
	}
	key = key[:min(len(key), maxLoggedKeyBytes)]
	l.newer = append(append(binary.LittleEndian.AppendUint64(l.newer, uint64(l.stepRevision)), byte(len(key))), key...)
	l.newerLength++
	l.endOffset += int64(logHeaderBytes + len(key))
}

// copyFrom returns what remains of the entries after offset, which is 0 or an earlier endOffset.
func (l *changeLog) copyFrom(offset int64) []byte {
	byteCount := int(min(l.endOffset-offset, int64(len(l.older)+len(l.newer))))
	olderBytes := max(byteCount-len(l.newer), 0)
	return slices.Concat(l.older[len(l.older)-olderBytes:], l.newer[len(l.newer)-(byteCount-olderBytes):])
}

// selectAndLogKey is the dispatcher's mvcc.ChangeQuery.Select.
func (h *Hub) selectAndLogKey(key []byte) (isSelected, needsPrevious bool) {
	h.probes.changeLog.appendKey(key)
	h.revisionSize.changeCount++
	return h.storage.selector.selectKey(key)
}

// sortedRun is a part of a changeLog in key order. It is immutable.
type sortedRun struct {
	entries []byte
	// prefix starts every key.
	prefix []byte
	// Each of items has the offset of an entry within offsetMask, and the abbreviation of its key in the higher bits.
	// So most comparisons read no entry, which matters because the first resumed watchers wait for the sort.
	items []uint64
}

// sortEntries takes over a result of changeLog.copyFrom.
func sortEntries(entries []byte) *sortedRun {
	r := &sortedRun{entries: entries, items: make([]uint64, 0, len(entries)/(4*logHeaderBytes))}
	for offset := 0; offset < len(entries); offset += logHeaderBytes + len(r.getKey(uint64(offset))) {
		r.items = append(r.items, uint64(offset))
	}
	if len(r.items) > 0 {
		r.prefix = r.sortItems(r.items)
	}
	return r
}

func (r *sortedRun) getKey(item uint64) []byte {
	entry := r.entries[item&offsetMask:]
	return entry[logHeaderBytes:][:entry[logHeaderBytes-1]]
}

// sortItems abbreviates items after their common prefix, which it returns. It may leave keys
// unordered whose bytes after that prefix begin with zeros, which only loses a hint.
func (r *sortedRun) sortItems(items []uint64) (prefix []byte) {
	prefix = r.getKey(items[0])
	for _, item := range items {
		for !bytes.HasPrefix(r.getKey(item), prefix) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	for i, item := range items {
		items[i] = abbreviateKey(prefix, r.getKey(item))&^offsetMask | item&offsetMask
	}
	slices.Sort(items)
	for rest := items; len(rest) > 0; {
		abbreviation, count := rest[0]&^offsetMask, 1
		for count < len(rest) && rest[count]&^offsetMask == abbreviation {
			count++
		}
		if count > 1 && count < len(items) {
			r.sortItems(rest[:count])
			for i := range count {
				rest[i] = abbreviation | rest[i]&offsetMask
			}
		}
		rest = rest[count:]
	}
	return prefix
}

// hasChange reports whether keys probably has a change at or after revision.
func (r *sortedRun) hasChange(keys keyrange.Range, revision int64) bool {
	first := abbreviateKey(r.prefix, keys.Key) &^ offsetMask
	low, high := 0, len(r.items)
	for low < high {
		middle := (low + high) / 2
		if item := r.items[middle]; item < first || item&^offsetMask == first && bytes.Compare(r.getKey(item), keys.Key) < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	for i, item := range r.items[low:] {
		if !keys.Contains(r.getKey(item)) {
			break
		}
		if i == maxExaminedChanges || int64(binary.LittleEndian.Uint64(r.entries[item&offsetMask:])) >= revision {
			return true
		}
	}
	return false
}

func (r *sortedRun) markChanged(watchers []probedWatcher) {
	for i := range watchers {
		watchers[i].isChanged = watchers[i].isChanged || r.hasChange(watchers[i].keys, watchers[i].nextRevision)
	}
}

// recentKeys has the changes of a changeLog up to logOffset. It is immutable.
type recentKeys struct {
	runs      []*sortedRun
	logOffset int64
	// firstOffset is that of the first entry of runs.
	firstOffset int64
}

// addRun returns r with run, which ends at logOffset. It drops runs that the log has left behind.
func (r *recentKeys) addRun(run *sortedRun, logOffset int64) *recentKeys {
	if firstOffset := logOffset - int64(len(run.entries)); firstOffset > r.logOffset {
		return &recentKeys{[]*sortedRun{run}, logOffset, firstOffset}
	}
	if logOffset-r.firstOffset > maxSortedBytes {
		return new(recentKeys)
	}
	runs, entries := r.runs, run.entries
	for ; len(runs) > 0 && len(runs[len(runs)-1].entries) <= runLengthFactor*len(entries); runs = runs[:len(runs)-1] {
		entries = slices.Concat(runs[len(runs)-1].entries, entries)
	}
	if len(runs) < len(r.runs) {
		run = sortEntries(entries)
	}
	return &recentKeys{append(slices.Clip(runs), run), logOffset, r.firstOffset}
}

// releaseRecentKeys frees the sorted keys unless watchers wait for a probe.
func (h *Hub) releaseRecentKeys() {
	if h.probes.backlogCount.Load() == 0 {
		h.probes.recentKeys.Store(new(recentKeys))
	}
}
