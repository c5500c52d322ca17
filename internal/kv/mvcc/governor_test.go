package mvcc

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/testing/require"
)

type testGovernor struct {
	err        error
	batchCount int
	sortBytes  int64
}

func (g *testGovernor) PaceScan(int) error {
	g.batchCount++
	return g.err
}

func (g *testGovernor) ReserveSort(cost Cost) error {
	g.sortBytes += cost.MemoryBytes
	return nil
}

const governedKeyCount = 20_000

func newGovernedStore(t *testing.T) testStore {
	store := newTestStore(t, Config{})
	for i := range governedKeyCount {
		store.mustApply(t, makePut(fmt.Sprint("key/", i), "value"))
	}
	return store
}

func TestScansAreReservedAndCanBeCanceled(t *testing.T) {
	store := newGovernedStore(t)
	for _, request := range []*pb.RangeRequest{
		{},
		{MaxModRevision: 1},
		{Limit: 1, SortOrder: pb.RangeRequest_DESCEND},
		{Limit: 1, SortOrder: pb.RangeRequest_DESCEND, SortTarget: pb.RangeRequest_VERSION},
		{Limit: 1, SortOrder: pb.RangeRequest_DESCEND, SortTarget: pb.RangeRequest_VALUE},
	} {
		request.Key, request.RangeEnd = []byte("key/"), []byte("key0")
		var before, after runtime.MemStats
		governor := new(testGovernor)
		runtime.ReadMemStats(&before)
		_, err := store.RangeInto(&Scratch{Governor: governor}, request)
		runtime.ReadMemStats(&after)
		require.NoError(t, err)
		allocatedBytes, reservedBytes := int64(after.TotalAlloc-before.TotalAlloc), store.MeasureRange(nil, request).MemoryBytes+governor.sortBytes
		if allocatedBytes > reservedBytes+maxBufferChunkBytes/2 {
			t.Errorf("request {%v} allocated %d bytes, but reserved %d", request, allocatedBytes, reservedBytes)
		}
		governor = &testGovernor{err: context.Canceled}
		if _, err := store.RangeInto(&Scratch{Governor: governor}, request); !errors.Is(err, context.Canceled) || governor.batchCount != 1 {
			t.Errorf("request {%v} ended with %v after %d batches, expected a cancellation after one", request, err, governor.batchCount)
		}
	}
}

func TestRangeComparesAreBounded(t *testing.T) {
	store := newGovernedStore(t)
	for _, target := range []pb.Compare_CompareTarget{pb.Compare_MOD, pb.Compare_VALUE} {
		for _, c := range []struct {
			compareCount, maxComparedKeys int
			isExcessive                   bool
			expected                      error
		}{{2, 2 * governedKeyCount, false, nil}, {3, 2 * governedKeyCount, false, ErrTxnTooExpensive}, {60, 0, true, nil}} {
			compare := &pb.Compare{Key: []byte("key/"), RangeEnd: []byte("key0"), Target: target, Result: pb.Compare_GREATER}
			request := &pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{compare}, c.compareCount), Success: []*pb.RequestOp{makePut("other", "")}}
			if cost := store.MeasureTxn(nil, request); (cost.ApplierBytes > MaxApplierBytes) != c.isExcessive {
				t.Errorf("%v %+v: the cost is %+v", target, c, cost)
			}
			revision := store.Revision()
			_, err := store.ApplyTxn(AppendTxn(nil, request), 0, ApplyOptions{MaxComparedKeys: c.maxComparedKeys})
			if !errors.Is(err, c.expected) || (store.Revision() > revision) != (err == nil) {
				t.Errorf("%v %+v: the error is %v, and the revision went from %d to %d", target, c, err, revision, store.Revision())
			}
		}
	}
}

func TestWaitingResultsHoldBoundedCopies(t *testing.T) {
	store, value := newTestStore(t, Config{}), make([]byte, 1<<20)
	rand.Read(value)
	store.mustApply(t, makePut("key", string(value)))
	encoded := AppendTxn(nil, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("key")}}}}})
	var results []*Result
	copiedBytes := 0
	for range 100 {
		result, err := store.ApplyTxn(encoded, 0, ApplyOptions{NeedsResponse: true})
		require.NoError(t, err)
		results, copiedBytes = append(results, result), copiedBytes+len(result.steps[1].items[0].stored)
	}
	if copiedBytes > maxResultBytes+2*len(value) {
		t.Errorf("the results hold %d bytes, expected about %d", copiedBytes, maxResultBytes)
	}
	for i, result := range results {
		measuredBytes := result.MeasureResponse().MemoryBytes
		response, err := result.Response()
		require.NoError(t, err)
		if measuredBytes < int64(len(value)) || !slices.Equal(response.Responses[0].GetResponseRange().Kvs[0].Value, value) {
			t.Fatalf("result %d has a wrong value, or %d bytes are less than its size", i, measuredBytes)
		}
	}
}
