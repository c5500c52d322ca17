package mvcc

import (
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/testing/require"
)

// "Compacted" would tell the client that the transaction had no effect.
func TestCommittedTxnIsNotReportedAsCompacted(t *testing.T) {
	store := newTestStore(t, Config{})
	newRequest := func(value string) *pb.TxnRequest {
		put := &pb.PutRequest{Key: []byte("key"), Value: []byte(value), PrevKv: true}
		return &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}}
	}
	store.mustApply(t, newRequest("first").Success...)
	store = store.restart(t) // The previous value is now only in the log.
	encoded := AppendTxn(nil, newRequest("second"))
	address, _ := store.log.write(encoded)
	result, err := store.ApplyTxn(encoded, address, ApplyOptions{NeedsResponse: true})
	require.NoError(t, err)

	store.mustApply(t, newRequest("third").Success...)
	require.NoError(t, store.Compact(store.Revision()))
	store.trim()
	clear(store.log.data[:address])
	if _, err := result.Response(); status.Code(err) != codes.Unavailable {
		t.Fatalf("error = %v, expected code %v", err, codes.Unavailable)
	}
}

// A checkpoint omits compacted versions, so their segments can be freed before
// TrimStep removes them from the index.
func TestValueFreedBeforeItsTrimIsNotCorruption(t *testing.T) {
	store := newTestStore(t, Config{})
	store.mustApply(t, makePut("superseded", "first"), makePut("retained", "first"))
	store = store.restart(t) // The values are now only in the log.
	applyGet := func(key string) *Result {
		get := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(key)}}}
		encoded := AppendTxn(nil, &pb.TxnRequest{Success: []*pb.RequestOp{get}})
		address, _ := store.log.write(encoded)
		result, err := store.ApplyTxn(encoded, address, ApplyOptions{NeedsResponse: true})
		require.NoError(t, err)
		return result
	}
	superseded, retained := applyGet("superseded"), applyGet("retained")

	store.mustApply(t, makePut("superseded", "second"))
	store.mustApply(t, makePut("retained", "second"))
	require.NoError(t, store.Compact(store.Revision()))
	writeCheckpoint(store.OpenView())
	clear(store.log.data)
	if _, err := superseded.Response(); !errors.Is(err, ErrHistoryUnavailable) {
		t.Errorf("error for a value that the checkpoint omits = %v, expected %v", err, ErrHistoryUnavailable)
	}
	// The previous value of an event at the compact revision is retained.
	if _, err := retained.Response(); !errors.Is(err, ErrCorrupted) {
		t.Errorf("error for a value that the checkpoint refers to = %v, expected %v", err, ErrCorrupted)
	}
}
