package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/testing/require"
)

// memoryLog is a ValueReader over an append-only byte slice.
type memoryLog struct {
	mutex     sync.Mutex
	data      []byte
	readCount int
}

func (l *memoryLog) write(record []byte) (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.data = append(l.data, record...)
	return uint64(len(l.data) - len(record)), nil
}

func (l *memoryLog) ReadValue(address uint64, destination []byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.readCount++
	if address > uint64(len(l.data)) || copy(destination, l.data[address:]) < len(destination) {
		return errors.New("address is out of range")
	}
	return nil
}

// testStore is a store with its log.
type testStore struct {
	*Store
	log *memoryLog
}

func newTestStore(t testing.TB, config Config) testStore {
	log := &memoryLog{}
	config.Values = log
	store := New(config)
	t.Cleanup(store.Close)
	return testStore{store, log}
}

func (s testStore) apply(request *pb.TxnRequest) (*pb.TxnResponse, error) {
	encoded := AppendTxn(nil, request)
	address, _ := s.log.write(encoded)
	result, err := s.ApplyTxn(encoded, address, ApplyOptions{NeedsResponse: true, HasLease: hasTestLease})
	if err != nil {
		return nil, err
	}
	return result.Response()
}

func (s testStore) mustApply(t testing.TB, operations ...*pb.RequestOp) {
	t.Helper()
	_, err := s.apply(&pb.TxnRequest{Success: operations})
	require.NoError(t, err)
}

func (s testStore) trim() {
	for s.TrimStep() {
	}
}

func writeCheckpoint(view *View) [][]byte {
	defer view.Close()
	writer := view.NewCheckpointWriter(nil)
	writer.IncludeValueLengths()
	return listChunks(writer)
}

func listChunks(writer *CheckpointWriter) (chunks [][]byte) {
	for {
		chunk, isLast := writer.AppendChunk(nil)
		chunks = append(chunks, chunk)
		if isLast {
			return chunks
		}
	}
}

// restart returns a store loaded from a checkpoint of s.
func (s testStore) restart(t testing.TB) testStore {
	t.Helper()
	return s.loadCheckpoint(t, writeCheckpoint(s.OpenView()))
}

// restartWithoutLengths is restart with a checkpoint of cluster version 3.
func (s testStore) restartWithoutLengths(t testing.TB) testStore {
	t.Helper()
	view := s.OpenView()
	defer view.Close()
	return s.loadCheckpoint(t, listChunks(view.NewCheckpointWriter(nil)))
}

func (s testStore) loadCheckpoint(t testing.TB, chunks [][]byte) testStore {
	t.Helper()
	store := New(s.config)
	t.Cleanup(store.Close)
	loader := store.NewCheckpointLoader()
	for _, chunk := range chunks {
		_, err := loader.LoadChunk(chunk)
		require.NoError(t, err)
	}
	return testStore{store, s.log}
}

func requireSameOutcome(t testing.TB, request, actual, expected proto.Message, actualErr, expectedErr error) {
	t.Helper()
	if !errors.Is(actualErr, expectedErr) || expectedErr == nil && !proto.Equal(actual, expected) {
		t.Fatalf("request %v\nactual   %v, %v\nexpected %v, %v", request, actual, actualErr, expected, expectedErr)
	}
}

func makePut(key, value string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: []byte(value)}}}
}

func makeDelete(key, end string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(end)}}}
}

func makeNested(request *pb.TxnRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: request}}
}

// generator makes random requests over keyCount keys.
type generator struct {
	*rand.Rand
	keyCount int
	revision int64
}

func (g *generator) isOneIn(count int) bool { return g.IntN(count) == 0 }

func (g *generator) makeKey() []byte { return fmt.Appendf(nil, "key/%d", g.IntN(g.keyCount)) }

func (g *generator) makeRangeEnd(oneIn int) []byte {
	switch {
	case !g.isOneIn(oneIn):
		return nil
	case g.isOneIn(3):
		return []byte{0}
	}
	return g.makeKey()
}

func (g *generator) makeValue() []byte {
	if g.isOneIn(2) {
		return bytes.Repeat([]byte{byte('a' + g.IntN(2))}, g.IntN(3)*100)
	}
	value := make([]byte, g.IntN(200))
	for i := range value {
		value[i] = byte(g.Uint32())
	}
	return value
}

// makeRevision returns 0 or, once in oneIn calls, mostly a recent revision.
func (g *generator) makeRevision(oneIn int) int64 {
	if !g.isOneIn(oneIn) {
		return 0
	}
	return g.revision + 1 - g.Int64N(1+g.Int64N(g.revision+4))
}

func (g *generator) makeRange() *pb.RangeRequest {
	request := &pb.RangeRequest{
		Key: g.makeKey(), RangeEnd: g.makeRangeEnd(1 + g.IntN(2)), Revision: g.makeRevision(2), Limit: g.Int64N(6) - 1,
		KeysOnly: g.isOneIn(4), CountOnly: g.isOneIn(6),
		MinModRevision: g.makeRevision(12), MaxModRevision: g.makeRevision(12), MinCreateRevision: g.makeRevision(12), MaxCreateRevision: g.makeRevision(12),
	}
	if g.isOneIn(3) {
		request.SortOrder, request.SortTarget = pb.RangeRequest_SortOrder(g.IntN(3)), pb.RangeRequest_SortTarget(g.IntN(5))
	}
	return request
}

func (g *generator) makeCompare() *pb.Compare {
	compare := &pb.Compare{Key: g.makeKey(), RangeEnd: g.makeRangeEnd(4), Target: pb.Compare_CompareTarget(g.IntN(5)), Result: pb.Compare_CompareResult(g.IntN(4))}
	switch g.IntN(5) { // deliberately independent of Target
	case 0:
		compare.TargetUnion = &pb.Compare_Version{Version: g.Int64N(3)}
	case 1:
		compare.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: g.makeRevision(1)}
	case 2:
		compare.TargetUnion = &pb.Compare_ModRevision{ModRevision: g.makeRevision(1)}
	case 3:
		compare.TargetUnion = &pb.Compare_Value{Value: g.makeValue()}
	default:
		compare.TargetUnion = &pb.Compare_Lease{Lease: g.Int64N(3)}
	}
	return compare
}

func (g *generator) makeOperation(depth int) *pb.RequestOp {
	switch choice := g.IntN(12); {
	case choice < 2:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: g.makeRange()}}
	case choice < 4:
		operation := makeDelete(string(g.makeKey()), string(g.makeRangeEnd(8)))
		operation.GetRequestDeleteRange().PrevKv = g.isOneIn(2)
		return operation
	case choice < 5 && depth < 2:
		return makeNested(g.makeTxn(depth + 1))
	}
	operation := makePut(string(g.makeKey()), "")
	put := operation.GetRequestPut()
	put.PrevKv, put.IgnoreValue, put.IgnoreLease = g.isOneIn(2), g.isOneIn(10), g.isOneIn(15)
	if !put.IgnoreValue {
		put.Value = g.makeValue()
	}
	if !put.IgnoreLease && g.isOneIn(4) {
		put.Lease = g.Int64N(5)
	}
	return operation
}

// makeTxn may overlap its writes: the store must handle more than validation allows.
func (g *generator) makeTxn(depth int) *pb.TxnRequest {
	request := &pb.TxnRequest{}
	for range g.IntN(3) {
		request.Compare = append(request.Compare, g.makeCompare())
	}
	for range g.IntN(4) {
		request.Success, request.Failure = append(request.Success, g.makeOperation(depth)), append(request.Failure, g.makeOperation(depth))
	}
	return request
}
