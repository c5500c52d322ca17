package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestValidateTxn(t *testing.T) {
	type operations = []*pb.RequestOp
	both := func(success, failure *pb.RequestOp) *pb.RequestOp {
		return makeNested(&pb.TxnRequest{Success: operations{success}, Failure: operations{failure}})
	}
	putA, putB := makePut("a", ""), makePut("b", "")
	for name, test := range map[string]struct {
		branch   operations
		expected error
	}{
		"distinct puts":            {operations{putA, putB}, nil},
		"repeated put":             {operations{putA, putA}, rpctypes.ErrGRPCDuplicateKey},
		"put in deleted range":     {operations{putB, makeDelete("a", "c")}, rpctypes.ErrGRPCDuplicateKey},
		"put at range end":         {operations{putB, makeDelete("a", "b")}, nil},
		"put in unbounded range":   {operations{putB, makeDelete("a", "\x00")}, nil},
		"overlapping deletes":      {operations{makeDelete("a", "c"), makeDelete("b", "")}, nil},
		"put in exclusive nested":  {operations{both(putA, putA)}, nil},
		"put beside nested put":    {operations{both(putB, putA), putA}, rpctypes.ErrGRPCDuplicateKey},
		"put beside nested delete": {operations{putA, both(putB, makeDelete("a", ""))}, rpctypes.ErrGRPCDuplicateKey},
		"empty key":                {operations{makePut("", "")}, rpctypes.ErrGRPCEmptyKey},
		"empty operation":          {operations{{}}, rpctypes.ErrGRPCKeyNotFound},
		"nested over the limit":    {operations{putA, putB, both(makePut("c", ""), makePut("c", ""))}, rpctypes.ErrGRPCTooManyOps},
	} {
		if err := ValidateTxn(&pb.TxnRequest{Failure: test.branch}, 3); !errors.Is(err, test.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, test.expected)
		}
	}
}

func TestRecentHistoryIsResidentAndOldHistoryIsVerified(t *testing.T) {
	store := newTestStore(t, Config{RecentHistoryBytes: 2 * minRecentValueCost})
	for i := range 5 {
		store.mustApply(t, makePut("a", fmt.Sprint("value", i)))
	}
	clear(store.log.data)
	events, _, err := store.ReadChanges(ChangeQuery{FromRevision: 5, Select: func([]byte) (bool, bool) { return true, true }})
	if err != nil || string(events[0].PrevKv.Value) != "value2" || store.log.readCount != 0 {
		t.Fatalf("events = %v, error = %v, disk reads = %d", events, err, store.log.readCount)
	}
	_, err = store.Range(&pb.RangeRequest{Key: []byte("a"), Revision: 3})
	if !errors.Is(err, ErrCorrupted) {
		t.Fatalf("error = %v, expected %v", err, ErrCorrupted)
	}
}

func TestLoadValuesReadsSpans(t *testing.T) {
	store := newTestStore(t, Config{})
	for i := range 100 {
		store.mustApply(t, makePut(fmt.Sprint(i), "value"))
	}
	store = store.restart(t)
	for store.Stats().IsLoadingValues {
		_, err := store.LoadValuesStep()
		require.NoError(t, err)
	}
	response, err := store.Range(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
	if err != nil || len(response.Kvs) != 100 || store.log.readCount != 1 {
		t.Fatalf("%d keys, error = %v, disk reads = %d", len(response.GetKvs()), err, store.log.readCount)
	}
}

func TestRetainHistoryDelaysTrimming(t *testing.T) {
	store := newTestStore(t, Config{})
	store.RetainHistory(2)
	for range 4 {
		store.mustApply(t, makePut("a", "value"))
	}
	require.NoError(t, store.Compact(5))
	store.trim()
	query := ChangeQuery{FromRevision: 2, IncludesCompacted: true}
	if events, _, err := store.ReadChanges(query); err != nil || len(events) != 4 {
		t.Fatalf("events = %v, error = %v", events, err)
	}
	store.RetainHistory(6)
	store.trim()
	_, _, err := store.ReadChanges(query)
	requireSameOutcome(t, nil, nil, nil, err, rpctypes.ErrGRPCCompacted)
}

func TestLargePreviousValuesAreFetchedOffTheApplier(t *testing.T) {
	store := newTestStore(t, Config{RecentHistoryBytes: 1})
	value := make([]byte, 3<<19)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	store.mustApply(t, makePut("a", string(value)), makePut("b", string(value)), makePut("c", strings.Repeat("c", len(value))))
	operation := makeDelete("a", "d")
	operation.GetRequestDeleteRange().PrevKv = true
	response, err := store.apply(&pb.TxnRequest{Success: []*pb.RequestOp{operation}})
	require.NoError(t, err)
	previous := response.Responses[0].GetResponseDeleteRange().PrevKvs
	if !bytes.Equal(previous[0].Value, value) || !bytes.Equal(previous[1].Value, value) || bytes.Count(previous[2].Value, []byte("c")) != len(value) {
		t.Fatal("a previous value differs")
	}
}

func TestSortWithLimitOverManyKeys(t *testing.T) {
	const keyCount = 2*maxSortExcess + 1000
	store := New(Config{})
	defer store.Close()
	for i := range keyCount {
		_, err := store.ApplyTxn(AppendPut(nil, &pb.PutRequest{Key: fmt.Appendf(nil, "%06d", i)}), 0, ApplyOptions{})
		require.NoError(t, err)
	}
	for order, expectedKey := range map[pb.RangeRequest_SortOrder]int{pb.RangeRequest_ASCEND: 0, pb.RangeRequest_DESCEND: keyCount - 1} {
		response, err := store.Range(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Limit: 1, SortOrder: order, SortTarget: pb.RangeRequest_CREATE})
		if err != nil || response.Count != keyCount || !response.More || string(response.Kvs[0].Key) != fmt.Sprintf("%06d", expectedKey) {
			t.Fatalf("order %v: response = %v, error = %v", order, response, err)
		}
	}
}

