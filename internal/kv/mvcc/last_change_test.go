package mvcc

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/testing/require"
)

func TestFindLastChangesAgreesWithReadChanges(t *testing.T) {
	store, random := newTestStore(t, Config{}), rand.New(rand.NewPCG(1, 0))
	formatKey := func(index int) string { return fmt.Sprintf("%04d", index) }
	knownCount := 0
	for round := range 100 {
		for range 50 {
			index := random.IntN(1000)
			if random.IntN(4) == 0 {
				store.mustApply(t, makeDelete(formatKey(index), formatKey(index+5)))
			} else {
				store.mustApply(t, makePut(formatKey(index), "value"))
			}
		}
		switch round % 10 {
		case 9:
			require.NoError(t, store.Compact(store.Revision()-100))
		case 4:
			store.trim()
		}
		ranges := make([]keyrange.Range, PrefetchGroupKeys)
		for i := range ranges {
			index := random.IntN(1000)
			ranges[i] = keyrange.Range{Key: []byte(formatKey(index)), End: [][]byte{nil, {0}, []byte(formatKey(index + 1 + random.IntN(50)))}[i%3]}
		}
		for i, revision := range store.FindLastChanges(ranges) {
			if revision == UnknownRevision {
				continue
			}
			knownCount++
			firstRevision := max(store.retention.getDiscarded(), 1)
			events, _, err := store.ReadChanges(ChangeQuery{
				FromRevision: firstRevision, MaxChanges: 1 << 20, IncludesCompacted: true,
				Select: func(key []byte) (isSelected, needsPrevious bool) { return ranges[i].Contains(key), false },
			})
			require.NoError(t, err)
			expected := firstRevision - 1
			if len(events) > 0 {
				expected = events[len(events)-1].Kv.ModRevision
			}
			if revision != expected {
				t.Fatalf("round %d: the last change of %q is at %d, expected %d", round, ranges[i], revision, expected)
			}
		}
	}
	if knownCount < 2000 {
		t.Errorf("%d ranges had a result, expected at least 2000", knownCount)
	}
}

// BenchmarkFindLastChanges probes ranges of seven keys, which were written in random order.
func BenchmarkFindLastChanges(b *testing.B) {
	const keyCount, rangeKeyCount = 3_000_000, 7
	store, random := newTestStore(b, Config{}), rand.New(rand.NewPCG(1, 0))
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "/registry/objects/%09d", index) }
	for _, index := range random.Perm(keyCount) {
		store.mustApply(b, makePut(string(formatKey(index)), ""))
	}
	ranges := make([]keyrange.Range, PrefetchGroupKeys)
	for b.Loop() {
		for i := range ranges {
			index := random.IntN(keyCount)
			ranges[i] = keyrange.Range{Key: formatKey(index), End: formatKey(index + rangeKeyCount)}
		}
		store.FindLastChanges(ranges)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(ranges)), "ns/range")
}
