package mvcc

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

// The compact revision is one of the counters that no checksum covers.
func TestInvertedBitInCompactRevisionIsNotServed(t *testing.T) {
	knownbug.ExpectFailure(t, 129, "a read of a retained revision returned")
	store := newTestStore(t, Config{})
	store.mustApply(t, makePut("a", "value"))
	store.compactRevision.Store(store.CompactRevision() ^ -1<<63)
	var err error
	isDetected := detectsCorruption(func() { _, err = store.Range(&pb.RangeRequest{Key: []byte("a"), Revision: store.Revision()}) })
	if !isDetected && err != nil {
		t.Errorf("a read of a retained revision returned %v", err)
	}
}
