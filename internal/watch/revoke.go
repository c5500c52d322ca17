package watch

import "steadykv/internal/keyrange"

// Revoke cancels each watch for whose range check returns an error, with that
// error's text as the reason, and discards its queued events. That includes the
// events of a watch that has already ended. check runs unlocked. Revoke must not
// be concurrent with Next.
func (s *Stream) Revoke(check func(keyrange.Range) error) {
	watchers, ranges := s.listRecipients()
	reasons := map[*watcher]string{}
	for i, w := range watchers {
		if err := check(ranges[i]); err != nil {
			reasons[w] = err.Error()
			s.lockWithHub()
			if s.watchers[w.id] == w && !s.isFinished {
				s.cancelWatcher(w, reasons[w])
			}
			s.unlockWithHub()
		}
	}
	if len(reasons) > 0 {
		s.discardEvents(reasons)
	}
}

// listRecipients returns the watchers that are active or have queued events, and their ranges.
func (s *Stream) listRecipients() ([]*watcher, []keyrange.Range) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	q := &s.queue
	watchers := s.listWatchers(func(w *watcher) bool { return w.state != stateEnded })
	for i, response := range q.responses[q.head:] {
		if w := response.watcher; response.kind == kindEvents && w.state == stateEnded && w.lastSequence == q.headSequence+uint64(i) {
			watchers = append(watchers, w)
		}
	}
	ranges := make([]keyrange.Range, len(watchers))
	for i, w := range watchers {
		ranges[i] = w.bucket.getRange()
	}
	return watchers, ranges
}

// discardEvents replaces the first queued events of each watcher in reasons by its
// cancellation, and discards its later responses. A cancellation at the end of the
// queue would follow progress that claims the delivery of the discarded events.
func (s *Stream) discardEvents(reasons map[*watcher]string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	q, isCanceled := &s.queue, map[*watcher]bool{}
	for i := q.head; i < len(q.responses); i++ {
		response := &q.responses[i]
		w := response.watcher
		switch reason, isRevoked := reasons[w]; {
		case isCanceled[w]:
			q.replace(response, queuedResponse{kind: kindDiscarded})
		case isRevoked && response.kind == kindEvents && !response.isPartial:
			isCanceled[w] = true
			q.replace(response, queuedResponse{kind: kindCanceled, watchID: w.id, revision: response.first.Kv.ModRevision - 1, reason: reason})
		}
	}
	s.publishQueue()
}
