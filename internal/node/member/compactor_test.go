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
		if actual := max(c.chooseRevision(test.elapsed, revision), sample.chooseCompaction(history.getExpiredRevision(test.elapsed))); actual != test.expected {
			t.Errorf("%s: revision=%d, expected %d", name, actual, test.expected)
		}
	}
}
