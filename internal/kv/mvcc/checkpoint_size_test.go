package mvcc

import (
	"bytes"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestCheckpointDoesNotRepeatLongKeyForEachVersion(t *testing.T) {
	const keyCount, keyBytes = 10, 2 * maxVersionChunkBytes
	store := newTestStore(t, Config{})
	for index := range 100 * keyCount {
		put := &pb.PutRequest{Key: bytes.Repeat([]byte{byte('a' + index%keyCount)}, keyBytes), Value: []byte("value")}
		if _, err := store.apply(&pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}}); err != nil {
			t.Fatal(err)
		}
	}
	if size, limit := len(bytes.Join(writeCheckpoint(store.OpenView()), nil)), (keyCount+1)*keyBytes; size > limit {
		t.Errorf("the checkpoint has %d bytes, expected at most %d", size, limit)
	}
	if actual, expected := store.restart(t).Stats().RetainedBytes, store.Stats().RetainedBytes; actual != expected {
		t.Errorf("the loaded store retains %d bytes, expected %d", actual, expected)
	}
}
