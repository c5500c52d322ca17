package watch

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/watch/resume"
)

// clientv3 can resume a new watch at the revision before its first one. This file finds out whether it would get an event of that revision.

// maxCheckedChanges bounds the changes that one read of checkRevision examines.
const maxCheckedChanges = 256

// revisionCheck is the result of checkRevision. The zero value is no result.
type revisionCheck struct {
	revision int64
	// isUnchanged is true only if revision changes no key of the range.
	isUnchanged bool
}

// permitsResumptionBefore reports whether a watch from startRevision gets the same events if it resumes one revision earlier.
func (c revisionCheck) permitsResumptionBefore(startRevision int64) bool {
	return c.isUnchanged && c.revision == startRevision-1
}

// checkLatestRevision checks the current revision if request is a watch of clientv3 that starts just after it.
// The caller holds no lock, because the revision can have millions of changes.
func (s *Stream) checkLatestRevision(request *pb.WatchCreateRequest) revisionCheck {
	_, isRelayed := resume.GetIdleRevision(request)
	s.mutex.Lock()
	isClientV3, resumesAfterProgress := s.progress.isClientV3, s.progress.resumesAfterProgress
	s.mutex.Unlock()
	source := s.hub.config.Source
	revision := source.Revision()
	resumesAtCreation := request.StartRevision == 0 && (isClientV3 || isRelayed)
	mayResumeAtProgress := request.StartRevision == revision+1 && isClientV3 && !resumesAfterProgress
	if !resumesAtCreation && !mayResumeAtProgress {
		return revisionCheck{}
	}
	return s.hub.checkRevision(GetRange(request), revision, func() bool { return source.Revision() == revision })
}

// recheckRevision returns earlier if that is the check of revision. Otherwise it makes one read, so the caller may hold locks.
func (h *Hub) recheckRevision(keys keyrange.Range, revision int64, earlier revisionCheck) revisionCheck {
	if earlier.revision == revision {
		return earlier
	}
	return h.checkRevision(keys, revision, func() bool { return false })
}

// checkRevision looks for a change of keys in revision. It assumes one if mayContinue returns false between two reads.
func (h *Hub) checkRevision(keys keyrange.Range, revision int64, mayContinue func() bool) revisionCheck {
	isChanged := false
	query := mvcc.ChangeQuery{
		FromRevision: revision, ToRevision: revision, MaxChanges: maxCheckedChanges, MaxBytes: h.config.MaxStepBytes,
		Ranges: []keyrange.Range{keys}, Sequence: new(uint32), IncludesCompacted: true,
		Select: func(key []byte) (isSelected, needsPrevious bool) {
			isChanged = isChanged || keys.Contains(key)
			return false, false
		},
	}
	for {
		_, nextRevision, err := h.config.Source.ReadChanges(query)
		if isComplete := nextRevision > revision; isChanged || err != nil || isComplete || !mayContinue() {
			return revisionCheck{revision: revision, isUnchanged: isComplete && !isChanged && err == nil}
		}
		// The first read has used the key index if the range has few keys.
		query.Ranges = nil
	}
}
