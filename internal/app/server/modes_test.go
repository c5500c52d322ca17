package server

import (
	"context"
	"crypto/rand"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/require"
)

func blockPeer(id uint64) api.Faults {
	return api.Faults{Link: transport.LinkFault{BlockedIn: []uint64{id}, BlockedOut: []uint64{id}}}
}

// receiveRevisions checks that watch delivers exactly the revisions from first to last.
func receiveRevisions(t *testing.T, watch clientv3.WatchChan, first, last int64) {
	t.Helper()
	for expected := first; expected <= last; {
		response, isOpen := <-watch
		if !isOpen || response.Err() != nil {
			t.Fatalf("watch ended before revision %d: %v", expected, response.Err())
		}
		for _, event := range response.Events {
			if event.Kv.ModRevision != expected {
				t.Fatalf("watch delivered revision %d, expected %d", event.Kv.ModRevision, expected)
			}
			expected++
		}
	}
}

// TestIsolatedMemberRedirects also pins the error text on which clientv3 repeats a write.
func TestIsolatedMemberRedirects(t *testing.T) {
	t.Parallel()
	members := startCluster(t, 3)
	_, followers := findLeader(members)
	ctx, isolated, client := newContext(t), followers[0], newClient(members...)
	watcher := newClient(isolated)
	watch := watcher.Watch(ctx, "a", clientv3.WithCreatedNotify())
	<-watch
	watcher.SetEndpoints(client.Endpoints()...)

	isolated.setFaults(blockPeer(0))
	isolated.waitForMode(routing.ModeUnavailable)
	kv := pb.NewKVClient(isolated.dial())
	assertError(t, "serializable read", getError(kv.Range(markAsClientV3(ctx), &pb.RangeRequest{Key: []byte("a"), Serializable: true})), apierror.ErrRedirect)
	before := isolated.getCounter("steadykv_client_redirected_total")
	const putCount = 30
	for range putCount {
		require.Value(client.Put(ctx, "a", "1"))
	}
	if version := require.Value(client.Get(ctx, "a")).Kvs[0].Version; version != putCount || isolated.getCounter("steadykv_client_redirected_total") == before {
		t.Errorf("version is %d after %d puts, or none was redirected", version, putCount)
	}
	receiveRevisions(t, watch, 2, putCount+1)

	require.Value(client.Status(ctx, isolated.clientURL))
	require.Value(newClient(isolated).MemberList(ctx, clientv3.WithSerializable()))
	isolated.assertResponse(http.MethodGet, "/livez", "", 200, "ok")
	isolated.assertResponse(http.MethodGet, "/readyz", "", 503, "linearizable_read failed")
	leaderCtx, single := clientv3.WithRequireLeader(ctx), newClient(isolated)
	waitUntil(t, "a call that requires a leader fails", func() bool {
		return rpctypes.Error(getError(kv.Range(leaderCtx, &pb.RangeRequest{Key: []byte("a")}))) == rpctypes.ErrNoLeader //nolint:errorlint // rpctypes.Error returns these values themselves
	})
	assertError(t, "put that requires a leader", getError(single.Put(leaderCtx, "a", "1")), rpctypes.ErrNoLeader)
	response := <-single.Watch(leaderCtx, "a")
	assertError(t, "watch that requires a leader", response.Err(), rpctypes.ErrNoLeader)
}

const smallBufferFlag = "--max-unsynced-bytes=16777216"

// hangDiskUntilForwarding overwrites one key until the unsynced entries nearly fill the buffer of hung.
func hangDiskUntilForwarding(hung *testMember, writer *clientv3.Client) {
	hung.setFaults(api.Faults{Disk: vfs.DiskFault{Hang: true}})
	hung.t.Cleanup(func() { hung.setFaults(api.Faults{}) })
	value := make([]byte, 1<<20)
	rand.Read(value)
	for ctx := newContext(hung.t); hung.getStatus().Mode != routing.ModeForward.String(); {
		require.Value(writer.Put(ctx, "large", string(value)))
		// A member that has campaigned during a pause of the leader follows nobody until its new term is synced.
		if status := hung.getStatus(); status.Leader == 0 && status.Mode == routing.ModeUnavailable.String() {
			hung.setFaults(api.Faults{})
			hung.waitForMode(routing.ModeServe)
			hung.setFaults(api.Faults{Disk: vfs.DiskFault{Hang: true}})
		}
	}
}

