package mvcc

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/testing/require"
)

const testGapLength = 30_000_000_000_000

// newStoreWithGaps writes writeCount revisions before, between and after three gaps, of which the last two are adjacent.
func newStoreWithGaps(t *testing.T, writeCount int) (store testStore, revisions []int64) {
	store = newTestStore(t, Config{})
	for gapCount := range 3 {
		for range gapCount {
			store.SkipRevisions(store.Revision() + testGapLength)
		}
		for index := range writeCount {
			store.mustApply(t, makePut(fmt.Sprintf("key/%d", index%2), "value"))
			revisions = append(revisions, store.Revision())
		}
	}
	return store, revisions
}

func TestGapArithmeticMatchesListOfChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var gaps RevisionGaps
	changeCounts, isSkipped := []int64{0, 0}, map[int64]bool{} // indexed by revision
	for range 60 {
		last := int64(len(changeCounts) - 1)
		if random.IntN(3) > 0 {
			changeCounts = append(changeCounts, changeCounts[last]+1)
			continue
		}
		gap := RevisionGap{last, last + 1 + random.Int64N(5)}
		gaps = append(gaps, gap)
		for revision := gap.Last + 1; revision <= gap.Next; revision++ {
			changeCounts, isSkipped[revision] = append(changeCounts, changeCounts[last]), revision < gap.Next
		}
	}
	for first := int64(1); first < int64(len(changeCounts)); first++ {
		if rounded := gaps.RoundUp(first); gaps.IsSkipped(first) != isSkipped[first] || isSkipped[rounded] || changeCounts[rounded] != changeCounts[first] {
			t.Fatalf("revision %d in %v: IsSkipped=%t RoundUp=%d", first, gaps, gaps.IsSkipped(first), rounded)
		}
		for last := first; last < int64(len(changeCounts)); last++ {
			count := changeCounts[last] - changeCounts[first]
			later, earlier := gaps.AddRevisions(first, count), gaps.AddRevisions(last, -count)
			if gaps.CountRevisions(first, last) != count || changeCounts[later] != changeCounts[last] || changeCounts[earlier] != changeCounts[first] ||
				count > 0 && (isSkipped[later] || isSkipped[earlier]) {
				t.Fatalf("revisions %d to %d in %v: count=%d later=%d earlier=%d, expected count %d", first, last, gaps, gaps.CountRevisions(first, last), later, earlier, count)
			}
		}
	}
}

func TestOnlySkippedRevisionsAreUnreadable(t *testing.T) {
	store, revisions := newStoreWithGaps(t, 4)
	gap := store.RevisionGaps()[0]
	for revision, expected := range map[int64]error{
		revisions[0]: nil, gap.Last: nil, gap.Last + 1: rpctypes.ErrGRPCCompacted, gap.Next - 1: rpctypes.ErrGRPCCompacted, gap.Next: nil,
	} {
		request := &pb.RangeRequest{Key: []byte("key/0"), Revision: revision}
		response, rangeErr := store.Range(request)
		_, txnErr := store.apply(&pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: request}}, makeDelete("absent", "")}})
		_, hashErr := store.HashKV(revision)
		if !errors.Is(rangeErr, expected) || !errors.Is(txnErr, expected) || !errors.Is(hashErr, expected) || expected == nil && len(response.Kvs) != 1 {
			t.Errorf("revision %d: Range returned %v and %v, a transaction %v and HashKV %v; expected %v", revision, response, rangeErr, txnErr, hashErr, expected)
		}
	}
}

