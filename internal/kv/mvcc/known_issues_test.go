package mvcc

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
)

func TestImportKeepsOwnCopyOfValueAfterAnyNumberOfRepetitions(t *testing.T) {
	knownbug.ExpectFailure(t, 896, "has discarded the only intact copy")
	source, receiver := newTestStore(t, Config{}), newTestStore(t, Config{})
	for _, store := range []testStore{source, receiver} {
		store.mustApply(t, makePut("a", "first"))
		store.mustApply(t, makePut("a", "value-a"))
	}
	for range maxRepeatCount + 1 {
		source.mustApply(t, makeIgnoreValuePut("a"))
	}
	source.compactAllHistory(t)
	source, receiver = source.restart(t).corruptValue("value-a"), receiver.restart(t)
	receiver.transferWithPlaceholders(t, source, receiver.transfer.MakeImportRequest())
	if value, err := receiver.restart(t).getValue("a"); err != nil {
		t.Errorf("the import has discarded the only intact copy: %v", err)
	} else if value != "value-a" {
		t.Errorf("the value is %q, expected value-a", value)
	}
}

// The store's revision is one of the counters that no checksum covers.
func TestInvertedBitInRevisionCounterIsNotServed(t *testing.T) {
	knownbug.ExpectFailure(t, 129, "a range returned the revision")
	store := newTestStore(t, Config{})
	store.mustApply(t, makePut("a", "value"))
	expected := store.Revision()
	store.appliedRevision ^= 1 << 20
	var response *pb.RangeResponse
	isDetected := detectsCorruption(func() { response = require.Value(store.Range(&pb.RangeRequest{Key: []byte("a")})) })
	if !isDetected && response.Header.Revision != expected {
		t.Errorf("a range returned the revision %d, expected %d", response.Header.Revision, expected)
	}
}
