package load

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/latency"
)

// stallingKV answers reads of key 0 at once, except between stallStart and stallEnd.
type stallingKV struct {
	fixedKV
	stallStart, stallEnd time.Time
}

func (kv stallingKV) Get(ctx context.Context, key string, _ ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	if time.Now().After(kv.stallStart) {
		if err := wait.Sleep(ctx, time.Until(kv.stallEnd)); err != nil {
			return nil, err
		}
	}
	return kv.fixedKV.Get(ctx, key)
}

// newReadingFixture returns a generator that sends 1000 reads per second to kv.
func newReadingFixture(t *testing.T, kv stallingKV) fixture {
	f := newFixture(t)
	f.monitor = newMonitor(0)
	f.config.GetUsage = func() []MemberUsage { return nil }
	f.config.KeyCount, f.config.WriteRate, f.config.ListRate, f.config.ReadRate = 1, 0, 0, 1000
	kv.keyValues = append(kv.keyValues, f.buildKeyValue(0, preloadedVersion))
	f.clients = []*clientv3.Client{{KV: kv}}
	return f
}

func TestLoadIsOpenLoopDuringStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newReadingFixture(t, stallingKV{stallStart: time.Now().Add(3 * time.Second), stallEnd: time.Now().Add(5 * time.Second)})
		f.config.RequestTimeout = 1500 * time.Millisecond

		result, err := f.RunPhase(t.Context(), Phase{Warmup: 2 * time.Second, Duration: 3 * time.Second})
		requireHealthStatus(t, err, "")
		// Of 3 s, the first is fast, the next 0.5 s times out, and the rest waits up to 1.5 s.
		reads := result.Reads
		if reads.Count < 2800 || reads.Count > 3200 || reads.FailedCount < 400 || reads.FailedCount > 600 ||
			reads.P50 < 400 || reads.P50 > 600 || reads.P99 != latency.Failed {
			t.Errorf("reads=%+v, expected about 3000 requests, 500 failures and a median of 500 ms", reads)
		}
		if result.LongestCommitGap != 3000 || result.WrongAnswers != 0 {
			t.Errorf("commit gap=%s ms, wrong answers=%d, expected 3000 and 0", result.LongestCommitGap, result.WrongAnswers)
		}
	})
}

func TestExcessLastsForItsDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newReadingFixture(t, stallingKV{})
		result, err := f.RunPhase(t.Context(), Phase{StartTime: time.Now().Add(time.Second), Duration: 3 * time.Second, ExcessReadRate: 2000, ExcessDuration: time.Second})
		requireHealthStatus(t, err, "")
		if count := result.Reads.Count; count < 4700 || count > 5300 {
			t.Errorf("reads=%d, expected about 5000", count)
		}
	})
}

func TestCommitGapIncludesBothEnds(t *testing.T) {
	current := &measurement{startTime: time.Now()}
	for _, offset := range []time.Duration{2, 9, 8, 10} {
		current.recordCommit(current.startTime.Add(offset))
	}
	if gap := current.longestCommitGap.Load(); gap != 7 {
		t.Errorf("gap=%d, expected 7", gap)
	}
	current.closeCommitGap(30)
	if gap := current.longestCommitGap.Load(); gap != 20 {
		t.Errorf("gap=%d at the end of the measurement, expected 20", gap)
	}
}

func TestMonitorIgnoresStaleReports(t *testing.T) {
	monitor := newMonitor(3)
	// Member IDs are the index plus 1. The third report names the previous leader in the new term.
	for _, report := range []struct{ id, leader, term uint64 }{{1, 1, 2}, {2, 0, 3}, {3, 1, 3}, {2, 2, 3}, {1, 1, 2}, {3, 2, 3}, {2, 2, 4}} {
		monitor.recordStatus(int(report.id-1), &pb.StatusResponse{Header: &pb.ResponseHeader{MemberId: report.id}, Leader: report.leader, RaftTerm: report.term}, time.Time{})
	}
	if term, changes := monitor.getHistory(); term != 4 || len(changes) != 1 || changes[0].MemberIndex != 1 {
		t.Errorf("term=%d, changes=%+v, expected term 4 and one change to member index 1", term, changes)
	}
}

func TestShardsDivideTheLoad(t *testing.T) {
	first, second := NewReferenceConfig(), NewReferenceConfig()
	requireHealthStatus(t, first.SelectShard(0, 2), "")
	requireHealthStatus(t, second.SelectShard(1, 2), "")
	if first.Prefix == second.Prefix || first.WriteRate != 7500 || second.LeaseCount != 20_000 || first.CompactionInterval == 0 || second.CompactionInterval != 0 {
		t.Errorf("first=%+v, second=%+v, expected halves under different prefixes with one compactor", first, second)
	}
	requireHealthStatus(t, first.SelectShard(2, 2), "shard index is 2")
}
