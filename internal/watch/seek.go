package watch

import (
	"math"

	"steadykv/internal/keyrange"
	"steadykv/internal/mvcc"
)

// A seek reads the history of one lagging watcher through the store's key index.
// Its cost depends on the watcher's keys and events, whereas that of a scan grows
// with the lag, and thus with the time that a stream waits for the scans of others.

const (
	// maxStepSeeks bounds the seeks of one step. Each step waits for Hub.mutex, which
	// takes longer than many seeks on a busy member.
	maxStepSeeks = 512
	// maxSeekOverhead bounds the keys that the seeks of a stream visit, as a multiple
	// of the revisions that one scan for all its watchers would read.
	maxSeekOverhead = 16
	// maxPagesAfterSeek bounds the pages of the scan that completes the seeks of a step.
	maxPagesAfterSeek = 8
)

// restartSeeks takes the watchers out of a scan that has fallen behind, unless one
// of them needs it. The caller holds mutex.
func (s *Stream) restartSeeks(r *replay) {
	if r.needsScan || s.hub.revision.Load()-r.cursor < int64(s.hub.config.MaxStepChanges) {
		return
	}
	for _, w := range r.watchers {
		r.index.remove(w)
		w.nextRevision = max(w.nextRevision, r.cursor)
	}
	r.seeking, r.watchers, r.cursor = append(r.watchers, r.seeking...), nil, math.MaxInt64
}

// seekWatchers brings some of the seeking watchers close to the dispatcher, and
// passes them to the scan. The caller holds mutex, which is released for each read.
func (s *Stream) seekWatchers(r *replay) {
	h := s.hub
	// The scan reads from scanRevision on in any case, so later watchers need no seek.
	scanRevision := r.cursor
	for seekCount, eventCount := 0, 0; len(r.seeking) > 0 && !s.isFinished; {
		w := r.seeking[0]
		from, to := w.nextRevision, h.revision.Load()
		needsSeek := w.state == stateLagging && to-from >= int64(h.config.MaxStepChanges) &&
			from < scanRevision && from >= h.config.Source.CompactRevision()
		if needsSeek && seekCount > 0 && (seekCount == maxStepSeeks || eventCount >= h.config.MaxStepChanges || !s.hasReplayRoom()) {
			return
		}
		r.seeking[0], r.seeking = nil, r.seeking[1:]
		if needsSeek {
			seekCount, eventCount = seekCount+1, eventCount+s.seekWatcher(w, to)
			if w.nextRevision == from {
				scanRevision, r.needsScan = from, true
			} else if w.nextRevision <= to {
				r.seeking = append(r.seeking, w)
				return
			}
		}
		r.incoming = append(r.incoming, w)
	}
}

// seekWatcher queues one page of the events of w up to the revision to, advances
// w.nextRevision, and returns the length of the page. It leaves w unchanged if it has
// too many keys or the read fails: the scan handles compacted and missing history,
// and reports errors. The caller holds mutex, which is released for the read.
func (s *Stream) seekWatcher(w *watcher, to int64) (eventCount int) {
	config, lag := &s.hub.config, to-w.nextRevision
	query := mvcc.ChangeQuery{
		FromRevision: w.nextRevision, ToRevision: to, MaxChanges: config.MaxStepChanges, MaxBytes: config.MaxStepBytes,
		Select:       func([]byte) (isSelected, needsPrevious bool) { return true, w.needsPrevious },
		Ranges:       []keyrange.Range{w.bucket.getRange()},
		MaxRangeKeys: max(min(lag, maxSeekOverhead*lag/int64(s.laggingCount)), 1),
	}
	s.mutex.Unlock()
	events, nextRevision, err := config.Source.ReadChanges(query)
	s.mutex.Lock()
	if err != nil || w.state != stateLagging || s.isFinished {
		return 0
	}
	batch := eventBatch{events: events}
	for i, event := range events {
		if w.accepts(event) {
			s.enqueueEvent(w, batch.get(i, w.includesPrevious(event)))
		}
	}
	w.nextRevision = nextRevision
	s.publishQueue()
	return len(events)
}
