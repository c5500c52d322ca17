package watch

import "steadykv.example/steadykv/internal/base/keyrange"

// A held watcher is created, but lags until Release, so it gets no event and its stream no progress.
// That lets the owner of a stream answer a request before it has confirmed the permission for it.

// HeldWatchers is a result of TakeHeld.
type HeldWatchers []watcherReference

// SetHolding selects whether the watches that are created afterwards are held.
func (s *Stream) SetHolding(isHolding bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isHolding = isHolding
}

// CountHeld returns the length of the next TakeHeld.
func (s *Stream) CountHeld() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.held)
}

// TakeHeld returns the watchers that were created as held since its last call. Some may have ended.
func (s *Stream) TakeHeld() (held HeldWatchers) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	held, s.held = s.held, nil
	return held
}

// CancelDenied cancels each of held for whose range check returns an error, with that error's text as the reason.
// check runs under the stream's lock. Unlike Revoke, it may be concurrent with NextMessage.
func (s *Stream) CancelDenied(held HeldWatchers, check func(keyrange.Range) error) {
	for _, reference := range held {
		s.mutex.Lock()
		if w := s.resolveLagging(reference); w != nil {
			if err := check(s.hub.buckets.getRange(w.bucket)); err != nil {
				s.cancelWatcher(w, err.Error())
			}
		}
		s.mutex.Unlock()
	}
}

// Release starts the delivery to held.
func (s *Stream) Release(held HeldWatchers) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, reference := range held {
		if w := s.resolveLagging(reference); w != nil {
			s.addToStage(stageInsertion, w)
		}
	}
}
