package compat

import (
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/test/harness"
)

// writeRandomHistory ignores errors, because the generator draws invalid requests too.
func writeRandomHistory(t *testing.T, connection *grpc.ClientConn, g *generator) {
	kv, leases, ctx := pb.NewKVClient(connection), pb.NewLeaseClient(connection), harness.NewContext(t)
	for range 300 {
		switch choice := g.IntN(20); {
		case choice < 7:
			_, _ = kv.Put(ctx, g.drawPut())
		case choice < 8:
			_, _ = kv.DeleteRange(ctx, g.drawDeleteRange())
		case choice < 16:
			_, _ = kv.Txn(ctx, g.drawTxn())
		case choice < 19:
			_, _ = leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: g.drawLeaseID(), TTL: drawElement[int64](g, longTTL, 9_000_000_000)})
		default:
			_, _ = leases.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: g.drawLeaseID()})
		}
	}
}

// Releases differ in which changes of the compact revision they keep.
func TestImportedHistoryMatchesEtcd(t *testing.T) {
	t.Parallel()
	for _, release := range []harness.EtcdRelease{harness.Etcd34, harness.Etcd35, harness.Etcd36, harness.Etcd37} {
		for seed, test := range []struct {
			name string
			// compacted is the transaction at the compact revision, if there is one.
			compacted []clientv3.Op
			isLast    bool
		}{
			{name: "none"},
			{name: "put after delete", compacted: []clientv3.Op{clientv3.OpDelete("a"), clientv3.OpPut("b", "new")}, isLast: true},
			{name: "before more history", compacted: []clientv3.Op{clientv3.OpDelete("a"), clientv3.OpPut("b", "new")}},
			{name: "puts around delete", compacted: []clientv3.Op{clientv3.OpPut("c", "new"), clientv3.OpDelete("a"), clientv3.OpPut("b", "new")}, isLast: true},
			{name: "delete", compacted: []clientv3.Op{clientv3.OpDelete("\x00", clientv3.WithFromKey())}, isLast: true},
		} {
			t.Run("etcd="+string(release)+"/compacted="+test.name, func(t *testing.T) {
				t.Parallel()
				etcd, ctx := harness.StartEtcd(t, release), harness.NewContext(t)
				client, connection := etcd.NewClient(), dialMember(t, etcd.Members[0])
				g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 0)), revision: 1, skipsInvalidSort: true}
				writeRandomHistory(t, connection, g)
				firstRevision := int64(1)
				if test.compacted != nil {
					harness.RequireNoError(t, getError(client.Put(ctx, "a", "old")))
					response, err := client.Txn(ctx).Then(test.compacted...).Commit()
					harness.RequireNoError(t, err)
					firstRevision = response.Header.Revision
					harness.RequireNoError(t, getError(client.Compact(ctx, firstRevision, clientv3.WithCompactPhysical())))
				}
				if !test.isLast {
					writeRandomHistory(t, connection, g)
				}
				connectServerPair(t, release, etcd, etcd.ImportSnapshot()).compareHistory(firstRevision)
			})
		}
	}
}

// compareHistory compares the leases, and the keys and events from firstRevision on.
func (p *serverPair) compareHistory(firstRevision int64) {
	leases, err := p.compareRequest(&pb.LeaseLeasesRequest{})
	harness.RequireNoError(p.t, err)
	for _, lease := range leases.(*pb.LeaseLeasesResponse).Leases {
		_, _ = p.compareRequest(&pb.LeaseTimeToLiveRequest{ID: lease.ID, Keys: true})
		_, _ = p.compareRequest(&pb.LeaseRevokeRequest{ID: lease.ID})
	}
	last, err := p.compareRequest(&pb.PutRequest{Key: []byte("b"), PrevKv: true})
	harness.RequireNoError(p.t, err)
	lastRevision := last.(*pb.PutResponse).Header.Revision
	if lastRevision < 50 || len(leases.(*pb.LeaseLeasesResponse).Leases) == 0 {
		p.t.Fatalf("the history has only %d revisions and the leases %v", lastRevision, leases)
	}
	for revision := firstRevision - 1; revision <= lastRevision; revision++ {
		request := newRangeOfAllKeys()
		request.Revision = revision
		_, _ = p.compareRequest(request)
	}
	for _, request := range []*pb.WatchCreateRequest{{Key: []byte{0}, RangeEnd: []byte{0}}, {Key: []byte("b")}} {
		request.StartRevision, request.PrevKv = firstRevision, true
		_, _ = p.compare(request, func(connection *grpc.ClientConn) (proto.Message, error) {
			return &pb.WatchResponse{Events: openWatchStream(p.t, connection).readEvents(request, lastRevision)}, nil
		})
	}
}

// readEvents returns the events of a new watch, whose last one has lastRevision. It
// requests no progress, which etcd 3.4 can send ahead of events.
func (w *watchStream) readEvents(request *pb.WatchCreateRequest, lastRevision int64) []*mvccpb.Event {
	watchID := w.createWatch(request).WatchId
	w.receiveUntil(false, func(response *pb.WatchResponse) bool {
		return response.Canceled || response.Events[len(response.Events)-1].Kv.ModRevision == lastRevision
	})
	return w.events[watchID]
}