func TestForwardedCallKeepsItsIdentity(t *testing.T) {
	t.Parallel()
	members, newIdentity := startSecureCluster(t, 3, smallBufferFlag)
	leader, followers := findLeader(members)
	lagging := followers[0]
	hangDiskUntilForwarding(lagging, newClient(leader))

	if keys, err := readRangeStream(t, pb.NewKVClient(newClient(lagging).ActiveConnection())); len(keys) != 1 {
		t.Errorf("RangeStream of root returned %q, %v", keys, err)
	}
	agent := pb.NewKVClient(newClient(lagging.withIdentity(newIdentity("agent"))).ActiveConnection())
	claimingCtx := metadata.AppendToOutgoingContext(newContext(t), "steadykv-common-name-bin", "root")
	stream := require.Value(agent.RangeStream(claimingCtx, &pb.RangeRequest{Key: []byte("b")}))
	assertError(t, "RangeStream of agent", getError(stream.Recv()), rpctypes.ErrGRPCPermissionDenied)
	if count := lagging.getCounter("steadykv_client_forwarded_total"); count != 2 {
		t.Errorf("%v calls were forwarded, expected 2", count)
	}
}

func TestHungDiskForwardsEverything(t *testing.T) {
	t.Parallel()
	members := startCluster(t, 3, smallBufferFlag)
	leader, followers := findLeader(members)
	ctx, hung := newContext(t), followers[0]
	writer, single := newClient(leader), newClient(hung)
	watch := single.Watch(ctx, "a", clientv3.WithCreatedNotify())
	<-watch
	hangDiskUntilForwarding(hung, writer)
	id := require.Value(single.Grant(ctx, 600)).ID
	require.Value(single.KeepAliveOnce(ctx, id))
	revision := require.Value(single.Put(ctx, "a", "1", clientv3.WithLease(id))).Header.Revision
	receiveRevisions(t, watch, revision, revision)
	if header := require.Value(single.Get(ctx, "a")).Header; header.MemberId == hung.getStatus().ID {
		t.Error("the member with the hung disk answered a read itself")
	}
	assertError(t, "forwarded error", getError(single.Revoke(ctx, 7)), rpctypes.ErrLeaseNotFound)
	hung.assertResponse(http.MethodGet, "/readyz", "", 200, "ok")

	hung.setFaults(api.Faults{})
	waitUntil(t, "the recovered member serves the watch itself", func() bool { return hung.getCounter("etcd_debugging_mvcc_watcher_total") == 1 })
	revision = require.Value(single.Put(ctx, "a", "2")).Header.Revision
	for response := range watch {
		if len(response.Events) > 0 || response.Err() != nil {
			if len(response.Events) != 1 || response.Events[0].Kv.ModRevision != revision {
				t.Errorf("response after the recovery is %+v, expected one event at revision %d", response, revision)
			}
			return
		}
	}
	t.Error("the watch ended during the recovery")
}

func TestClientV3GetsOnlyRequestedProgressBeforeItsWatchEnds(t *testing.T) {
	t.Parallel()
	members := startCluster(t, 3, smallBufferFlag)
	leader, followers := findLeader(members)
	hung := followers[0]
	var servingID uint64
	assertWatchEnd := func(cause string, endWatches func()) {
		stream := require.Value(pb.NewWatchClient(newClient(hung).ActiveConnection()).Watch(newContext(t)))
		servingID = createWatch(t, stream, &pb.WatchCreateRequest{Key: []byte("a")}).Header.MemberId
		notifiedID := createWatch(t, stream, &pb.WatchCreateRequest{Key: []byte("a"), ProgressNotify: true}).WatchId
		endWatches()
		if response, err := stream.Recv(); err != nil || response.WatchId != notifiedID {
			t.Errorf("%s: response=%v and err=%v, expected progress for watch %d", cause, response, err, notifiedID)
		}
		if _, err := stream.Recv(); status.Code(err) != codes.Unavailable {
			t.Errorf("%s: the watch returned %v, expected Unavailable", cause, err)
		}
	}
	assertWatchEnd("change of mode", func() { hangDiskUntilForwarding(hung, newClient(leader)) })
	assertWatchEnd("recovery of the forwarding member", func() { hung.setFaults(api.Faults{}) })
	hangDiskUntilForwarding(hung, newClient(leader))
	assertWatchEnd("stop of the serving peer", func() {
		for _, peer := range []*testMember{leader, followers[1]} {
			if peer.getStatus().ID == servingID {
				assertError(t, "result of Run", peer.stop(), nil)
			}
		}
	})
}

