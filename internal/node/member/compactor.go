package member

import (
	"time"

	"steadykv.example/steadykv/internal/kv/mvcc"
)

const (
	// revisionCompactionInterval is etcd's period for retention by revision count.
	revisionCompactionInterval = 5 * time.Minute
	// samplesPerRetention is the resolution of retention by time.
	samplesPerRetention = 10
)

type revisionSample struct {
	time     time.Duration
	revision int64
}

// revisionHistory finds the revision of one retention period ago. It holds at
// most samplesPerRetention+2 samples.
type revisionHistory struct {
	retention time.Duration
	samples   []revisionSample
}

func (h *revisionHistory) observe(now time.Duration, revision int64) {
	if len(h.samples) == 0 || now-h.samples[len(h.samples)-1].time >= h.retention/samplesPerRetention {
		h.samples = append(h.samples, revisionSample{now, revision})
	}
	for len(h.samples) > 1 && now-h.samples[1].time >= h.retention {
		h.samples = h.samples[1:]
	}
}

// getExpiredRevision returns 0 until a whole retention period was observed.
func (h *revisionHistory) getExpiredRevision(now time.Duration) int64 {
	if h.retention == 0 || len(h.samples) == 0 || now-h.samples[0].time < h.retention {
		return 0
	}
	return h.samples[0].revision
}

// compactor decides when the leader compacts. Followers feed it too, so that a
// new leader continues where the old one stopped.
type compactor struct {
	periodic          revisionHistory
	retainedRevisions int64
	compactedAt       time.Duration
}

func newCompactor(period time.Duration, retainedRevisions int64) *compactor {
	return &compactor{periodic: revisionHistory{retention: period}, retainedRevisions: retainedRevisions}
}

func (c *compactor) observe(now time.Duration, revision int64) { c.periodic.observe(now, revision) }

// chooseRevision returns the revision to compact at, which may be compacted already.
func (c *compactor) chooseRevision(now time.Duration, revision int64, gaps mvcc.RevisionGaps) int64 {
	if c.retainedRevisions > 0 && now-c.compactedAt >= revisionCompactionInterval {
		c.compactedAt = now
		return gaps.AddRevisions(revision, -c.retainedRevisions)
	}
	return c.periodic.getExpiredRevision(now)
}