func TestReadChangesCrossesGapsInOneStep(t *testing.T) {
	store, expected := newStoreWithGaps(t, 12)
	for _, ranges := range [][]keyrange.Range{nil, {{Key: []byte("key/0")}, {Key: []byte("key/1")}}} {
		for maxChanges := 1; maxChanges < 40; maxChanges++ {
			var actual []int64
			query := ChangeQuery{FromRevision: expected[0], MaxChanges: maxChanges, Ranges: ranges}
			for stepCount := 0; query.FromRevision <= store.Revision(); stepCount++ {
				events, next, err := store.ReadChanges(query)
				// A watch reports next-1 as its progress.
				if err != nil || store.RevisionGaps().IsSkipped(next-1) || stepCount > len(expected)+len(store.RevisionGaps()) {
					t.Fatalf("step %d of %+v ended before revision %d with error %v", stepCount, query, next, err)
				}
				for _, event := range events {
					actual = append(actual, event.Kv.ModRevision)
				}
				query.FromRevision = next
			}
			if !slices.Equal(actual, expected) {
				t.Fatalf("%+v returned the revisions %v, expected %v", query, actual, expected)
			}
		}
	}
}

func TestRelocatorCrossesGap(t *testing.T) {
	store, _ := newStoreWithGaps(t, 1)
	relocator := store.NewRelocator(func(uint64) bool { return false }, store.log.write)
	store.SkipRevisions(store.Revision() + testGapLength)
	store.mustApply(t, makePut("key/0", "value"))
	for range 4 {
		isDone, err := relocator.Step()
		require.NoError(t, err)
		if isDone {
			return
		}
	}
	t.Fatalf("the relocator is at revision %d of %d after 4 steps", relocator.nextRevision, store.Revision())
}

func TestCompactionInsideGapLeavesReadableCompactRevision(t *testing.T) {
	store, revisions := newStoreWithGaps(t, 4)
	gap := store.RevisionGaps()[0]
	require.NoError(t, store.Compact(gap.Last+1000))
	store.trim()
	response, err := store.Range(&pb.RangeRequest{Key: []byte("key/0"), RangeEnd: []byte("key/2"), Revision: store.CompactRevision()})
	if store.CompactRevision() != gap.Next || err != nil || len(response.Kvs) != 2 || store.Stats().Versions != int64(len(revisions)-2) {
		t.Fatalf("compact revision %d has %v and error %v, with %d versions; expected revision %d", store.CompactRevision(), response, err, store.Stats().Versions, gap.Next)
	}
}

func TestGapBeyondLimitCompactsOldestOne(t *testing.T) {
	store := newTestStore(t, Config{})
	for range MaxRevisionGaps {
		store.mustApply(t, makePut("key", "value"))
		store.SkipRevisions(store.Revision() + 1e9)
	}
	oldest := store.RevisionGaps()[0]
	if store.CompactRevision() != noCompaction {
		t.Fatalf("%d gaps compacted at revision %d", MaxRevisionGaps, store.CompactRevision())
	}
	store.SkipRevisions(store.Revision() + 1e9)
	_, _, err := store.ReadChanges(ChangeQuery{FromRevision: oldest.Last, IncludesCompacted: true})
	if len(store.RevisionGaps()) != MaxRevisionGaps || store.CompactRevision() != oldest.Next || !errors.Is(err, rpctypes.ErrGRPCCompacted) {
		t.Fatalf("%d gaps, compact revision %d and error %v; expected compact revision %d", len(store.RevisionGaps()), store.CompactRevision(), err, oldest.Next)
	}
}

func FuzzReadRevisionGaps(f *testing.F) {
	f.Add(AppendRevisionGaps(nil, RevisionGaps{{5, 100}, {100, testGapLength}}), int64(50))
	f.Fuzz(func(t *testing.T, data []byte, revision int64) {
		gaps := ReadRevisionGaps(wire.NewReader(data), testGapLength)
		if decoded := ReadRevisionGaps(wire.NewReader(AppendRevisionGaps(nil, gaps)), testGapLength); !slices.Equal(decoded, gaps) {
			t.Fatalf("a round trip changed %v to %v", gaps, decoded)
		}
		if rounded := gaps.RoundUp(revision); rounded < revision || gaps.IsSkipped(rounded) {
			t.Fatalf("RoundUp(%d) is %d in %v", revision, rounded, gaps)
		}
	})
}
