package api

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/watch"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// watchFixture serves watches of a real store over gRPC, without a member.
type watchFixture struct {
	t          testing.TB
	ctx        context.Context
	store      *mvcc.Store
	hub        *watch.Hub
	connection *grpc.ClientConn
	// sessions receives the server side of each stream.
	sessions chan *watchTestStream

	logMutex sync.Mutex
	log      []byte
}

// watchTestStream can be sent away, and denies access to the key in deniedKey.
type watchTestStream struct {
	cancel     context.CancelCauseFunc
	deniedKey  atomic.Pointer[string]
	hasChanged atomic.Bool
}

func (s *watchTestStream) hasAuthChanged() bool { return s.hasChanged.Swap(false) }

func (*watchTestStream) getUserName() string { return "" }

func (s *watchTestStream) recheckWatch(keys keyrange.Range) error { return s.checkWatch(keys) }

func (s *watchTestStream) checkWatch(keys keyrange.Range) error {
	switch string(keys.Key) {
	case "unconfirmed":
		return apierror.ErrRedirect
	case "interrupted":
		s.cancel(errStreamMoved)
		return rpctypes.ErrGRPCTimeout
	case "timeout":
		return rpctypes.ErrGRPCTimeout
	case "stopped":
		return rpctypes.ErrGRPCStopped
	}
	if key := s.deniedKey.Load(); key != nil && keys.Contains([]byte(*key)) {
		return rpctypes.ErrGRPCPermissionDenied
	}
	return nil
}

func newWatchFixture(t testing.TB, config watch.Config) *watchFixture {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataClientAPIVersionKey, version.EtcdCluster)
	f := &watchFixture{t: t, ctx: ctx, sessions: make(chan *watchTestStream, 1024)}
	f.store = mvcc.New(mvcc.Config{Values: f})
	config.Source = f.store
	f.hub = watch.NewHub(config)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	f.check(err)
	server := grpcserver.New(grpcserver.Config{Codec: codec{}, Buffers: serving.MessageBuffers, MaxMessageBytes: 1 << 20})
	description := pb.Watch_ServiceDesc.Streams[0]
	description.Handler = f.serveWatches
	server.RegisterService(&grpc.ServiceDesc{ServiceName: pb.Watch_ServiceDesc.ServiceName, Streams: []grpc.StreamDesc{description}}, nil)
	var background sync.WaitGroup
	background.Go(func() { server.Serve(listener) })
	background.Go(func() { f.hub.RunReplay(ctx) })
	f.connection, err = grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	f.check(err)
	t.Cleanup(func() {
		cancel()
		f.connection.Close()
		server.Stop()
		background.Wait()
		f.store.Close()
		if stats := f.hub.Stats(); stats.Streams != 0 || stats.Watchers != 0 || stats.QueuedBytes != 0 {
			t.Errorf("stats=%+v after every stream ended", stats)
		}
	})
	return f
}

func (f *watchFixture) serveWatches(_ any, client grpc.ServerStream) error {
	call := client.(*grpcserver.Call)
	stream := &watchTestStream{cancel: call.Interrupt}
	f.sessions <- stream
	call.StartSession(newWatchService(func(header *pb.ResponseHeader) { header.MemberId = 7 }, 0).newSession(f.hub, call, stream))
	return nil
}

func (f *watchFixture) ReadValue(address uint64, destination []byte) error {
	f.logMutex.Lock()
	defer f.logMutex.Unlock()
	copy(destination, f.log[address:])
	return nil
}

func (f *watchFixture) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// apply puts value, or deletes if it is nil, and does not dispatch.
func (f *watchFixture) apply(key string, value []byte) {
	encoded := mvcc.AppendPut(nil, &pb.PutRequest{Key: []byte(key), Value: value})
	if value == nil {
		encoded = mvcc.AppendDeleteRange(nil, &pb.DeleteRangeRequest{Key: []byte(key)})
	}
	f.logMutex.Lock()
	address := uint64(len(f.log))
	f.log = append(f.log, encoded...)
	f.logMutex.Unlock()
	_, err := f.store.ApplyTxn(encoded, address, mvcc.ApplyOptions{})
	f.check(err)
}

func (f *watchFixture) dispatch() {
	for f.hub.Dispatch() {
	}
}

func (f *watchFixture) write(key string, value []byte) {
	f.apply(key, value)
	f.dispatch()
}

func (f *watchFixture) compact(revision int64) {
	f.check(f.store.Compact(revision))
	for f.store.TrimStep() {
	}
}

func (f *watchFixture) openStream() pb.Watch_WatchClient {
	stream, err := pb.NewWatchClient(f.connection).Watch(f.ctx)
	f.check(err)
	return stream
}

func (f *watchFixture) receive(stream pb.Watch_WatchClient) *pb.WatchResponse {
	f.t.Helper()
	response, err := stream.Recv()
	f.check(err)
	return response
}

