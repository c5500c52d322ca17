package mvcc

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestRangeCompareIsChargedForEachValueDespiteLargeOperand(t *testing.T) {
	const keyCount, valueBytes = 100, 64 << 10
	store, value := newTestStore(t, Config{}), strings.Repeat("v", valueBytes)
	for index := range keyCount {
		store.mustApply(t, makePut(fmt.Sprint("key/", index), value))
	}
	request := &pb.TxnRequest{Success: []*pb.RequestOp{makePut("other", "")}, Compare: []*pb.Compare{
		{Key: []byte("key/"), RangeEnd: []byte("key0"), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(value)}},
	}}
	estimatedWork := store.MeasureTxn(nil, request).ApplierBytes / bytesPerWork
	var budget EntryBudget
	_, err := store.ApplyTxn(AppendTxn(nil, request), 0, ApplyOptions{Budget: &budget})
	require.NoError(t, err)
	if minWork := int64(keyCount * valueBytes / bytesPerWork); budget.usedWork < minWork || budget.usedWork > estimatedWork {
		t.Errorf("the charge is %d, expected %d to %d", budget.usedWork, minWork, estimatedWork)
	}
}

// makeCopies returns stores with the keys of s: after an import, a backfill, a restart, and the loss of every value.
func (s testStore) makeCopies(t *testing.T) map[string]testStore {
	copies := map[string]testStore{"imported": newTestStore(t, Config{BatchKeys: 2}), "backfilled": newTestStore(t, Config{})}
	for _, receiver := range copies {
		receiver.transferWithPlaceholders(t, s, receiver.transfer.MakeImportRequest())
	}
	copies["backfilled"].backfillWithPlaceholders(t, s)
	copies["restarted"] = s.restartWithoutLengths(t)
	view, exported := s.OpenView(), newTestStore(t, Config{})
	exported.log.data = make([]byte, len(s.log.data))
	copies["exported"] = exported.loadCheckpoint(t, writeCheckpoint(view))
	copies["exported"].SetPeers(NoPeers{})
	return copies
}

func TestChargedWorkIsEqualAfterImportRestartAndLossOfValues(t *testing.T) {
	random, source := rand.New(rand.NewPCG(6, 0)), newTestStore(t, Config{})
	drawKey := func() []byte { return fmt.Append(nil, random.IntN(10), strings.Repeat("k", random.IntN(2)*3000)) }
	drawValue := func() string { return strings.Repeat("v", []int{0, 2000, 40_000, 40_000, 40_000}[random.IntN(5)]) }
	drawRange := func() *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{
			Key: drawKey(), RangeEnd: drawKey(), Limit: random.Int64N(3), CountOnly: random.IntN(4) == 0, SortTarget: pb.RangeRequest_SortTarget(random.IntN(2) * random.IntN(5)),
			MinModRevision: random.Int64N(2) * (source.Revision() - random.Int64N(20)), Revision: random.Int64N(2) * (source.Revision() - random.Int64N(5)),
		}}}
	}
	var copies map[string]testStore
	var rejectedCount, lostCompareCount int
	for round := range 600 {
		if round%30 == 0 {
			for range 15 {
				source.mustApply(t, makePut(string(drawKey()), drawValue()))
			}
			_ = source.Compact(source.Revision() - 10) // The first revisions are too low.
			for _, store := range copies {
				store.Close()
			}
			copies = source.makeCopies(t)
		}
		request := &pb.TxnRequest{Success: []*pb.RequestOp{makeDelete(string(drawKey()), ""), drawRange()}, Failure: []*pb.RequestOp{drawRange(), makePut(string(drawKey()), drawValue())}}
		compare := &pb.Compare{Key: drawKey(), Result: pb.Compare_CompareResult(random.IntN(4)), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(drawValue())}}
		if random.IntN(4) > 0 {
			compare.RangeEnd = drawKey()
		}
		request.Compare = slices.Repeat([]*pb.Compare{compare}, 1+random.IntN(12))
		encoded, earlierWork := AppendTxn(nil, request), maxEntryWork-random.Int64N(2*minTxnWork)
		applyTo := func(store testStore, options ApplyOptions) (EntryBudget, error) {
			options.Budget = &EntryBudget{earlierWork}
			address, _ := store.log.write(encoded)
			result, err := store.ApplyTxn(encoded, address, options)
			result.Release()
			return *options.Budget, err
		}
		var recorded CompareResults
		expectedBudget, expectedErr := applyTo(source, ApplyOptions{DigestPolicy: DigestProvesInequality, CompareResults: &recorded})
		if expectedBudget.usedWork-earlierWork >= minTxnWork && expectedErr != nil {
			rejectedCount++
		}
		for name, store := range copies {
			options := ApplyOptions{NeedsResponse: true, DigestPolicy: DigestProvesInequality}
			if store.PrepareTxn(encoded, options.DigestPolicy, CompareHints{}) != nil {
				if options.DigestPolicy = DigestAssumesEquality; store.PrepareTxn(encoded, options.DigestPolicy, CompareHints{}) == nil {
					lostCompareCount++
				} else {
					options.CompareResults = &CompareResults{Encoded: recorded.Encoded, IsReplayed: true}
				}
			}
			if budget, err := applyTo(store, options); budget != expectedBudget || !errors.Is(err, expectedErr) || store.Hash() != source.Hash() {
				t.Fatalf("round %d, %s store: error %v and %+v, expected %v, %+v and an equal hash", round, name, err, budget, expectedErr, expectedBudget)
			}
		}
	}
	if rejectedCount < 10 || lostCompareCount < 50 {
		t.Errorf("%d transactions exceeded the budget and %d compared a lost value, expected at least 10 and 50", rejectedCount, lostCompareCount)
	}
}
