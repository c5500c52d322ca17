package watch

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"sync"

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
	// maxSortedChanges bounds recentKeys, which then starts again from the log.
	maxSortedChanges = 4 * logGenerationLength
	// Each sorted run is more than runLengthFactor times as long as the next.
	runLengthFactor = 8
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

// recentKeys has the changes of a changeLog up to logOffset, in sorted runs. Its mutex precedes Hub.mutex.
type recentKeys struct {
	mutex       sync.Mutex
	runs        [][]recentChange
	changeCount int
	logOffset   int64
}

// addEntries adds a result of changeLog.copyFrom.
func (r *recentKeys) addEntries(entries string) {
	var run []recentChange
	for len(entries) > 0 {
		end := logHeaderBytes + int(entries[logHeaderBytes-1])
		run = append(run, recentChange{entries[logHeaderBytes:end], int64(binary.LittleEndian.Uint64([]byte(entries[:8])))})
		entries = entries[end:]
	}
	if len(run) == 0 {
		return
	}
	r.changeCount += len(run)
	slices.SortFunc(run, compareChanges)
	for len(r.runs) > 0 && len(r.runs[len(r.runs)-1]) <= runLengthFactor*len(run) {
		run = mergeRuns(r.runs[len(r.runs)-1], run)
		r.runs = slices.Delete(r.runs, len(r.runs)-1, len(r.runs))
	}
	r.runs = append(r.runs, slices.CompactFunc(run, func(a, b recentChange) bool { return a.key == b.key }))
}

func mergeRuns(a, b []recentChange) []recentChange {
	merged := make([]recentChange, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if compareChanges(a[0], b[0]) > 0 {
			a, b = b, a
		}
		merged, a = append(merged, a[0]), a[1:]
	}
	return append(append(merged, a...), b...)
}

// hasChange reports whether keys probably has a change at or after revision.
func (r *recentKeys) hasChange(keys keyrange.Range, revision int64) bool {
	for _, run := range r.runs {
		low, high := 0, len(run)
		for low < high {
			if middle := (low + high) / 2; run[middle].key < string(keys.Key) {
				low = middle + 1
			} else {
				high = middle
			}
		}
		for i := low; i < len(run) && keys.Contains([]byte(run[i].key)); i++ {
			if run[i].revision >= revision || i-low == maxExaminedKeys {
				return true
			}
		}
	}
	return false
}

// reset requires mutex.
func (r *recentKeys) reset() { r.runs, r.changeCount, r.logOffset = nil, 0, 0 }

// markRecentlyChanged sets isChanged in watchers, which must be in the live index already.
func (h *Hub) markRecentlyChanged(watchers []probedWatcher) {
	recent := &h.probes.recentKeys
	recent.mutex.Lock()
	defer recent.mutex.Unlock()
	if recent.changeCount > maxSortedChanges {
		recent.reset()
	}
	h.mutex.Lock()
	entries := h.probes.changeLog.copyFrom(recent.logOffset)
	recent.logOffset = h.probes.changeLog.endOffset
	h.mutex.Unlock()
	recent.addEntries(entries)
	for i := range watchers {
		watchers[i].isChanged = recent.hasChange(watchers[i].keys, watchers[i].nextRevision)
	}
}

// releaseRecentKeys frees the sorted keys unless watchers wait for a probe.
func (h *Hub) releaseRecentKeys() {
	recent := &h.probes.recentKeys
	recent.mutex.Lock()
	defer recent.mutex.Unlock()
	if h.probes.backlogCount.Load() == 0 {
		recent.reset()
	}
}
