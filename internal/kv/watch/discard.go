package watch

// FinishWithoutBacklog is Finish for a client that gets the queued events sooner from another member.
// It discards them if they are larger than the responses with which that member would resume the watches.
func (s *Stream) FinishWithoutBacklog() {
	s.recordBeforeMove()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	backlog, byteCount := s.findDiscardableBacklog()
	if s.isFinished || byteCount <= s.activeCount*maxEnvelopeBytes {
		s.finishExcept(nil)
		return
	}
	hasDiscardedEvents := map[*watcher]bool{}
	for i := range backlog {
		response := &backlog[i]
		if w := response.watcher; response.kind == kindEvents && !hasDiscardedEvents[w] {
			// Only this response keeps clientv3 from resuming at the "created" revision.
			if w.hasEarlierEvent && response.previousRevision == 0 {
				continue
			}
			hasDiscardedEvents[w] = true
			s.recordIdleInterval(w, response.previousRevision, response.firstRevision-1)
		}
		s.replaceResponse(response, queuedResponse{kind: kindDiscarded})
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
