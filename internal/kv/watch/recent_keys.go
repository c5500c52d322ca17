package watch

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"steadykv.example/steadykv/internal/base/keyrange"
)

// The dispatcher logs the keys of the latest changes. While many watchers wait for a probe, those keys are sorted,
// and show which watchers have missed a change since their member died. That is only a hint: a probe finds
// each change that it omits, and replay finds none for a watcher that it marks wrongly.

const (
	// The log has from one to two times logGenerationLength changes, which is 0.4 to 0.9 s at 75,000 writes/s.
	logGenerationLength = 1 << 15
	maxLoggedKeyBytes   = 255
	// logHeaderBytes precede each key: an upper bound of its revision (8), and its length (1).
	logHeaderBytes = 9
	// maxSortedBytes is twice the largest log. Beyond it, recentKeys starts again from the log.
	maxSortedBytes = 4 * logGenerationLength * (logHeaderBytes + maxLoggedKeyBytes)
	// Each sorted run is more than runLengthFactor times as long as the next.
	runLengthFactor = 8
	// Each batch sorts the entries after the last run again, until they have minRunBytes.
	minRunBytes = 8 << 10
	// maxExaminedKeys is the number of recent keys from which a range counts as changed. A probe would give up on it too.
	maxExaminedKeys = 32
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
func (l *changeLog) copyFrom(offset int64) string {
	byteCount := int(min(l.endOffset-offset, int64(len(l.older)+len(l.newer))))
	olderBytes := max(byteCount-len(l.newer), 0)
	return string(l.older[len(l.older)-olderBytes:]) + string(l.newer[len(l.newer)-(byteCount-olderBytes):])
}

// selectAndLogKey is the dispatcher's mvcc.ChangeQuery.Select.
func (h *Hub) selectAndLogKey(key []byte) (isSelected, needsPrevious bool) {
	h.probes.changeLog.appendKey(key)
	h.revisionSize.changeCount++
	return h.storage.selector.selectKey(key)
}

type recentChange struct {
	key      string
	revision int64
}

// compareChanges puts the latest change of a key first.
func compareChanges(a, b recentChange) int {
	if order := strings.Compare(a.key, b.key); order != 0 {
		return order
	}
	return cmp.Compare(b.revision, a.revision)
}

// sortedRun has the latest change of each of its keys, in key order. It is immutable.
type sortedRun []recentChange

func compactChanges(changes []recentChange) sortedRun {
	return slices.CompactFunc(changes, func(a, b recentChange) bool { return a.key == b.key })
}

// sortEntries takes a result of changeLog.copyFrom.
func sortEntries(entries string) sortedRun {
	var changes []recentChange
	for len(entries) > 0 {
		end := logHeaderBytes + int(entries[logHeaderBytes-1])
		if changes == nil {
			changes = make([]recentChange, 0, min(len(entries)/end, 2*logGenerationLength))
		}
		changes = append(changes, recentChange{entries[logHeaderBytes:end], int64(binary.LittleEndian.Uint64([]byte(entries[:8])))})
		entries = entries[end:]
	}
	slices.SortFunc(changes, compareChanges)
	return compactChanges(changes)
}

func mergeRuns(a, b sortedRun) sortedRun {
	merged := make([]recentChange, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if compareChanges(a[0], b[0]) > 0 {
			a, b = b, a
		}
		merged, a = append(merged, a[0]), a[1:]
	}
	return compactChanges(append(append(merged, a...), b...))
}

// hasChange reports whether keys probably has a change at or after revision.
func (r sortedRun) hasChange(keys keyrange.Range, revision int64) bool {
	low, high := 0, len(r)
	for low < high {
		if middle := (low + high) / 2; r[middle].key < string(keys.Key) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	for i := low; i < len(r) && keys.Contains([]byte(r[i].key)); i++ {
		if r[i].revision >= revision || i-low == maxExaminedKeys {
			return true
		}
	}
	return false
}

func (r sortedRun) markChanged(watchers []probedWatcher) {
	for i := range watchers {
		watchers[i].isChanged = watchers[i].isChanged || r.hasChange(watchers[i].keys, watchers[i].nextRevision)
	}
}

// recentKeys has the changes of a changeLog up to logOffset. It is immutable.
type recentKeys struct {
	runs      []sortedRun
	logOffset int64
	// byteCount is the size of the log entries that runs retains.
	byteCount int
}

// addRun returns r with run, which is sorted from byteCount bytes of the log up to logOffset.
func (r *recentKeys) addRun(run sortedRun, byteCount int, logOffset int64) *recentKeys {
	if r.byteCount+byteCount > maxSortedBytes {
		return new(recentKeys)
	}
	runs := r.runs
	for ; len(runs) > 0 && len(runs[len(runs)-1]) <= runLengthFactor*len(run); runs = runs[:len(runs)-1] {
		run = mergeRuns(runs[len(runs)-1], run)
	}
	return &recentKeys{runs: append(slices.Clip(runs), run), logOffset: logOffset, byteCount: r.byteCount + byteCount}
}

// releaseRecentKeys frees the sorted keys unless watchers wait for a probe.
func (h *Hub) releaseRecentKeys() {
	if h.probes.backlogCount.Load() == 0 {
		h.probes.recentKeys.Store(new(recentKeys))
	}
}
