package watchrelay

// recordStartRevision includes w, which is active, in maxStartRevision.
func (u *upstreamState) recordStartRevision(w *watch) {
	if w.upstreamStartRevision > u.maxStartRevision {
		u.maxStartID, u.maxStartRevision = w.upstreamID, w.upstreamStartRevision
	}
}

// hasStartAfter reports whether the upstream's copy of an active watch starts above revision.
// It takes constant time unless the watch maxStartID has ended before its start revision.
func (u *upstreamState) hasStartAfter(revision int64) bool {
	if u.maxStartRevision > revision && u.active[u.maxStartID] == nil {
		u.maxStartID, u.maxStartRevision = 0, 0
		for _, w := range u.active {
			u.recordStartRevision(w)
		}
	}
	return u.maxStartRevision > revision
}
