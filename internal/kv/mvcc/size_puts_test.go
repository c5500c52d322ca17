package mvcc

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestMeasuredMemoryCoversTheResponse(t *testing.T) {
	wrapRange := func(request *pb.RangeRequest) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
	}
	newest := wrapRange(&pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("c"), Limit: 1, SortTarget: pb.RangeRequest_MOD, SortOrder: pb.RangeRequest_DESCEND})
	var puts, ranges []*pb.RequestOp
	for i := range 50 {
		puts = append(puts, makePut(fmt.Sprint("k", i, strings.Repeat("x", 1000)), ""))
		ranges = append(ranges, wrapRange(&pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l")}))
	}
	for name, operations := range map[string][]*pb.RequestOp{"newest key": {newest}, "own puts": append(puts, ranges...)} {
		store := newTestStore(t, Config{})
		store.mustApply(t, makePut("a", ""))
		store.mustApply(t, makePut("b", strings.Repeat("v", 100_000)))
		cost := store.MeasureTxn(nil, &pb.TxnRequest{Success: operations})
		response, err := store.apply(&pb.TxnRequest{Success: operations})
		require.NoError(t, err)
		if encodedBytes := int64(proto.Size(response)); cost.MemoryBytes < encodedBytes {
			t.Errorf("%s: MemoryBytes = %d for a response of %d bytes", name, cost.MemoryBytes, encodedBytes)
		}
	}
}

func TestApplierCostCountsKeptValuesAndIsNeverNegative(t *testing.T) {
	const valueBytes = 100 << 10
	store := newTestStore(t, Config{})
	for i := range 1000 {
		store.mustApply(t, makePut(fmt.Sprint("a", i), ""))
	}
	store.mustApply(t, makePut("b", strings.Repeat("v", valueBytes)))
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("b"), IgnoreValue: true}}}
	get := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("z"), Revision: 2}}}
	for _, operations := range [][]*pb.RequestOp{{put}, {get, put}} {
		if cost := store.MeasureTxn(nil, &pb.TxnRequest{Success: operations}); cost.ApplierBytes < valueBytes {
			t.Errorf("%v: ApplierBytes = %d, expected at least %d", operations, cost.ApplierBytes, valueBytes)
		}
	}
}

func TestApplierCostOfFilteredRangeCoversTheSearchForOneMoreMatch(t *testing.T) {
	const keyCount = 1000
	store := newTestStore(t, Config{})
	for i := range keyCount {
		store.mustApply(t, makePut(fmt.Sprint("a", i), ""))
	}
	get := &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b"), Limit: 1, MaxModRevision: 2}
	cost := store.MeasureTxn(nil, &pb.TxnRequest{Success: []*pb.RequestOp{makePut("b", ""), {Request: &pb.RequestOp_RequestRange{RequestRange: get}}}})
	if cost.ApplierBytes < keyCount*bytesPerWork {
		t.Errorf("ApplierBytes = %d, expected at least %d", cost.ApplierBytes, keyCount*bytesPerWork)
	}
}

func TestApplierCostOfEarlierCountCoversDeletedKeys(t *testing.T) {
	const keyCount = 1000
	store := newTestStore(t, Config{})
	for i := range keyCount {
		store.mustApply(t, makePut(fmt.Sprint("a", i), ""))
	}
	count := &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b"), CountOnly: true, Revision: store.Revision()}
	store.mustApply(t, &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: count.Key, RangeEnd: count.RangeEnd}}})
	cost := store.MeasureTxn(nil, &pb.TxnRequest{Success: []*pb.RequestOp{makePut("b", ""), {Request: &pb.RequestOp_RequestRange{RequestRange: count}}}})
	if cost.ApplierBytes < keyCount*bytesPerWork {
		t.Errorf("ApplierBytes = %d, expected at least %d", cost.ApplierBytes, keyCount*bytesPerWork)
	}
}