func (f *watchFixture) create(stream pb.Watch_WatchClient, request *pb.WatchCreateRequest) *pb.WatchResponse {
	f.t.Helper()
	f.check(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}))
	response := f.receive(stream)
	if !response.Created || response.Header.MemberId != 7 {
		f.t.Fatalf("response=%v, expected created by member 7", response)
	}
	return response
}

func (f *watchFixture) expectEvents(stream pb.Watch_WatchClient, expected ...string) {
	f.t.Helper()
	var actual []string
	for len(actual) < len(expected) {
		response := f.receive(stream)
		if response.Canceled {
			f.t.Fatalf("response=%v after %q, expected %q", response, actual, expected)
		}
		for _, event := range response.Events {
			actual = append(actual, describeWatchEvent(event))
		}
	}
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		f.t.Fatalf("events=%q, expected %q", actual, expected)
	}
}

func describeWatchEvent(event *mvccpb.Event) string {
	return fmt.Sprintf("%s %s@%d %s->%s", event.Type, event.Kv.Key, event.Kv.ModRevision, event.PrevKv.GetValue(), event.Kv.Value)
}

// etcd-io/etcd#18089
func TestWatchFromCompactedDeleteSeesIt(t *testing.T) {
	f := newWatchFixture(t, watch.Config{})
	f.write("a", []byte("1"))
	f.write("a", nil)
	f.write("a", []byte("2"))
	f.compact(3)
	stream := f.openStream()
	f.create(stream, &pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 3, PrevKv: true})
	f.expectEvents(stream, "DELETE a@3 1->", "PUT a@4 ->2")
}

// etcd-io/etcd#10681
func TestWatchKeepsPreviousValueCompactedBeforeDelivery(t *testing.T) {
	f := newWatchFixture(t, watch.Config{})
	f.write("a", []byte("1"))
	stream := f.openStream()
	f.create(stream, &pb.WatchCreateRequest{Key: []byte("a"), PrevKv: true})
	f.check(stream.CloseSend())
	f.apply("a", []byte("2"))
	f.apply("a", nil)
	f.compact(4)
	f.dispatch()
	f.expectEvents(stream, "PUT a@3 1->2", "DELETE a@4 2->")
}

// etcd-io/etcd#17529
func TestWatchOnSaturatedStreamHasNoGap(t *testing.T) {
	const watchCount, writeCount = 10, 300
	for _, compactsHistory := range []bool{false, true} {
		f := newWatchFixture(t, watch.Config{MaxStreamBytes: 64 << 10})
		stream, nextRevisions := f.openStream(), map[int64]int64{}
		for range watchCount {
			nextRevisions[f.create(stream, &pb.WatchCreateRequest{Key: []byte("a")}).WatchId] = 2
		}
		for range writeCount {
			f.write("a", bytes.Repeat([]byte("v"), 4096))
		}
		if stats := f.hub.Stats(); stats.Demotions < watchCount {
			t.Fatalf("stats=%+v, expected a saturated stream", stats)
		}
		if compactsHistory {
			f.compact(writeCount)
		}
		for len(nextRevisions) > 0 {
			response := f.receive(stream)
			for _, event := range response.Events {
				if expected := nextRevisions[response.WatchId]; event.Kv.ModRevision != expected {
					t.Fatalf("watch %d: revision=%d, expected %d", response.WatchId, event.Kv.ModRevision, expected)
				}
				nextRevisions[response.WatchId]++
			}
			if response.Canceled || nextRevisions[response.WatchId] == writeCount+2 {
				delete(nextRevisions, response.WatchId)
				if isCompacted := response.CompactRevision == writeCount; isCompacted != compactsHistory {
					t.Fatalf("compactsHistory=%t, but the last response is %v", compactsHistory, response)
				}
			}
		}
	}
}

func TestWatchNotifiesIdleWatchRepeatedly(t *testing.T) {
	f := newWatchFixture(t, watch.Config{})
	f.write("other", []byte("1"))
	stream := f.openStream()
	f.create(stream, &pb.WatchCreateRequest{Key: []byte("a"), WatchId: 5, ProgressNotify: true})
	for range 2 {
		if response := f.receive(stream); response.WatchId != 5 || response.Header.Revision != 2 || len(response.Events) != 0 {
			t.Fatalf("response=%v, expected progress of watch 5 at revision 2", response)
		}
	}
}

func TestOnlyAWatchWithProgressNotifyGetsProgressBeforeUnavailable(t *testing.T) {
	f := newWatchFixture(t, watch.Config{})
	stream := f.openStream()
	f.create(stream, &pb.WatchCreateRequest{Key: []byte("a")})
	f.create(stream, &pb.WatchCreateRequest{Key: []byte("a"), ProgressNotify: true})
	f.write("other", []byte("1"))
	(<-f.sessions).cancel(apierror.ErrRedirect)
	if response := f.receive(stream); response.WatchId != 1 || response.Header.Revision != 2 {
		t.Errorf("response=%v, expected progress of watch 1 at revision 2", response)
	}
	if _, err := stream.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("err=%v, expected Unavailable", err)
	}
}