// Every revision rewrites or deletes all keys, and every operation yields at
// each key, so a reader that saw part of a revision would find a mixture.
func TestReadersSeeWholeRevisionsDuringWritesAndTrimming(t *testing.T) {
	const keyCount = 40
	store := newTestStore(t, Config{BatchKeys: 1, RecentHistoryBytes: 1})
	var isFinished atomic.Bool
	var group sync.WaitGroup
	defer group.Wait()
	defer isFinished.Store(true)
	for _, limit := range []int64{0, 5} {
		group.Go(func() {
			for !isFinished.Load() {
				response, err := store.Range(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Limit: limit})
				if err != nil || response.Count != min(1, (response.Header.Revision-1)%3)*keyCount {
					t.Errorf("response = %v, error = %v", response, err)
					return
				}
				for _, keyValue := range response.Kvs {
					if string(keyValue.Value) != fmt.Sprint(response.Header.Revision) {
						t.Errorf("%v at revision %d", keyValue, response.Header.Revision)
					}
				}
			}
		})
	}
	group.Go(func() {
		for !isFinished.Load() {
			store.TrimStep()
		}
	})
	for revision := int64(2); revision < 300; revision++ {
		operations := []*pb.RequestOp{makeDelete("\x00", "\x00")}
		if (revision-1)%3 != 0 {
			operations = nil
			for i := range keyCount {
				operations = append(operations, makePut(fmt.Sprint(i), fmt.Sprint(revision)))
			}
		}
		store.mustApply(t, operations...)
		require.NoError(t, store.Compact(revision))
	}
}

func TestClosedStoreFailsReads(t *testing.T) {
	store := newTestStore(t, Config{})
	store.mustApply(t, makePut("a", "value"))
	store.Close()
	_, err := store.Range(&pb.RangeRequest{Key: []byte("a")})
	requireSameOutcome(t, nil, nil, nil, err, rpctypes.ErrGRPCStopped)
}

func TestKeptLockIsBoundedAndReleased(t *testing.T) {
	store := New(Config{})
	defer store.Close()
	unlockedCount := 0
	for range maxKeptLockWork {
		_, err := store.ApplyTxn(AppendPut(nil, &pb.PutRequest{Key: []byte("a")}), 0, ApplyOptions{KeepsLock: true})
		require.NoError(t, err)
		if store.mutex.TryRLock() {
			store.mutex.RUnlock()
			unlockedCount++
		}
	}
	store.ReleaseLock()
	if versions := store.Stats().Versions; unlockedCount == 0 || unlockedCount > 4 || versions != maxKeptLockWork {
		t.Fatalf("unlocked %d times in %d transactions", unlockedCount, versions)
	}
}

func TestQuotaUsageExcludesValuesDeletedAtCompactRevision(t *testing.T) {
	store := newTestStore(t, Config{})
	value := make([]byte, 4096)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	store.mustApply(t, makePut("a", string(value)))
	store.mustApply(t, makeDelete("a", ""))
	if usage := store.Stats().GetQuotaUsage().RetainedBytes; usage < 4096 {
		t.Fatalf("usage = %d before the compaction, expected the deleted value to count", usage)
	}
	for _, key := range []string{"b", "c"} {
		require.NoError(t, store.Compact(store.Revision()))
		store.trim()
		store.mustApply(t, makePut(key, "value"))
		if stats := store.Stats(); stats.GetQuotaUsage().RetainedBytes > 200 || key == "c" && stats.BoundaryBytes != 0 {
			t.Errorf("after the put of %q: usage = %d, stats = %+v", key, stats.GetQuotaUsage().RetainedBytes, stats)
		}
	}
}
