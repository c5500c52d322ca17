package mvcc

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/testing/require"
)

// Bug 129.
func TestInvertedBitInRevisionCounterIsNotServed(t *testing.T) {
	store := newTestStore(t, Config{})
	store.mustApply(t, makePut("a", "value"))
	expected := store.Revision()
	store.appliedRevision ^= 1 << 20
	var response *pb.RangeResponse
	isDetected := detectsCorruption(func() { response = require.Value(store.Range(&pb.RangeRequest{Key: []byte("a")})) })
	store.appliedRevision ^= 1 << 20
	if !isDetected && response.Header.Revision != expected {
		t.Errorf("a range returned the revision %d, expected %d", response.Header.Revision, expected)
	}
}
