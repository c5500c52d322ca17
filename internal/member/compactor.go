package member

import (
	"time"

	"steadykv/internal/mvcc"
)

const (
	// quotaCompactionShare is the share of the quota from which the leader compacts unasked.
	quotaCompactionShare = 0.8
	// minQuotaRetention is the history that such a compaction always leaves.
	minQuotaRetention = 5 * time.Minute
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
	periodic, quota   revisionHistory
	retainedRevisions int64
	quotaBytes        int64
	compactedAt       time.Duration
}

func newCompactor(period time.Duration, retainedRevisions, quotaBytes int64) *compactor {
	return &compactor{
		periodic: revisionHistory{retention: period}, quota: revisionHistory{retention: minQuotaRetention},
		retainedRevisions: retainedRevisions, quotaBytes: quotaBytes,
	}
}

func (c *compactor) observe(now time.Duration, revision int64) {
	c.periodic.observe(now, revision)
	c.quota.observe(now, revision)
}

// chooseRevision returns the revision to compact at, which is useful only above compactRevision.
func (c *compactor) chooseRevision(now time.Duration, revision, compactRevision int64, stats mvcc.Stats) int64 {
	target := c.periodic.getExpiredRevision(now)
	if c.retainedRevisions > 0 && now-c.compactedAt >= revisionCompactionInterval {
		c.compactedAt, target = now, revision-c.retainedRevisions
	}
	if float64(stats.GetQuotaUsage().RetainedBytes) > quotaCompactionShare*float64(c.quotaBytes) && stats.TrimmedRevision >= compactRevision {
		oldestQuarterEnd := compactRevision + (revision-compactRevision)/4
		target = max(target, min(oldestQuarterEnd, c.quota.getExpiredRevision(now)))
	}
	return target
}
