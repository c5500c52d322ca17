package mvcc

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/testing/require"
)

// compactAwayValue supersedes the value of "key", which is only in the log, and frees it unless it is pinned.
func compactAwayValue(t *testing.T, store testStore) {
	store.mustApply(t, makePut("key", "second"))
	store.mustApply(t, makePut("key", "third"))
	require.NoError(t, store.Compact(store.Revision()))
	store.trim()
	if store.fetcher.isDiscarded(changeID{revision: 2}) {
		clear(store.log.data)
	}
}

func TestCompactionKeepsTheValuesOfARunningRead(t *testing.T) {
	store := newTestStore(t, Config{})
	store.mustApply(t, makePut("key", "first"))
	store = store.restart(t)
	x, err := store.beginRead(nil)
	require.NoError(t, err)
	defer x.end()
	query := makeRangeQuery(&pb.RangeRequest{Key: []byte("key")})
	items, _, err := x.collectRange(&query, x.baseRevision)
	require.NoError(t, err)
	x.unlock()
	compactAwayValue(t, store)
	_, err = store.fetcher.makeKeyValues(items, true)
	require.NoError(t, err)
}

func TestCompactionKeepsThePreviousValuesOfAResult(t *testing.T) {
	store := newTestStore(t, Config{PinsResults: true})
	store.mustApply(t, makePut("key", "first"))
	store = store.restart(t)
	deletion := makeDelete("key", "")
	deletion.GetRequestDeleteRange().PrevKv = true
	result, err := store.ApplyTxn(AppendTxn(nil, &pb.TxnRequest{Success: []*pb.RequestOp{deletion}}), 0, ApplyOptions{NeedsResponse: true})
	require.NoError(t, err)
	compactAwayValue(t, store)
	_, err = result.Response()
	require.NoError(t, err)
	store.trim()
	if !store.fetcher.isDiscarded(changeID{revision: 2}) {
		t.Error("the value is still pinned after Response")
	}
}

func TestAbandonedResultPinsNoHistoryForLong(t *testing.T) {
	for name, abandon := range map[string]func(*Result){"Release": (*Result).Release, "the timeout": func(*Result) { time.Sleep(resultPinTimeout + time.Second) }} {
		synctest.Test(t, func(t *testing.T) {
			store := newTestStore(t, Config{PinsResults: true})
			store.mustApply(t, makePut("key", "first"))
			store = store.restart(t)
			deletion := makeDelete("key", "")
			deletion.GetRequestDeleteRange().PrevKv = true
			result, err := store.ApplyTxn(AppendTxn(nil, &pb.TxnRequest{Success: []*pb.RequestOp{deletion}}), 0, ApplyOptions{NeedsResponse: true})
			require.NoError(t, err)
			compactAwayValue(t, store)
			abandon(result)
			store.trim()
			if !store.fetcher.isDiscarded(changeID{revision: 2}) {
				t.Errorf("the value is still pinned after %s", name)
			}
			result.Release()
		})
	}
}

func TestLeaseKeysIgnoreAnUnpublishedRevision(t *testing.T) {
	store := newTestStore(t, Config{})
	store.putWithLease(t, "a", 1)
	store.putWithLease(t, "b", 1)
	x, err := store.beginSession(modeApply)
	require.NoError(t, err)
	defer x.end()
	keyID := x.findKey([]byte("a"))
	x.moveLease(keyID, 1, 0)
	require.NoError(t, x.deleteKey(keyID))
	x.unlock()
	if keys := store.GetLeaseKeys(1); len(keys) != 2 {
		t.Errorf("GetLeaseKeys = %q in the middle of a delete, expected both keys", keys)
	}
}

func TestDeletedKeysCostAWriteNothing(t *testing.T) {
	store := newTestStore(t, Config{})
	for index := range 1000 {
		store.mustApply(t, makePut(fmt.Sprint("lock/", index), ""))
	}
	store.mustApply(t, makeDelete("lock/", "lock0"))
	oldest := &pb.RangeRequest{Key: []byte("lock/"), RangeEnd: []byte("lock0"), SortTarget: pb.RangeRequest_CREATE, SortOrder: pb.RangeRequest_ASCEND, Limit: 1}
	request := &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: oldest.Key, RangeEnd: oldest.RangeEnd}},
		Success: []*pb.RequestOp{makePut("lock/new", ""), {Request: &pb.RequestOp_RequestRange{RequestRange: oldest}}},
	}
	actual, expected := store.MeasureTxn(nil, request).ApplierBytes, newTestStore(t, Config{}).MeasureTxn(nil, request).ApplierBytes
	if actual != expected || actual > (1+copyWork)*bytesPerWork {
		t.Errorf("ApplierBytes = %d, expected that of the one new key, and %d as in an empty store", actual, expected)
	}
}
