package mvcc

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv/internal/knownbug"
)

// The count must be right, or the read must panic.
func TestInvertedBitInTreeCountIsNotServed(t *testing.T) {
	knownbug.ExpectFailure(t, 129, "with a damaged liveCount")
	store := newTestStore(t, Config{})
	store.mustApply(t, makePut("a", "value"))
	store.tree.root.entries[0].liveCount ^= 4
	var response *pb.RangeResponse
	request := &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b"), CountOnly: true}
	if !detectsDamage(func() { response, _ = store.Range(request) }) && response.GetCount() != 1 {
		t.Errorf("with a damaged liveCount, the range has count %d, expected 1", response.GetCount())
	}
}
