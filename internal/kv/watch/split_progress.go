package watch

// MarkClientV3 makes the stream replace progress for the whole stream by one response for each watch,
// from its first cancellation, requested or not. clientv3 treats both forms alike, but passes
// the former to the closed channel of a watch that it has not removed yet, and panics.
func (s *Stream) MarkClientV3() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.progress.isClientV3 = true
}

// takeSplitProgress returns one watch's part of the first queued response, which is progress for the whole
// stream at revision. It removes that response with the last part. The caller holds mutex.
func (s *Stream) takeSplitProgress(revision int64) queuedResponse {
	p, response := &s.progress, queuedResponse{kind: kindDiscarded}
	if p.recipientIDs == nil {
		p.recipientIDs = s.listProgressRecipients()
	}
	if len(p.recipientIDs) > 0 {
		response = queuedResponse{kind: kindProgress, watchID: p.recipientIDs[0], revision: revision}
		p.recipientIDs = p.recipientIDs[1:]
	}
	if len(p.recipientIDs) == 0 {
		p.recipientIDs = nil
		s.popResponse()
		s.publishQueue(wakeImmediate)
		p.hasQueuedSplitResponse = false
		s.respondToProgress()
	}
	return response
}

// listProgressRecipients returns the IDs of the active watches whose "created" responses are sent.
func (s *Stream) listProgressRecipients() (ids []int64) {
	isCreationQueued := map[int64]bool{}
	for _, response := range s.queue.getResponses() {
		if response.kind == kindCreated {
			isCreationQueued[response.watchID] = true
		}
	}
	for _, w := range s.listWatchers(func(w *watcher) bool { return w.state != stateEnded && !isCreationQueued[w.id] }) {
		ids = append(ids, w.id)
	}
	return ids
}
