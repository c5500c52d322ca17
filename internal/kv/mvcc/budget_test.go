package mvcc

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/testing/require"
)

func makeGovernedRange(request *pb.RangeRequest) *pb.RequestOp {
	request.Key, request.RangeEnd = []byte("key/"), []byte("key0")
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

func makeRangesAndPut(request *pb.RangeRequest, rangeCount int) *pb.TxnRequest {
	return &pb.TxnRequest{Success: append(slices.Repeat([]*pb.RequestOp{makeGovernedRange(request)}, rangeCount), makePut("other", ""))}
}

// The stores differ in everything that members may differ in. The last has no budget, and so reads every compared value.
func TestChargedWorkIsEqualOnAllMembers(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 0))
	stores := []testStore{newTestStore(t, Config{}), newTestStore(t, Config{BatchKeys: 3, RecentHistoryBytes: 1}), newTestStore(t, Config{}), newTestStore(t, Config{})}
	const trimmingIndex, replayingIndex, unlimitedIndex = 1, 2, 3
	drawKey := func() []byte { return fmt.Append(nil, random.IntN(30), strings.Repeat("k", random.IntN(2)*3000)) }
	drawValue := func() string { return strings.Repeat("v", random.IntN(4)*2000) }
	var totalWork int64
	for round := range 3000 {
		compare := &pb.Compare{Key: drawKey(), RangeEnd: drawKey(), Result: pb.Compare_CompareResult(random.IntN(4)), TargetUnion: &pb.Compare_Version{Version: 3}}
		if random.IntN(3) > 0 {
			compare.Target, compare.TargetUnion = pb.Compare_VALUE, &pb.Compare_Value{Value: []byte(drawValue())}
		}
		read := &pb.RangeRequest{Key: drawKey(), RangeEnd: drawKey(), Limit: random.Int64N(3), MinModRevision: random.Int64N(2), Revision: random.Int64N(2) * stores[0].Revision()}
		encoded := AppendTxn(nil, &pb.TxnRequest{
			Compare: []*pb.Compare{compare}, Success: []*pb.RequestOp{makeDelete(string(drawKey()), "")},
			Failure: []*pb.RequestOp{makePut(string(drawKey()), drawValue()), {Request: &pb.RequestOp_RequestRange{RequestRange: read}}},
		})
		earlierWork := maxEntryWork - random.Int64N(3)*minTxnWork
		var firstBudget EntryBudget
		var firstErr error
		var recorded CompareResults
		for index, store := range stores {
			budget := EntryBudget{earlierWork}
			options := ApplyOptions{NeedsResponse: index == 0, Budget: &budget}
			switch index {
			case 0:
				options.CompareResults = &recorded
			case replayingIndex:
				options.CompareResults = &CompareResults{Encoded: recorded.Encoded, IsReplayed: true}
			case unlimitedIndex:
				if options.Budget = nil; firstErr != nil {
					continue
				}
			}
			address, _ := store.log.write(encoded)
			_, err := store.ApplyTxn(encoded, address, options)
			if index == 0 {
				firstBudget, firstErr = budget, err
			} else if !errors.Is(err, firstErr) || store.Hash() != stores[0].Hash() || index != unlimitedIndex && budget != firstBudget {
				t.Fatalf("round %d, store %d: error %v and %+v, expected %v, %+v and an equal hash", round, index, err, budget, firstErr, firstBudget)
			}
		}
		totalWork += firstBudget.usedWork - earlierWork
		_ = stores[trimmingIndex].Compact(stores[0].Revision()) // The revision may be compacted already.
		stores[trimmingIndex].trim()
	}
	if totalWork < 100_000 {
		t.Errorf("the transactions were charged %d, expected at least 100000", totalWork)
	}
}

func TestFutureRevisionIsMeasuredAsTheCurrentOne(t *testing.T) {
	store := newGovernedStore(t)
	for _, isWrite := range []bool{false, true} {
		var costs []Cost
		for _, revision := range []int64{store.Revision(), store.Revision() + 1} {
			request := makeRangesAndPut(&pb.RangeRequest{Revision: revision}, 2)
			if !isWrite {
				request.Success = request.Success[:2]
			}
			costs = append(costs, store.MeasureTxn(nil, request))
		}
		if costs[0] != costs[1] || costs[0].MemoryBytes == 0 {
			t.Errorf("isWrite=%t: the costs are %+v, expected equal ones above 0", isWrite, costs)
		}
	}
}

