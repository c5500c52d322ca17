package watch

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

// Release starts the delivery to held.
func (s *Stream) Release(held HeldWatchers) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, reference := range held {
		if w := s.resolveLagging(reference); w != nil {
			s.addUnprobed(w)
		}
	}
}
