package mvcc

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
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
	requireNoError(t, err)

	store.mustApply(t, newRequest("third").Success...)
	requireNoError(t, store.Compact(store.Revision()))
	store.trim()
	clear(store.log.data[:address])
	if _, err := result.Response(); status.Code(err) != codes.Unavailable {
		t.Fatalf("error = %v, expected code %v", err, codes.Unavailable)
	}
}
