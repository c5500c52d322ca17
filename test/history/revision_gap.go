package history

import (
	"iter"
	"slices"
)

// minGapLength tells the revisions that a cluster has skipped from events that a watch has missed.
const minGapLength = 10_000

// RevisionGap is the effect of elections without a verified majority: the store went from LastRevision to BumpedRevision without a change.
type RevisionGap struct{ LastRevision, BumpedRevision int64 }

// ObserveChange extends the change log if change, which a watch of all keys received, is the next one.
func (h *History) ObserveChange(change Change) {
	last, revision := h.GetLastRevision(), change.Events[0].ModRevision
	if revision > last+minGapLength {
		h.Gaps = append(h.Gaps, RevisionGap{last, revision - 1})
	} else if revision != last+1 {
		return
	}
	h.Changes = append(h.Changes, change)
}

// GetPastRevision returns the revision that precedes the last changeCount changes, or InitialRevision.
func (h *History) GetPastRevision(changeCount int) int64 {
	if changeCount >= len(h.Changes) {
		return h.InitialRevision
	}
	return h.getRevision(len(h.Changes) - 1 - changeCount)
}

// startsInGap reports whether a watch from startRevision may end with compactRevision because a gap skips its start.
func (h *History) startsInGap(startRevision, compactRevision int64) bool {
	return slices.ContainsFunc(h.Gaps, func(gap RevisionGap) bool {
		return gap.LastRevision+1 < startRevision && startRevision < compactRevision && compactRevision <= gap.BumpedRevision
	})
}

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
