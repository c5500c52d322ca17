package watch

import (
	"bytes"

	"steadykv.example/steadykv/internal/base/keyrange"
)

// Revoke cancels each watch for whose range check returns an error, with that
// error's text as the reason, and discards its queued events. That includes the
// events of a watch that has already ended. check runs unlocked. Revoke must not
// be concurrent with NextMessage.
func (s *Stream) Revoke(check func(keyrange.Range) error) {
	watchers, ranges := s.listRecipients()
	reasons := map[watcherReference]string{}
	for i, reference := range watchers {
		if err := check(ranges[i]); err != nil {
			reasons[reference] = err.Error()
			s.lockWithHub()
			if w := s.resolveReference(reference); w != nil && !s.isFinished && s.watchers.find(s.hub, w.id) == w {
				s.cancelWatcher(w, reasons[reference])
			} else if w != nil {
				s.endWatcher(w) // No progress may follow the cancellation by discardEvents.
			}
			s.unlockWithHub()
		}
	}
	if len(reasons) > 0 {
		s.discardEvents(reasons)
	}
}

// listRecipients returns the watchers that are active or have queued events, and their ranges.
func (s *Stream) listRecipients() ([]watcherReference, []keyrange.Range) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	q := &s.queue
	watchers := s.listWatchers(func(w *watcher) bool { return w.state != stateEnded })
	for i, response := range q.getResponses() {
		if w := response.watcher; response.kind == kindEvents && w.state == stateEnded && w.lastSequence == q.headSequence+uint64(i) {
			watchers = append(watchers, w)
		}
	}
	references, ranges := make([]watcherReference, len(watchers)), make([]keyrange.Range, len(watchers))
	for i, w := range watchers {
		keys := s.hub.buckets.getRange(w.bucket)
		references[i], ranges[i] = s.hub.makeReference(w), keyrange.Range{Key: bytes.Clone(keys.Key), End: bytes.Clone(keys.End)}
	}
	return references, ranges
}

// discardEvents replaces the first queued events of each watcher in reasons by its
// cancellation, and discards its later responses. A cancellation at the end of the
// queue would follow progress that claims the delivery of the discarded events.
// Progress for the whole stream is queued again, after the cancellations.
func (s *Stream) discardEvents(reasons map[watcherReference]string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	q, isCanceled := &s.queue, map[*watcher]bool{}
	for i := range q.getResponses() {
		response := &q.getResponses()[i]
		w := response.watcher
		if response.kind == kindProgress && response.watchID == noWatchID {
			s.replaceResponse(response, queuedResponse{kind: kindDiscarded})
			s.progress.restoreRequest()
		}
		if w == nil {
			continue
		}
		switch reason, isRevoked := reasons[s.hub.makeReference(w)]; {
		case isCanceled[w], isRevoked && response.kind == kindProgress:
			s.replaceResponse(response, queuedResponse{kind: kindDiscarded})
		case isRevoked && response.kind == kindEvents && !response.isPartial:
			isCanceled[w] = true
			s.replaceResponse(response, queuedResponse{kind: kindCanceled, watchID: w.id, revision: response.firstRevision - 1, reason: reason})
		}
	}
	s.publishQueue(wakeImmediate)
	s.respondToProgress()
}