func TestReadOnlyTxnEndsAtItsReservation(t *testing.T) {
	request := &pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{makeGovernedRange(&pb.RangeRequest{})}, 8)}
	store := newGovernedStore(t)
	reservedBytes := store.MeasureTxn(nil, request).GetTotalBytes()
	_, err := store.ReadTxnInto(&Scratch{MaxResponseBytes: reservedBytes}, request)
	require.NoError(t, err)
	_, err = store.ReadTxnInto(&Scratch{MaxResponseBytes: 1}, request)
	if excess, isExceeded := errors.AsType[*ReservationError](err); !isExceeded || excess.MinCost.GetTotalBytes() > reservedBytes/8 {
		t.Errorf("the read ended with %v, expected a ReservationError after its first range", err)
	}
}

// No EntryBudget counts deleted keys, and a cluster below version 5 has none.
func TestRangesOfHistoryFailOnlyTheResponse(t *testing.T) {
	for name, test := range map[string]struct {
		config  Config
		request *pb.RangeRequest
	}{
		"memory": {Config{MemoryBytes: 32 << 20}, &pb.RangeRequest{}},
		"work":   {Config{}, &pb.RangeRequest{MaxModRevision: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			store := newTestStore(t, test.config)
			for index := range governedKeyCount {
				store.mustApply(t, makePut(fmt.Sprint("key/", index), ""))
			}
			test.request.Revision = store.Revision()
			store.mustApply(t, makeDelete("key/", "key0"))
			_, err := store.apply(makeRangesAndPut(test.request, 2))
			require.NoError(t, err)

			request, revision := makeRangesAndPut(test.request, 250), store.Revision()
			if _, err := store.apply(request); status.Code(err) != codes.Unavailable || store.Revision() != revision+1 {
				t.Errorf("the error is %v at revision %d, expected a committed write without a response", err, store.Revision())
			}
			if _, err := store.RepeatTxn(AppendTxn(nil, request), revision+1, true).Response(); status.Code(err) != codes.Unavailable {
				t.Errorf("the repetition ended with %v, expected no response", err)
			}
			request.Success[250] = makeDelete("absent", "")
			if _, err := store.apply(request); !errors.Is(err, ErrTxnTooExpensive) {
				t.Errorf("without a change, the error is %v, expected %v", err, ErrTxnTooExpensive)
			}
		})
	}
}

func TestWaitingResultsHoldBoundedItems(t *testing.T) {
	const memoryBytes = 32 << 20
	store := newTestStore(t, Config{MemoryBytes: memoryBytes})
	for index := range governedKeyCount {
		store.mustApply(t, makePut(fmt.Sprint("key/", index), ""))
	}
	var results []*Result
	var itemBytes int64
	for range 30 {
		result, err := store.ApplyTxn(AppendTxn(nil, makeRangesAndPut(&pb.RangeRequest{}, 1)), 0, ApplyOptions{NeedsResponse: true})
		require.NoError(t, err)
		if results = append(results, result); result.err == nil {
			itemBytes += int64(len(result.steps[1].items)) * sortItemBytes
		}
	}
	if itemBytes == 0 || itemBytes > memoryBytes/waitingItemsDivisor {
		t.Errorf("the results hold %d bytes, expected 1 to %d", itemBytes, memoryBytes/waitingItemsDivisor)
	}
	for _, result := range results {
		result.Release()
	}
	_, err := store.apply(makeRangesAndPut(&pb.RangeRequest{}, 1))
	require.NoError(t, err)
}

func TestMergedComparesHaveEachKeyOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 0))
	keys := [][]byte{{0}, {1}, {1, 0}, {2}, {3}, {4}}
	for range 10_000 {
		compares := make([]comparison, random.IntN(5))
		for index := range compares {
			compares[index].keys = keyrange.Range{Key: keys[random.IntN(len(keys))], End: keys[random.IntN(len(keys))][:random.IntN(2)]}
		}
		merged := mergeComparedKeys(compares)
		for _, key := range keys {
			count := len(slices.DeleteFunc(slices.Clone(merged), func(keys keyrange.Range) bool { return !keys.Contains(key) }))
			if isCompared := slices.ContainsFunc(compares, func(c comparison) bool { return c.keys.Contains(key) }); count != int(getFlag(isCompared, 1)) {
				t.Fatalf("key %v is in %d of the ranges %v, which were merged from %+v", key, count, merged, compares)
			}
		}
	}
}

func TestComparisonSkipsVerificationOnlyOfFarLongerKeys(t *testing.T) {
	store, longKey := newTestStore(t, Config{}), strings.Repeat("m", 2*maxUncomparedKeyBytes)
	store.mustApply(t, makePut(longKey, ""))
	store.getKey(store.findKey([]byte(longKey)))[len(longKey)-1] ^= 1
	store.mustApply(t, makeDelete("a", "b"))
	_, err := store.Range(&pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b")})
	require.NoError(t, err)
	defer func() {
		if recover() == nil {
			t.Error("the lookup of a key of the same length did not detect the corruption")
		}
	}()
	store.tree.countLiveBelow([]byte(longKey))
}
