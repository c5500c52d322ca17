package mvcc

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"steadykv.example/steadykv/internal/base/wire"
)

// A cluster that may have lost writes skips their revisions, so that no revision has two meanings.
// These are not the gaps of transfer_gaps.go, which are history that one member has yet to copy.
//
// Invariants:
//   - No change has a skipped revision, and no response names one. A client that holds one got it from
//     the lost history, so a read at it fails as compacted.
//   - Neither the revision nor the compact revision is a skipped one.
//   - Every gap that a query can reach is listed, so no loop visits skipped revisions one by one.
//   - The list is replicated state: it changes only between transactions, and equally on all members.

// MaxRevisionGaps bounds RevisionGaps. A further gap compacts the history up to the oldest one.
const MaxRevisionGaps = 4096

// RevisionGap says that the store went from revision Last to Next without a change. The revisions
// between them are skipped. Last and Next are both readable, and have the same keys.
type RevisionGap struct{ Last, Next int64 }

// RevisionGaps is an immutable list in ascending order.
type RevisionGaps []RevisionGap

// ListAbove returns the gaps whose Next exceeds revision.
func (g RevisionGaps) ListAbove(revision int64) RevisionGaps {
	return g[sort.Search(len(g), func(i int) bool { return g[i].Next > revision }):]
}

// Find returns the gap that skips revision, if any.
func (g RevisionGaps) Find(revision int64) (gap RevisionGap, isFound bool) {
	if len(g) == 0 || revision >= g.GetLatestEnd() {
		return RevisionGap{}, false
	}
	gap = g.ListAbove(revision)[0]
	return gap, gap.Last < revision
}

// IsSkipped reports whether revision is inside a gap.
func (g RevisionGaps) IsSkipped(revision int64) bool {
	_, isFound := g.Find(revision)
	return isFound
}

// RoundUp returns the first revision from revision on that is not skipped.
func (g RevisionGaps) RoundUp(revision int64) int64 {
	if gap, isFound := g.Find(revision); isFound {
		return gap.Next
	}
	return revision
}

// GetLatestEnd returns Next of the latest gap, or 0.
func (g RevisionGaps) GetLatestEnd() int64 {
	if len(g) == 0 {
		return 0
	}
	return g[len(g)-1].Next
}

// CountRevisions is last minus first, without the revisions that gaps have added.
func (g RevisionGaps) CountRevisions(first, last int64) int64 {
	count := last - first
	for _, gap := range g.ListAbove(first) {
		if gap.Last >= last {
			break
		}
		count -= min(gap.Next, last) - max(gap.Last, first)
	}
	return count
}

// AddRevisions returns the revision that lies count changes after revision, or before it if count is negative.
func (g RevisionGaps) AddRevisions(revision, count int64) int64 {
	result := revision + count
	if count < 0 {
		for _, gap := range slices.Backward(g) {
			if gap.Last < revision && result < gap.Next {
				result -= min(gap.Next, revision) - gap.Last
			}
		}
		return result
	}
	for _, gap := range g.ListAbove(revision) {
		if result > gap.Last {
			result += gap.Next - max(gap.Last, revision)
		}
	}
	return result
}

// AppendRevisionGaps appends the encoding of gaps:
//
//	count uvarint | count * (Last uvarint | Next uvarint)
func AppendRevisionGaps(destination []byte, gaps RevisionGaps) []byte {
	destination = binary.AppendUvarint(destination, uint64(len(gaps)))
	for _, gap := range gaps {
		destination = binary.AppendUvarint(binary.AppendUvarint(destination, uint64(gap.Last)), uint64(gap.Next))
	}
	return destination
}

// ReadRevisionGaps decodes the output of AppendRevisionGaps for a store at revision.
func ReadRevisionGaps(reader *wire.Reader, revision int64) (gaps RevisionGaps) {
	for index := range reader.Count() {
		gap := RevisionGap{readRevision(reader), readRevision(reader)}
		if index == MaxRevisionGaps || gap.Last < max(gaps.GetLatestEnd(), 1) || gap.Next <= gap.Last || gap.Next > revision {
			reader.Fail(fmt.Sprintf("revision gap %d, from %d to %d, is out of order, above revision %d or one too many", index, gap.Last, gap.Next, revision))
			return nil
		}
		gaps = append(gaps, gap)
	}
	return gaps
}

// RevisionGaps returns the store's gaps, including every one below an earlier result of Revision. It does not lock.
func (s *Store) RevisionGaps() RevisionGaps {
	if gaps := s.revisionGaps.Load(); gaps != nil {
		return *gaps
	}
	return nil
}

// SetRevisionGaps replaces the gaps with those of content that is loaded or imported. It does not lock.
func (s *Store) SetRevisionGaps(gaps RevisionGaps) { s.revisionGaps.Store(&gaps) }

// SkipRevisions raises the revision to next, and keeps the history. Only the caller of ApplyTxn may call it.
func (s *Store) SkipRevisions(next int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	gaps := append(slices.Clip(s.RevisionGaps()), RevisionGap{s.Revision(), next})
	if len(gaps) > MaxRevisionGaps {
		s.discardHistory(gaps[0].Next)
		gaps = gaps[1:]
	}
	s.SetRevisionGaps(gaps)
	s.publish(next)
}

// BumpRevision adds count to the revision and compacts all earlier history. Only the caller of ApplyTxn may call it.
func (s *Store) BumpRevision(count int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	revision := s.Revision() + count
	s.publish(revision)
	s.discardHistory(revision)
	s.SetRevisionGaps(nil)
}

// discardHistory compacts at revision, also for a ChangeQuery with IncludesCompacted. It requires the write lock.
func (s *Store) discardHistory(revision int64) {
	s.retention.bumpedRevision.Store(revision)
	s.compactRevision.Store(max(s.CompactRevision(), revision))
	s.transfer.discardCompactedGap()
}

// isCompacted reports whether a read at revision fails as compacted.
func (x *session) isCompacted(revision int64) bool {
	return revision < x.baseCompactRevision || x.RevisionGaps().IsSkipped(revision)
}
