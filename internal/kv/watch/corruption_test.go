package watch

import (
	"bytes"
	"fmt"
	"syscall"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/kv/mvcc"
)

// faultyStore is a store that reads each superseded value from log.
type faultyStore struct {
	*mvcc.Store
	log       []byte
	readError error
}

func newFaultyStore(t *testing.T) *faultyStore {
	s := &faultyStore{}
	s.Store = mvcc.New(mvcc.Config{Values: s, RecentHistoryBytes: 1})
	s.SetPeers(mvcc.NoPeers{})
	t.Cleanup(s.Close)
	return s
}

func (s *faultyStore) ReadValue(address uint64, destination []byte) error {
	copy(destination, s.log[address:])
	return s.readError
}

// putKeys writes keys in one revision. A value names its key and revision.
func (s *faultyStore) putKeys(t *testing.T, keys ...string) {
	request := &pb.TxnRequest{}
	for _, key := range keys {
		put := &pb.PutRequest{Key: []byte(key), Value: fmt.Appendf(nil, "%s@%d", key, s.Revision()+1)}
		request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	address := len(s.log)
	s.log = mvcc.AppendTxn(s.log, request)
	if _, err := s.ApplyTxn(s.log[address:], uint64(address), mvcc.ApplyOptions{}); err != nil {
		t.Fatal(err)
	}
}

func TestTransientReadErrorDelaysOnlyTheWatchesOfItsKey(t *testing.T) {
	store := newFaultyStore(t)
	store.putKeys(t, "a")
	hub := NewHub(Config{Source: store})
	delayed, finished, other := hub.NewStream(nil), hub.NewStream(nil), hub.NewStream(nil)
	delayed.Create(&pb.WatchCreateRequest{Key: []byte("a"), PrevKv: true})
	finished.Create(&pb.WatchCreateRequest{Key: []byte("a"), PrevKv: true})
	finished.Finish()
	other.Create(newRequest("b", 0))
	store.readError = syscall.EMFILE
	store.putKeys(t, "a", "b")
	for hub.Dispatch() {
	}
	if _, err := hub.Replay(t.Context()); err == nil || hub.Stats().Events != 1 {
		t.Fatalf("Replay returned %v after %d events, expected an error after the event of key b", err, hub.Stats().Events)
	}
	finished.Close()
	store.readError = nil
	expectResponses(t, other, "0@2 created", "0@3 PUT:b@3")
	expectResponses(t, delayed, "0@2 created", "0@3 PUT:a@3")
}

func TestLostValueCancelsOnlyTheWatchesThatNeedIt(t *testing.T) {
	store := newFaultyStore(t)
	store.putKeys(t, "a")
	store.putKeys(t, "a", "b")
	store.putKeys(t, "b")
	store.log[bytes.Index(store.log, []byte("b@3"))] ^= 1
	stream := NewHub(Config{Source: store}).NewStream(nil)
	canceled := fmt.Sprintf("canceled(%v)", &mvcc.ValueError{Key: []byte("b"), Revision: 3, SupersededAt: 4, IsLost: true})
	tests := []struct {
		request  *pb.WatchCreateRequest
		expected string
	}{
		{&pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: []byte("c"), StartRevision: 2}, "a@2 " + canceled},
		{&pb.WatchCreateRequest{Key: []byte("b"), StartRevision: 4, PrevKv: true}, canceled},
		{&pb.WatchCreateRequest{Key: []byte("b"), StartRevision: 2, Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}}, ""},
		{newRequest("a", 2), "a@2 a@3 "},
		{newRequest("b", 4), "b@4 "},
	}
	for _, test := range tests {
		stream.Create(test.request)
	}
	actual := make([]string, len(tests))
	for _, response := range receiveAll(t, stream) {
		for _, event := range response.Events {
			actual[response.WatchId] += string(event.Kv.Value) + " "
		}
		if response.Canceled {
			actual[response.WatchId] += fmt.Sprintf("canceled(%s)", response.CancelReason)
		}
	}
	for i, test := range tests {
		if actual[i] != test.expected {
			t.Errorf("watch %v received %q, expected %q", test.request, actual[i], test.expected)
		}
	}
}

func TestLostValueInALaterFragmentCancelsTheWatchBeforeTheFirst(t *testing.T) {
	store := newFaultyStore(t)
	store.putKeys(t, "a", "b", "c", "d", "e", "f")
	store.putKeys(t, "f")
	store.log[bytes.Index(store.log, []byte("f@2"))] ^= 1
	stream := NewHub(Config{Source: store, MaxStepChanges: 1, MaxFragmentBytes: 1}).NewStream(nil)
	stream.Create(&pb.WatchCreateRequest{RangeEnd: []byte{0}, StartRevision: 2, Fragment: true})
	expectResponses(t, stream, "0@3 created", fmt.Sprintf("0@1 canceled(%v)", &mvcc.ValueError{Key: []byte("f"), Revision: 2, SupersededAt: 3, IsLost: true}))
}

func TestUnloadedResponseDeliversTheRevisionsBeforeALostValue(t *testing.T) {
	store := newFaultyStore(t)
	stream := NewHub(Config{Source: store}).NewStream(nil)
	stream.Create(newRequest("a", 0))
	for range 3 {
		store.putKeys(t, "a")
	}
	runSteps(t, stream.hub)
	stream.unloadQueue()
	store.log[bytes.Index(store.log, []byte("a@3"))] ^= 1
	expectResponses(t, stream, "0@1 created", "0@2 PUT:a@2", fmt.Sprintf("0@2 canceled(%v)", &mvcc.ValueError{Key: []byte("a"), Revision: 3, SupersededAt: 4, IsLost: true}))
}

func TestCurrentValueInALaterFragmentNeedsNoDisk(t *testing.T) {
	store := newFaultyStore(t)
	store.putKeys(t, "a", "b", "c", "d", "e", "f")
	store.log[bytes.Index(store.log, []byte("f@2"))] ^= 1
	stream := NewHub(Config{Source: store, MaxStepChanges: 1, MaxFragmentBytes: 1}).NewStream(nil)
	stream.Create(&pb.WatchCreateRequest{RangeEnd: []byte{0}, StartRevision: 2, Fragment: true})
	var actual string
	for _, response := range receiveAll(t, stream) {
		for _, event := range response.Events {
			actual += string(event.Kv.Value) + " "
		}
		actual += response.CancelReason
	}
	if expected := "a@2 b@2 c@2 d@2 e@2 f@2 "; actual != expected {
		t.Errorf("the watch received %q, expected %q", actual, expected)
	}
}
