package mvcc

import (
	"fmt"
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/testing/require"
)

func formatOrderedKey(index int) string { return fmt.Sprintf("key/%05d", index) }

func makePrefixRequest(revision int64) *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte("key/"), RangeEnd: []byte("key0"), Revision: revision}
}

func newOrderedStore(t *testing.T, keyCount int) testStore {
	store := newTestStore(t, Config{BatchKeys: 2 * maxNodeEntries})
	for index := range keyCount {
		store.mustApply(t, makePut(formatOrderedKey(index), "value"))
	}
	return store
}

func TestRangeDoesNotScanDeletedKeys(t *testing.T) {
	const keyCount = 20_000
	store := newOrderedStore(t, keyCount)
	store.mustApply(t, makeDelete("key/", formatOrderedKey(keyCount-1)))
	pinnedRevision := store.Revision()
	store.mustApply(t, makeDelete(formatOrderedKey(keyCount-1), ""), makePut(formatOrderedKey(keyCount), "value"))
	for _, subject := range []testStore{store, store.restart(t)} {
		for _, revision := range []int64{0, pinnedRevision} {
			governor, request := new(testGovernor), makePrefixRequest(revision)
			scratch := &Scratch{Governor: governor}
			subject.MeasureRange(scratch, request)
			response, err := subject.RangeInto(scratch, request)
			require.NoError(t, err)
			require.NoError(t, subject.RangeStreamInto(func() *Scratch { return scratch }, request, func(*pb.RangeResponse) error { return nil }))
			if len(response.Kvs) != 1 || governor.batchCount > 0 {
				t.Errorf("revision %d: %d keys after %d batches, expected one key and no complete batch", revision, len(response.Kvs), governor.batchCount)
			}
		}
	}
}

// yieldGovernor runs a function whenever a scan has released the lock.
type yieldGovernor func()

func (g yieldGovernor) PaceScan(int) error     { g(); return nil }
func (g yieldGovernor) ReserveSort(Cost) error { return nil }

func TestRangeReturnsKeysThatAreDeletedDuringItsScan(t *testing.T) {
	const keyCount = 5000
	store := newOrderedStore(t, keyCount)
	governor := yieldGovernor(func() { store.mustApply(t, makeDelete("key/", "key0")) })
	response, err := store.RangeInto(&Scratch{Governor: governor}, makePrefixRequest(0))
	require.NoError(t, err)
	if len(response.Kvs) != keyCount || store.Stats().Keys != 0 {
		t.Fatalf("the range has %d keys and the store %d, expected %d and 0", len(response.Kvs), store.Stats().Keys, keyCount)
	}
}

// Inserts split the tree's nodes, and trimming merges them.
func TestEarlierRevisionsKeepTheirKeysAcrossSplitsAndMerges(t *testing.T) {
	const keyCount, roundCount = 12_000, 60
	random := rand.New(rand.NewPCG(1, 0))
	store := newTestStore(t, Config{})
	var revisions, expectedCounts []int64
	for round := range roundCount {
		first := random.IntN(keyCount)
		for range 1000 {
			store.mustApply(t, makePut(formatOrderedKey(first+random.IntN(3000)), "value"))
		}
		revisions, expectedCounts = append(revisions, store.Revision()), append(expectedCounts, store.Stats().Keys)
		first = random.IntN(keyCount)
		store.mustApply(t, makeDelete(formatOrderedKey(first), formatOrderedKey(first+random.IntN(keyCount))))
		if round%3 == 2 {
			revisions, expectedCounts = revisions[len(revisions)-2:], expectedCounts[len(expectedCounts)-2:]
			require.NoError(t, store.Compact(revisions[0]))
			store.trim()
		}
		if round%10 == 9 {
			store = store.restart(t)
		}
		for i, revision := range revisions {
			response, err := store.Range(makePrefixRequest(revision))
			require.NoError(t, err)
			if int64(len(response.Kvs)) != expectedCounts[i] {
				t.Fatalf("round %d: revision %d has %d keys, expected %d", round, revision, len(response.Kvs), expectedCounts[i])
			}
		}
	}
}
