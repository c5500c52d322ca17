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

func TestInvertedBitInPublishedRevisionIsNotServed(t *testing.T) {
	store := newTestStore(t, Config{})
	store.mustApply(t, makePut("a", "value"))
	for name, test := range map[string]struct {
		revision *checkedRevision
		read     func()
	}{
		"revision":         {&store.revision, func() { store.Revision() }},
		"compact revision": {&store.compactRevision, func() { store.CompactRevision() }},
	} {
		intact := test.revision.word.Load()
		for bit := range 64 {
			if test.revision.word.Store(intact ^ 1<<bit); !detectsCorruption(test.read) {
				t.Errorf("the %s was returned with bit %d inverted", name, bit)
			}
		}
		test.revision.word.Store(intact)
	}
}

func TestCheckedRevisionKeepsEveryValidRevision(t *testing.T) {
	var revision checkedRevision
	for _, expected := range []int64{noCompaction, 0, 1, maxRevision, maxRevision + maxRevision/2} {
		if revision.Store(expected); revision.Load() != expected {
			t.Errorf("loaded %d, expected %d", revision.Load(), expected)
		}
	}
}