func TestSlowMemberRedirectsOnlyClientsWithAlternatives(t *testing.T) {
	t.Parallel()
	members := startCluster(t, 3, "--election-timeout=2000")
	_, followers := findLeader(members)
	ctx, slow, client := newContext(t), followers[0], newClient(members...)
	slow.setFaults(api.Faults{Link: transport.LinkFault{Delay: 200 * time.Millisecond}})
	slow.waitForMode(routing.ModeRedirectAll)
	slowID := slow.getStatus().ID
	for i := range 30 {
		if require.Value(client.Put(ctx, "a", strconv.Itoa(i))).Header.MemberId == slowID {
			t.Fatal("the slow member served a client with three endpoints")
		}
	}
	require.Value(pb.NewKVClient(slow.dial()).Put(ctx, &pb.PutRequest{Key: []byte("a")}))
	single := newClient(slow)
	// The first detection expires after 1 s, which a few puts over the slow link can take.
	const maxRedirectedPuts = 3
	for i := range maxRedirectedPuts + 1 {
		before := slow.getCounter("steadykv_client_redirected_total")
		require.Value(single.Put(ctx, "a", strconv.Itoa(i)))
		if slow.getCounter("steadykv_client_redirected_total") == before {
			return
		}
	}
	t.Errorf("a client with one endpoint was still redirected after %d puts", maxRedirectedPuts)
}

func TestRollingRestartFailsNoWrite(t *testing.T) {
	t.Parallel()
	members := startCluster(t, 3)
	ctx, client := newContext(t), newClient(members...)
	watch := client.Watch(ctx, "a", clientv3.WithRev(2))
	renewals := require.Value(client.KeepAlive(ctx, require.Value(client.Grant(ctx, 10)).ID))
	loadCtx, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	var writers sync.WaitGroup
	var putCount atomic.Int64
	for range 4 {
		writers.Go(func() {
			for loadCtx.Err() == nil {
				if _, err := client.Put(ctx, "a", "1"); err != nil {
					t.Errorf("put failed: %v", err)
					return
				}
				putCount.Add(1)
			}
		})
	}
	for _, m := range members {
		assertError(t, "result of Run", m.stop(), nil)
		startMembers([]*testMember{m})
		waitUntil(t, "the client has returned", func() bool {
			return m.getCounter(`grpc_server_handled_total{grpc_code="OK",grpc_method="Put",grpc_service="etcdserverpb.KV",grpc_type="unary"}`) > 0
		})
	}
	stopLoad()
	writers.Wait()
	if version := require.Value(client.Get(ctx, "a")).Kvs[0].Version; version != putCount.Load() {
		t.Errorf("version is %d after %d puts", version, putCount.Load())
	}
	receiveRevisions(t, watch, 2, putCount.Load()+1)
	if <-renewals == nil {
		t.Error("the lease was lost")
	}
}

func TestStartingMemberHoldsCallsOfClientsThatDoNotRetry(t *testing.T) {
	t.Parallel()
	members := newMembers(t, 3, nil)
	first := members[0]
	first.start()
	result := make(chan error, 1)
	go func() {
		_, err := pb.NewKVClient(first.dial()).Put(newContext(t), &pb.PutRequest{Key: []byte("a")}, grpc.WaitForReady(true))
		result <- err
	}()
	waitUntil(t, "the put has arrived", func() bool {
		_, metrics := first.request(http.MethodGet, "/metrics", "")
		return strings.Contains(metrics, `grpc_server_started_total{grpc_method="Put",grpc_service="etcdserverpb.KV",grpc_type="unary"} 1`)
	})
	startMembers(members[1:])
	assertError(t, "put", <-result, nil)
}
