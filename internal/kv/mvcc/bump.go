package mvcc

// BumpRevision adds count to the revision and compacts all earlier history, also for a
// ChangeQuery with IncludesCompacted. Only the caller of ApplyTxn may call it.
func (s *Store) BumpRevision(count int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	revision := s.Revision() + count
	s.retention.bumpedRevision.Store(revision)
	s.publish(revision)
	s.compactRevision.Store(revision)
	s.discardCompactedGap()
}
