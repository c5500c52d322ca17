package watch

// FinishWithoutBacklog is Finish for a client that gets the queued events sooner from another member. It
// discards them if they are larger than one progress response for each watch, which the client gets instead.
func (s *Stream) FinishWithoutBacklog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	backlog, byteCount := s.findDiscardableBacklog()
	if s.isFinished || byteCount <= s.activeCount*maxEnvelopeBytes {
		s.finishExcept(nil)
		return
	}
	hasDiscardedEvents := map[*watcher]bool{}
	for i := range backlog {
		response, replacement := &backlog[i], queuedResponse{kind: kindDiscarded}
		if w := response.watcher; response.kind == kindEvents && !hasDiscardedEvents[w] {
			// firstRevision-1 may be the "created" revision, whose change clientv3 up to 3.5.7 would get after progress there.
			if w.startRevision == 0 && response.previousRevision == 0 && response.firstRevision <= w.nextRevision {
				continue
			}
			hasDiscardedEvents[w] = true
			// Otherwise the client resumes at firstRevision anyway, and clientv3 up to 3.5.7 would resume before it.
			if response.firstRevision > max(w.startRevision, response.previousRevision+1) {
				replacement = queuedResponse{kind: kindProgress, watchID: w.id, revision: response.firstRevision - 1}
			}
		}
		s.replaceResponse(response, replacement)
	}
	s.publishQueue(wakeNone)
	s.finishExcept(hasDiscardedEvents)
}

// findDiscardableBacklog returns the longest suffix of the queue that has only progress and uncompacted events,
// none of them partly sent, and the estimated size of those events. The caller holds mutex.
func (s *Stream) findDiscardableBacklog() (backlog []queuedResponse, byteCount int) {
	responses, compactRevision := s.queue.getResponses(), s.hub.config.Source.CompactRevision()
	for index := len(responses) - 1; index >= 0; index-- {
		switch response := &responses[index]; {
		// Split progress and the remainder of an unloaded response are partly sent without isPartial.
		case response.isPartial || index == 0 && response.list == nil:
			return responses[index+1:], byteCount
		case response.kind == kindEvents && response.firstRevision > compactRevision:
			byteCount += response.bytes
		case response.kind != kindProgress && response.kind != kindDiscarded:
			return responses[index+1:], byteCount
		}
	}
	return responses, byteCount
}
