package member

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/kv/mvcc"
)

func TestCompactorChoosesRevision(t *testing.T) {
	const revisionsPerSecond, quotaBytes = 10, 1000
	for name, test := range map[string]struct {
		period, elapsed          time.Duration
		revisions, retainedBytes int64
		expected                 int64
	}{
		"no retention":                     {elapsed: time.Hour},
		"period not reached":               {period: time.Hour, elapsed: 59 * time.Minute},
		"period":                           {period: 10 * time.Minute, elapsed: 30 * time.Minute, expected: 20 * 60 * revisionsPerSecond},
		"revision count":                   {revisions: 100, elapsed: 5 * time.Minute, expected: 5*60*revisionsPerSecond - 100},
		"near quota drops a quarter":       {retainedBytes: 900, elapsed: 40 * time.Minute, expected: 10 * 60 * revisionsPerSecond},
		"near quota keeps five minutes":    {retainedBytes: 900, elapsed: 6 * time.Minute, expected: 60 * revisionsPerSecond},
		"near quota keeps a young history": {retainedBytes: 900, elapsed: 4 * time.Minute},
	} {
		c, history := newCompactor(test.period, test.revisions), revisionHistory{retention: minQuotaRetention}
		var revision int64
		for now := time.Duration(0); now <= test.elapsed; now += time.Second {
			revision = int64(now.Seconds()) * revisionsPerSecond
			c.observe(now, revision)
			history.observe(now, revision)
		}
		sample := quotaSample{limit: unlimitedUsage, stats: mvcc.Stats{RetainedBytes: test.retainedBytes}, revision: revision}
		sample.limit.RetainedBytes = quotaBytes
		if actual := max(c.chooseRevision(test.elapsed, revision, nil), sample.chooseCompaction(history.getExpiredRevision(test.elapsed))); actual != test.expected {
			t.Errorf("%s: revision=%d, expected %d", name, actual, test.expected)
		}
	}
}

func TestCompactionCountsNoSkippedRevision(t *testing.T) {
	// 400 revisions precede the gap, and 40 follow it.
	const gapEnd, revision = 3e13, 3e13 + 40
	gaps := mvcc.RevisionGaps{{Last: 400, Next: gapEnd}}
	for retainedCount, expected := range map[int64]int64{30: gapEnd + 10, 40: gapEnd, 100: 340, 1000: -560} {
		if actual := newCompactor(0, retainedCount).chooseRevision(revisionCompactionInterval, revision, gaps); actual != expected {
			t.Errorf("a retention of %d revisions compacts at %d, expected %d", retainedCount, actual, expected)
		}
	}
	sample := quotaSample{limit: unlimitedUsage, stats: mvcc.Stats{RetainedBytes: 900}, revision: revision, revisionGaps: gaps}
	sample.limit.RetainedBytes = 1000
	if actual := sample.chooseCompaction(revision); actual != 110 {
		t.Errorf("the oldest quarter ends at revision %d, expected 110", actual)
	}
}
