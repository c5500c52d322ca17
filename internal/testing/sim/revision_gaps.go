package sim

import (
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// The simulator's faults lose no write, but no member can know that after an election without a verified majority. This
// file checks that the cluster then behaves as if writes were lost: it skips their revisions, and rejects clients that hold one.
const (
	oneMeaning = "one meaning per revision"
	// minGapLength is what a right clock adds in a millisecond. Two elections are further apart.
	minGapLength = 1000
	// maxExactRevision is the limit of a JSON client.
	maxExactRevision = 1 << 53
)

// revisionGap skips the revisions between last and next.
type revisionGap struct{ last, next int64 }

// findGap returns the gap that skips revision, or the zero value.
func (m *model) findGap(revision int64) revisionGap {
	for _, gap := range m.gaps {
		if gap.last < revision && revision < gap.next {
			return gap
		}
	}
	return revisionGap{}
}

func (m *model) isSkipped(revision int64) bool { return m.findGap(revision).next != 0 }

// drawRevisionBetween returns a revision from first to last. Of each gap it draws only the first two and the last one.
func (s *simulation) drawRevisionBetween(first, last int64) int64 {
	omittedRanges, count := [][2]int64(nil), last+1-first
	for _, gap := range s.oracle.model.gaps {
		if from, to := max(gap.last+3, first), min(gap.next-2, last); from <= to {
			omittedRanges, count = append(omittedRanges, [2]int64{from, to}), count-(to+1-from)
		}
	}
	revision := first + s.random.Int64N(count)
	for _, omitted := range omittedRanges {
		if revision >= omitted[0] {
			revision += omitted[1] + 1 - omitted[0]
		}
	}
	return revision
}

// readWallClock is wrong in one process of four.
func (p *process) readWallClock() time.Time {
	years := [...]int{1970, 2100, 2027, 2027, 2027, 2027, 2027, 2027}
	return time.Date(years[p.incarnation>>1%uint64(len(years))], time.January, 1, 0, 0, 0, 0, time.UTC).Add(p.now)
}

// recordVerifiedVoter follows each step of p. A member that is verified in a term without a leader may vote in it.
func (p *process) recordVerifiedVoter() {
	if _, hasLeader := p.oracle.leaders[p.status.Term]; !hasLeader && p.status.DiskStatus == raft.DiskVerified {
		p.oracle.verifiedVoters[p.status.Term] |= 1 << p.id
	}
}

// commitJump updates the model for entry, which the reference has applied, and checks that the revision jumps if it must.
func (p *process) commitJump(entry *appendedEntry) {
	o, m := &p.oracle, &p.oracle.model
	isFirstOfTerm := entry.term != o.committed[o.getLastIndex()].term
	if next := entry.configuration; next != nil && next.RevisionJump.Index == entry.index {
		target := o.reference.Store().Revision()
		if !isFirstOfTerm || target < m.revision+minGapLength || target >= maxExactRevision {
			p.fail(oneMeaning, "index %d of term %d jumps from revision %d to %d", entry.index, entry.term, m.revision, target)
		}
		p.count("election skipped revisions")
		m.gaps, m.revision = append(m.gaps, revisionGap{m.revision, target}), target
		return
	}
	if !isFirstOfTerm || o.configuration.GetVersion() < version.Cluster4 {
		return
	}
	verifiedVoters := o.verifiedVoters[entry.term]
	if countVoters(o.configuration, func(id uint64) bool { return verifiedVoters&(1<<id) != 0 }) <= o.configuration.CountVoters()/2 {
		p.fail(oneMeaning, "the leader of term %d skips no revision, although only the members in bit set %b had verified disks", entry.term, verifiedVoters)
	}
}

// findLostStart returns the gap in which the client of w claims to have seen a revision, or the zero value.
func (c *watchClient) findLostStart(w *clientWatch) revisionGap {
	if gap := c.oracle.model.findGap(w.nextRevision); w.nextRevision > gap.last+1 {
		return gap
	}
	return revisionGap{}
}

// checkAdvance precedes the progress of w to revision.
func (c *watchClient) checkAdvance(w *clientWatch, revision int64) {
	if gap := c.findLostStart(w); gap.next != 0 && revision > gap.last {
		c.fail(oneMeaning, "member %d continues a watch from revision %d, which the gap %v skips", c.server.id, w.nextRevision, gap)
	}
	if c.oracle.model.isSkipped(revision) {
		c.fail(oneMeaning, "member %d reports progress at the skipped revision %d", c.server.id, revision)
	}
}
