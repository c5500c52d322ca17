package mvcc

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/testing/require"
)

func TestMeasurePrefixesGroupsInterleavedKeys(t *testing.T) {
	store := newTestStore(t, Config{BatchKeys: 2})
	store.mustApply(t, makePut("/a/a", ""), makePut("/a/b/1", ""), makePut("/a/b/c/2", ""), makePut("/a/z", ""), makePut("/b/1", ""), makePut("/c/d/1", ""))
	sinceRevision := store.Revision()
	store.mustApply(t, makePut("/a/a", ""), makeDelete("/a/b/1", ""))
	store.mustApply(t, makePut("/a/a", ""), makePut("/a/y", ""))
	report, err := store.MeasurePrefixes(t.Context(), UsageQuery{Depth: 2, MaxPrefixCount: 2, SinceRevision: sinceRevision})
	require.NoError(t, err)
	const shortBytes, longBytes = 4 + versionOverheadBytes, 6 + versionOverheadBytes
	expected := []PrefixUsage{
		{Prefix: "/a/", KeyCount: 3, CurrentBytes: 3 * shortBytes, HistoryBytes: 2 * shortBytes, GrowthBytes: shortBytes, WrittenBytes: 3 * shortBytes},
		{Prefix: "/a/b/", KeyCount: 1, CurrentBytes: longBytes + 2, HistoryBytes: 2 * longBytes, GrowthBytes: -longBytes, WrittenBytes: longBytes},
	}
	if stats := store.Stats(); !slices.Equal(report.Prefixes, expected) || report.PrefixCount != 4 || report.Total.GetRetainedBytes() != stats.RetainedBytes {
		t.Errorf("the report is %+v, expected %+v of 4 prefixes with %d bytes", report, expected, stats.RetainedBytes)
	}
}

func TestPrefixCountersAreExactAfterAScanBesideWrites(t *testing.T) {
	store, random := newTestStore(t, Config{BatchKeys: 2}), rand.New(rand.NewPCG(1, 2))
	writeKeys := func() {
		for range 5000 {
			key := fmt.Sprint("/", random.IntN(2), "/", random.IntN(1000))
			if random.IntN(3) == 0 {
				store.mustApply(t, makeDelete(key, ""))
			} else {
				store.mustApply(t, makePut(key, strings.Repeat("v", random.IntN(100))))
			}
		}
	}
	writeKeys()
	counters := map[keyrange.Prefix]*PrefixCounter{}
	for _, prefix := range []keyrange.Prefix{"", "/0/", "/0/1", "/1/", "/2/"} {
		counters[prefix] = NewPrefixCounter(prefix)
	}
	store.SetPrefixCounters(counters)
	var scans sync.WaitGroup
	for _, counter := range counters {
		scans.Go(func() { _ = store.FillCounter(counter) })
	}
	writeKeys()
	scans.Wait()
	for prefix, counter := range counters {
		report, err := store.MeasurePrefixes(t.Context(), UsageQuery{Prefix: prefix, MaxPrefixCount: 1})
		if err != nil || counter.GetBytes() != report.Total.CurrentBytes || store.CountPrefixKeys(prefix) != report.Total.KeyCount {
			t.Errorf("prefix %q has %d bytes and %d keys, expected %+v; error %v", prefix, counter.GetBytes(), store.CountPrefixKeys(prefix), report.Total, err)
		}
	}
}

// BenchmarkMeasurePrefixes scans ten million keys that were created in a scattered order.
func BenchmarkMeasurePrefixes(b *testing.B) {
	store := newTestStore(b, Config{})
	for first := 0; first < 10_000_000; first += 1000 {
		puts := make([]*pb.RequestOp, 1000)
		for offset := range puts {
			puts[offset] = makePut(fmt.Sprint("/registry/pods/", offset, "/", first), "")
		}
		store.mustApply(b, puts...)
	}
	for b.Loop() {
		_, err := store.MeasurePrefixes(b.Context(), UsageQuery{Depth: 3, MaxPrefixCount: 20})
		require.NoError(b, err)
	}
}