func TestUnconfirmedDenialEndsTheStreamAndRejectsNoWatch(t *testing.T) {
	f := newWatchFixture(t, watch.Config{})
	stream := f.openStream()
	f.check(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("unconfirmed")}}}))
	if response, err := stream.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("response=%v and err=%v, expected Unavailable", response, err)
	}
}

func TestFailedConfirmationRejectsNoWatchOfClientV3(t *testing.T) {
	f := newWatchFixture(t, watch.Config{})
	for _, key := range []string{"interrupted", "timeout", "stopped"} {
		stream := f.openStream()
		f.check(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key)}}}))
		if response, err := stream.Recv(); status.Code(err) != codes.Unavailable {
			t.Errorf("%s: response=%v and err=%v, expected Unavailable", key, response, err)
		}
	}
}

func TestConfirmationTimeoutKeepsTheStreamOfOtherClients(t *testing.T) {
	f := newWatchFixture(t, watch.Config{})
	stream, err := pb.NewWatchClient(f.connection).Watch(metadata.NewOutgoingContext(f.ctx, nil))
	f.check(err)
	for _, key := range []string{"timeout", "permitted"} {
		if response := f.create(stream, &pb.WatchCreateRequest{Key: []byte(key)}); response.Canceled != (key == "timeout") {
			t.Errorf("%s: response=%v, expected a rejection only after the timeout", key, response)
		}
	}
}

func TestWatchOfStockClientResumesWithoutRepeat(t *testing.T) {
	f := newWatchFixture(t, watch.Config{})
	f.write("a", []byte("old"))
	watcher := clientv3.NewWatchFromWatchClient(pb.NewWatchClient(f.connection), clientv3.NewCtxClient(f.ctx))
	defer watcher.Close()
	responses := watcher.Watch(f.ctx, "a")
	for revision := int64(3); revision < 8; revision++ {
		(<-f.sessions).cancel(apierror.ErrRedirect)
		f.write("a", []byte("new"))
		for response := range responses {
			if len(response.Events) == 1 && response.Events[0].Kv.ModRevision == revision {
				break
			}
			if !response.IsProgressNotify() {
				t.Fatalf("response=%+v, expected the event at revision %d", response, revision)
			}
		}
		f.check(f.ctx.Err())
		f.sessions <- <-f.sessions // waits for the reopened stream
	}
}

func TestWatchEndsWhenPermissionIsRevoked(t *testing.T) {
	f := newWatchFixture(t, watch.Config{})
	stream, secretKey := f.openStream(), "secret"
	f.create(stream, &pb.WatchCreateRequest{Key: []byte(secretKey)})
	f.create(stream, &pb.WatchCreateRequest{Key: []byte("public")})
	session := <-f.sessions
	session.deniedKey.Store(&secretKey)
	session.hasChanged.Store(true)
	f.write(secretKey, []byte("1"))
	reason := rpctypes.ErrGRPCPermissionDenied.Error()
	if response := f.receive(stream); response.WatchId != 0 || !response.Canceled || response.CancelReason != reason {
		t.Fatalf("response=%v, expected the cancellation of watch 0", response)
	}
	if response := f.create(stream, &pb.WatchCreateRequest{RangeEnd: []byte{0}}); response.WatchId != -1 || response.CancelReason != reason {
		t.Fatalf("response=%v, expected a rejection", response)
	}
	f.write("public", []byte("2"))
	f.expectEvents(stream, "PUT public@3 ->2")
}

func TestWatchAnswersPipelinedCreatesInOrder(t *testing.T) {
	const watchCount = 30_000
	f := newWatchFixture(t, watch.Config{})
	stream := f.openStream()
	go func() {
		request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("a")}}}
		for i := 0; i < watchCount && stream.Send(request) == nil; i++ {
		}
	}()
	for id := range int64(watchCount) {
		if response := f.receive(stream); !response.Created || response.WatchId != id {
			t.Fatalf("response=%v, expected the creation of watch %d", response, id)
		}
	}
}

// BenchmarkWatchDelivery applies batches of 16 puts of 4 KiB, each watched on one
// of 100 streams, and waits for their events. The client runs in the same process.
func BenchmarkWatchDelivery(b *testing.B) {
	const streamCount, batchSize = 100, 16
	f := newWatchFixture(b, watch.Config{})
	var pending sync.WaitGroup
	for i := range streamCount {
		stream := f.openStream()
		f.create(stream, &pb.WatchCreateRequest{Key: fmt.Append(nil, i), PrevKv: true})
		go func() {
			for response, err := stream.Recv(); err == nil; response, err = stream.Recv() {
				pending.Add(-len(response.Events))
			}
		}()
	}
	value := bytes.Repeat([]byte("0123456789abcdef"), 256)
	b.ReportAllocs()
	for i := 0; b.Loop(); f.dispatch() {
		pending.Wait()
		pending.Add(batchSize)
		for range batchSize {
			i++
			f.apply(fmt.Sprint(i%streamCount), value)
		}
	}
	pending.Wait()
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(f.hub.Stats().Events), "ns/event")
}
