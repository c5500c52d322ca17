package auth

// WithBumpedRevision returns s with count added to its revision. After a loss of history, that keeps
// the revision of each later password change above those in the tokens that were already issued.
func (s *State) WithBumpedRevision(count uint64) *State {
	bumped := *s
	bumped.revision += count
	bumped.additionCount = 0
	return &bumped
}
