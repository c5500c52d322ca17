package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/testing/require"
)

// modelChecker runs one seed. The subject is trimmed, relocated and restarted;
// the reference gets the same writes and no maintenance.
type modelChecker struct {
	appliedTxns []appliedTxn
	*testing.T
	generator
	model              *model
	subject, reference testStore
}

func TestStoreMatchesModel(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			c := modelChecker{
				T: t, generator: generator{Rand: random, keyCount: 3 << random.IntN(6)}, model: newModel(),
				subject:   newTestStore(t, Config{BatchKeys: 1 + random.IntN(8), StepBytes: 1 + random.IntN(600), RecentHistoryBytes: 1 + random.Int64N(2000)}),
				reference: newTestStore(t, Config{}),
			}
			for range 800 {
				c.revision = c.model.getRevision()
				c.runStep()
			}
			c.checkRebuild()
			c.checkNothingLeaks()
		})
	}
}

func (c *modelChecker) runStep() {
	switch choice := c.IntN(100); {
	case choice < 45:
		c.checkTxn(c.makeTxn(0))
	case choice < 65:
		c.checkRange()
	case choice < 77:
		c.checkChanges()
	case choice < 80:
		c.checkCompact(c.makeRevision(1))
	case choice < 82:
		leaseID := 1 + c.Int64N(3)
		expected := c.model.deleteLeaseKeys(leaseID)
		if actual := c.subject.GetLeaseKeys(leaseID); !slices.EqualFunc(actual, expected, bytes.Equal) || c.subject.DeleteLeaseKeys(leaseID) != len(expected) {
			c.Fatalf("keys of lease %d = %q, expected %q", leaseID, actual, expected)
		}
		c.reference.DeleteLeaseKeys(leaseID)
	case choice < 83:
		c.subject = c.subject.restart(c)
	case choice < 84:
		c.relocateAll()
	case choice < 87:
		requireSameHashes(c, c.subject.Store, c.reference.Store)
	default:
		c.subject.TrimStep()
		_, err := c.subject.LoadValuesStep()
		require.NoError(c, err)
	}
}

func requireSameHashes(t testing.TB, actual, expected *Store) {
	t.Helper()
	actualHash, actualErr := actual.HashKV(0)
	expectedHash, expectedErr := expected.HashKV(0)
	require.NoError(t, errors.Join(actualErr, expectedErr))
	if actualHash != expectedHash || actual.Hash() != expected.Hash() {
		t.Fatalf("HashKV = %+v, Hash = %x; expected %+v, %x", actualHash, actual.Hash(), expectedHash, expected.Hash())
	}
}

func (c *modelChecker) checkTxn(request *pb.TxnRequest) {
	previousRevision := c.model.getRevision()
	expected, expectedErr := c.model.applyTxn(request)
	if IsReadOnly(request) {
		var scratch Scratch
		defer scratch.Release()
		actual, err := c.subject.ReadTxnInto(&scratch, request)
		requireSameOutcome(c, request, actual, expected, err, expectedErr)
	}
	for _, store := range []testStore{c.subject, c.reference} {
		actual, err := store.apply(request)
		requireSameOutcome(c, request, actual, expected, err, expectedErr)
	}
	if expectedErr == nil {
		c.appliedTxns = append(c.appliedTxns, appliedTxn{request, expected, expected.Header.Revision > previousRevision})
		c.checkRepeat(c.appliedTxns[len(c.appliedTxns)-1])
		c.checkRepeat(c.appliedTxns[max(0, len(c.appliedTxns)-1-len(c.appliedTxns)%40)])
	}
}

type appliedTxn struct {
	request    *pb.TxnRequest
	response   *pb.TxnResponse
	hasChanges bool
}

// checkRepeat requires the first response. Only compacted history may make it unreadable.
func (c *modelChecker) checkRepeat(txn appliedTxn) {
	revision := txn.response.Header.Revision
	actual, err := c.subject.RepeatTxn(AppendTxn(nil, txn.request), revision, txn.hasChanges).Response()
	isComplex := func(operation *pb.RequestOp) bool {
		return operation.GetRequestTxn() != nil || operation.GetRequestRange().GetRevision() > 0
	}
	mayFail := revision <= c.subject.CompactRevision() || slices.ContainsFunc(slices.Concat(txn.request.Success, txn.request.Failure), isComplex)
	if err == nil || !mayFail {
		requireSameOutcome(c, txn.request, actual, txn.response, err, nil)
	}
}

