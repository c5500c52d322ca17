package api

import (
	"context"
	"testing"
	"testing/synctest"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/watch"
)

// yieldingCall lets the receiving side run during each SendMsg.
type yieldingCall struct{ sessionCall }

func (yieldingCall) Context() context.Context { return context.Background() }
func (yieldingCall) Wake()                    {}
func (yieldingCall) Flush()                   {}
func (yieldingCall) GetCause() error          { return nil }

func (yieldingCall) SendMsg(any) error {
	synctest.Wait()
	return nil
}

func TestWatchRequestsContinueAfterBacklogOfDiscardedResponses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, authorizer := &watchFixture{t: t}, &watchTestStream{}
		f.store = mvcc.New(mvcc.Config{Values: f})
		defer f.store.Close()
		f.hub = watch.NewHub(watch.Config{Source: f.store})
		session := newWatchService(func(*pb.ResponseHeader) {}, 0).newSession(f.hub, yieldingCall{}, authorizer)
		defer session.close()
		for !session.stream.IsBacklogged() {
			session.createWatch(&pb.WatchCreateRequest{Key: []byte("secret")}, false)
		}
		f.write("secret", []byte("1"))
		authorizer.deniedKey.Store(new("secret"))
		authorizer.hasChanged.Store(true)

		// The cancellation of an unknown watch has no response.
		request, err := proto.Marshal(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: -2}}})
		f.check(err)
		results := make(chan error, 1)
		go func() { results <- session.HandleRequest(request) }()
		_, err = session.SendResponses()
		f.check(err)
		synctest.Wait()
		if len(results) == 0 {
			t.Fatal("HandleRequest still waits although the queue is empty")
		}
		f.check(<-results)
	})
}
