package history

import "iter"

// RevisionGap is the effect of a recovery: the store went from LastRevision to BumpedRevision without a change.
type RevisionGap struct{ LastRevision, BumpedRevision int64 }

// getRevision returns the revision of Changes[index].
func (h *History) getRevision(index int) int64 {
	revision := h.InitialRevision + 1 + int64(index)
	for _, gap := range h.Gaps {
		if revision > gap.LastRevision {
			revision += gap.BumpedRevision - gap.LastRevision
		}
	}
	return revision
}

// countChangesBefore returns the number of Changes below revision, as if there were no last one.
func (h *History) countChangesBefore(revision int64) int {
	count := revision - h.InitialRevision - 1
	for _, gap := range h.Gaps {
		count -= max(0, min(revision-1, gap.BumpedRevision)-gap.LastRevision)
	}
	return int(max(0, count))
}

// iterateRevisions yields the revision of each change from firstRevision on.
func (h *History) iterateRevisions(firstRevision int64) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for index := h.countChangesBefore(firstRevision); index < len(h.Changes); index++ {
			if !yield(h.getRevision(index)) {
				return
			}
		}
	}
}