func (c *modelChecker) checkRange() {
	request := c.makeRange()
	expected, expectedErr := c.model.readRange(request)
	var scratch Scratch
	defer scratch.Release()
	actual, err := c.subject.RangeInto(&scratch, request)
	requireSameOutcome(c, request, actual, expected, err, expectedErr)
	if ValidateRangeStream(request) != nil || keyrange.IsSingleChunk(request) {
		return
	}
	merged := &pb.RangeResponse{}
	reuseScratch := func() *Scratch {
		scratch.Release()
		return &scratch
	}
	err = c.subject.RangeStreamInto(reuseScratch, request, func(chunk *pb.RangeResponse) error {
		if merged.Header != nil || merged.Count != 0 || merged.More {
			c.Fatalf("a chunk followed %v", merged)
		}
		proto.Merge(merged, chunk)
		c.checkTxn(c.makeTxn(0))
		return nil
	})
	requireSameOutcome(c, request, merged, expected, err, expectedErr)
}

func (c *modelChecker) checkChanges() {
	keys := keyrange.Range{Key: c.makeKey(), End: c.makeRangeEnd(2)}
	query := ChangeQuery{
		FromRevision: max(c.makeRevision(1), 1), ToRevision: max(c.makeRevision(4), 0), MaxChanges: c.IntN(40), MaxBytes: c.IntN(2000),
		Select: func(key []byte) (bool, bool) { return keys.Contains(key), true }, IncludesCompacted: c.isOneIn(2),
	}
	if c.isOneIn(2) {
		query.Ranges = []keyrange.Range{keys, {Key: c.makeKey()}}
		query.MaxRangeKeys = int64(c.IntN(3) * c.IntN(20))
	}
	events, nextRevision, err := c.subject.ReadChanges(query)
	if query.FromRevision < c.model.compactRevision && (err != nil || !query.IncludesCompacted) {
		requireSameOutcome(c, nil, nil, nil, err, rpctypes.ErrGRPCCompacted)
		return
	}
	if nextRevision == query.FromRevision && nextRevision <= c.revision && query.ToRevision == 0 && query.MaxRangeKeys == 0 {
		c.Fatalf("no progress from revision %d", nextRevision)
	}
	expected := slices.DeleteFunc(slices.Concat(c.model.events[query.FromRevision:nextRevision]...), func(event *mvccpb.Event) bool {
		return !keys.Contains(event.Kv.Key)
	})
	requireSameOutcome(c, nil, &pb.WatchResponse{Events: events}, &pb.WatchResponse{Events: expected}, err, nil)
}

func (c *modelChecker) checkCompact(revision int64) {
	var expectedErr error
	switch {
	case revision <= c.model.compactRevision:
		expectedErr = rpctypes.ErrGRPCCompacted
	case revision > c.model.getRevision():
		expectedErr = rpctypes.ErrGRPCFutureRev
	default:
		c.model.compactRevision = revision
	}
	requireSameOutcome(c, nil, nil, nil, c.subject.Compact(revision), expectedErr)
	requireSameOutcome(c, nil, nil, nil, c.reference.Compact(revision), expectedErr)
}

// relocateAll moves every value, with writes in between, and erases the originals.
func (c *modelChecker) relocateAll() {
	log := c.subject.log
	end := uint64(len(log.data))
	relocator := c.subject.NewRelocator(func(address uint64) bool { return address < end }, log.write)
	for isDone := false; !isDone; {
		var err error
		isDone, err = relocator.Step()
		require.NoError(c, err)
		if c.isOneIn(8) {
			c.checkTxn(c.makeTxn(0))
		}
	}
	clear(log.data[:end])
}

func (c *modelChecker) checkRebuild() {
	view := c.subject.OpenView()
	defer view.Close()
	rebuilt := newTestStore(c, Config{})
	builder := rebuilt.NewBuilder(rebuilt.log.write)
	require.NoError(c, view.ScanVersions(true, builder.Add))
	require.NoError(c, builder.Finish(view.Revision(), view.CompactRevision()))
	requireSameHashes(c, rebuilt.Store, c.reference.Store)

	expected := c.model.list([]byte{0}, []byte{0}, view.Revision())
	c.checkTxn(&pb.TxnRequest{Success: []*pb.RequestOp{makeDelete("\x00", "\x00")}})
	c.checkTxn(&pb.TxnRequest{Success: []*pb.RequestOp{makePut("other", "")}})
	c.checkCompact(c.model.getRevision())
	c.subject.trim()
	actual := &pb.RangeResponse{}
	err := view.ScanVersions(false, func(v Version) error {
		actual.Kvs = append(actual.Kvs, &mvccpb.KeyValue{Key: v.Key, Value: v.Value, CreateRevision: v.CreateRevision, ModRevision: v.ModRevision, Version: v.Version, Lease: v.Lease})
		return nil
	})
	requireSameOutcome(c, nil, actual, &pb.RangeResponse{Kvs: expected}, err, nil)
}

func (c *modelChecker) checkNothingLeaks() {
	c.subject.trim()
	stats := c.subject.Stats()
	if stats.Keys != 1 || stats.Versions != 1 || stats.ResidentBytes != 0 || stats.RetainedBytes != stats.CurrentBytes || len(c.subject.leases.lists) != 0 {
		c.Fatalf("stats = %+v, expected one key with an empty value", stats)
	}
}
