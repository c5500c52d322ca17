package server

import (
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/node/member"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/internal/testing/testhttp2"
)

func getError[T any](_ T, err error) error { return err }

// readRangeStream returns the keys of a RangeStream over all keys.
func readRangeStream(t *testing.T, kv pb.KVClient) (keys []string, err error) {
	stream := require.Value(kv.RangeStream(newContext(t), &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}))
	for {
		chunk, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return keys, nil
		} else if err != nil {
			return nil, err
		}
		for _, pair := range chunk.RangeResponse.Kvs {
			keys = append(keys, string(pair.Key))
		}
	}
}

func TestKV(t *testing.T) {
	t.Parallel()
	m := startCluster(t, 1)[0]
	ctx, client := newContext(t), newClient(m)
	if header := require.Value(client.Put(ctx, "a", "1")).Header; header.Revision != 2 || header.MemberId != m.getStatus().ID || header.ClusterId == 0 || header.RaftTerm == 0 {
		t.Errorf("header of the first put is %v", header)
	}
	update := func() *clientv3.TxnResponse {
		return require.Value(client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision("a"), "=", 2)).Then(clientv3.OpPut("a", "2")).Else(clientv3.OpGet("a")).Commit())
	}
	if first, second := update(), update(); !first.Succeeded || second.Succeeded || string(second.Responses[0].GetResponseRange().Kvs[0].Value) != "2" {
		t.Errorf("compare-and-swap returned %v, then %v", first, second)
	}
	if keys, err := readRangeStream(t, pb.NewKVClient(m.dial())); len(keys) != 1 {
		t.Errorf("RangeStream returned %q, %v", keys, err)
	}
	if deleted := require.Value(client.Delete(ctx, "a", clientv3.WithPrevKV())); deleted.Header.Revision != 4 || string(deleted.PrevKvs[0].Value) != "2" {
		t.Errorf("delete returned %v", deleted)
	}
	require.Value(client.Compact(ctx, 3))
	assertError(t, "compacted read", getError(client.Get(ctx, "a", clientv3.WithRev(2))), rpctypes.ErrCompacted)
	if count := m.getCounter(`grpc_server_handled_total{grpc_code="OK",grpc_method="Txn",grpc_service="etcdserverpb.KV",grpc_type="unary"}`); count != 2 {
		t.Errorf("%v Txn calls were counted, expected 2", count)
	}
}

func TestConcurrentLargeRanges(t *testing.T) {
	t.Parallel()
	const keyCount = 300
	ctx, client := newContext(t), newClient(startCluster(t, 1, "--max-txn-ops=300")...)
	var puts []clientv3.Op
	for i := range keyCount {
		puts = append(puts, clientv3.OpPut("a"+strconv.Itoa(i), "1"))
	}
	require.Value(client.Txn(ctx).Then(puts...).Commit())
	var readers sync.WaitGroup
	for range 100 {
		readers.Go(func() {
			if response, err := client.Get(ctx, "a", clientv3.WithPrefix()); err != nil || len(response.Kvs) != keyCount {
				t.Errorf("Range did not return %d keys: %v", keyCount, err)
			}
		})
	}
	readers.Wait()
}

func TestInvalidRequestsChangeNothing(t *testing.T) {
	t.Parallel()
	m := startCluster(t, 1, "--max-request-bytes=1000", "--max-txn-ops=1")[0]
	ctx, conn := newContext(t), m.dial()
	kv, key := pb.NewKVClient(conn), []byte("a")
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}}
	assertError(t, "empty key", getError(kv.Put(ctx, &pb.PutRequest{})), rpctypes.ErrGRPCEmptyKey)
	assertError(t, "large value", getError(kv.Put(ctx, &pb.PutRequest{Key: key, Value: make([]byte, 1000)})), rpctypes.ErrGRPCRequestTooLarge)
	assertError(t, "unknown lease", getError(kv.Put(ctx, &pb.PutRequest{Key: key, Lease: 7})), rpctypes.ErrGRPCLeaseNotFound)
	assertError(t, "two operations", getError(kv.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{put, put}})), rpctypes.ErrGRPCTooManyOps)
	assertError(t, "future compaction", getError(kv.Compact(ctx, &pb.CompactionRequest{Revision: 9})), rpctypes.ErrGRPCFutureRev)
	if _, err := kv.Put(ctx, &pb.PutRequest{Key: key, Value: make([]byte, 1<<20)}); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("error for a message above gRPC's limit is %v", err)
	}
	truncated := &emptypb.Empty{}
	truncated.ProtoReflect().SetUnknown([]byte("\x0a\x01a\x12\x05ab"))
	for _, method := range []string{pb.KV_Put_FullMethodName, pb.KV_Txn_FullMethodName} {
		if err := conn.Invoke(ctx, method, truncated, &emptypb.Empty{}); status.Code(err) != codes.Internal {
			t.Errorf("error for a truncated request to %s is %v", method, err)
		}
	}
	if revision := require.Value(kv.Range(ctx, &pb.RangeRequest{Key: key}, grpc.UseCompressor("gzip"))).Header.Revision; revision != 1 {
		t.Errorf("revision is %d, expected 1", revision)
	}
}

func TestLease(t *testing.T) {
	t.Parallel()
	m := startCluster(t, 1)[0]
	ctx, client := newContext(t), newClient(m)
	if ttl := require.Value(client.Grant(ctx, 0)).TTL; ttl != 2 {
		t.Errorf("minimum TTL is %d, expected 2", ttl)
	}
	assertError(t, "large TTL", getError(client.Grant(ctx, 1<<40)), rpctypes.ErrLeaseTTLTooLarge)
	id := require.Value(client.Grant(ctx, 600)).ID
	require.Value(client.Put(ctx, "a", "1", clientv3.WithLease(id)))
	if response := require.Value(client.TimeToLive(ctx, id, clientv3.WithAttachedKeys())); response.GrantedTTL != 600 || response.TTL < 500 || len(response.Keys) != 1 {
		t.Errorf("TimeToLive returned %+v", response)
	}

	// Renewals that were sent before the end of the client's stream are all answered.
	const renewalCount = 500
	stream := require.Value(pb.NewLeaseClient(m.dial()).LeaseKeepAlive(ctx))
	for i := range renewalCount {
		assertError(t, "send", stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(id) ^ int64(i%2)}), nil)
	}
	assertError(t, "close", stream.CloseSend(), nil)
	for range renewalCount {
		if response := require.Value(stream.Recv()); (response.ID == int64(id)) != (response.TTL == 600) {
			t.Fatalf("renewal returned %v", response)
		}
	}
	assertError(t, "end of the stream", getError(stream.Recv()), io.EOF)

	require.Value(client.Revoke(ctx, id))
	if ttl, count := require.Value(client.TimeToLive(ctx, id)).TTL, require.Value(client.Get(ctx, "a")).Count; ttl != -1 || count != 0 {
		t.Errorf("after the revocation the TTL is %d and %d keys remain", ttl, count)
	}
	assertError(t, "second revocation", getError(client.Revoke(ctx, id)), rpctypes.ErrLeaseNotFound)
}

func TestAlarms(t *testing.T) {
	t.Parallel()
	m := startCluster(t, 1)[0]
	ctx, client, maintenance := newContext(t), newClient(m), pb.NewMaintenanceClient(m.dial())
	require.Value(maintenance.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: 7, Alarm: pb.AlarmType_NOSPACE}))
	assertError(t, "put under NOSPACE", getError(client.Put(ctx, "a", "1")), rpctypes.ErrNoSpace)
	if reported := require.Value(client.Status(ctx, m.clientURL)); reported.Version != version.Etcd || !strings.Contains(strings.Join(reported.Errors, ""), "NOSPACE") {
		t.Errorf("Status returned %v", reported)
	}
	m.assertResponse(http.MethodGet, "/health", "", 503, `{"health":"false","reason":"ALARM NOSPACE"}`)
	m.assertResponse(http.MethodGet, "/health?serializable=true", "", 200, `"true"`)
	m.assertResponse(http.MethodGet, "/health?exclude=NOSPACE", "", 200, `{"health":"true","reason":""}`)
	m.assertResponse(http.MethodGet, "/readyz", "", 200, "ok")
	require.Value(client.Defragment(ctx, m.clientURL))
	require.Value(client.AlarmDisarm(ctx, &clientv3.AlarmMember{}))
	require.Value(client.Put(ctx, "a", "1"))
	if _, err := maintenance.Downgrade(ctx, &pb.DowngradeRequest{}); status.Code(err) != codes.Unimplemented {
		t.Errorf("Downgrade returned %v", err)
	}
}

func TestMoveLeaderAndHashes(t *testing.T) {
	t.Parallel()
	members := startCluster(t, 3)
	leader, followers := findLeader(members)
	ctx, client, target := newContext(t), newClient(members...), followers[0].getStatus().ID
	assertError(t, "move on a follower", getError(newClient(followers[0]).MoveLeader(ctx, target)), rpctypes.ErrNotLeader)
	assertError(t, "move to an unknown member", getError(newClient(leader).MoveLeader(ctx, 7)), rpctypes.ErrBadLeaderTransferee)
	require.Value(newClient(leader).MoveLeader(ctx, target))
	if actual := leader.getStatus().Leader; actual != target {
		t.Errorf("leader is %x, expected %x", actual, target)
	}
	revision, hashes := require.Value(client.Put(ctx, "a", "1")).Header.Revision, make(map[[2]uint32]bool)
	for _, m := range members {
		waitUntil(t, "the put is applied", func() bool { return m.getStatus().Revision == revision })
		stateHash := require.Value(pb.NewMaintenanceClient(m.dial()).Hash(ctx, &pb.HashRequest{})).Hash
		hashes[[2]uint32{stateHash, require.Value(client.HashKV(ctx, m.clientURL, revision)).Hash}] = true
	}
	if len(hashes) != 1 {
		t.Errorf("members have different hashes: %v", hashes)
	}
}

func TestMembership(t *testing.T) {
	t.Parallel()
	members := newMembers(t, 2, nil)
	first, second := members[0], members[1]
	first.arguments = append(first.arguments, "--initial-cluster", first.name+"="+first.peerURL)
	second.arguments = append(second.arguments, "--initial-cluster-state=existing")
	startMembers(members[:1])
	ctx, client := newContext(t), newClient(first)
	assertError(t, "duplicate URL", getError(client.MemberAdd(ctx, []string{first.peerURL})), rpctypes.ErrPeerURLExist)
	assertError(t, "no URL", getError(pb.NewClusterClient(first.dial()).MemberAdd(ctx, &pb.MemberAddRequest{})), rpctypes.ErrMemberBadURLs)
	assertError(t, "unknown member", getError(client.MemberRemove(ctx, 7)), rpctypes.ErrMemberNotFound)
	added := require.Value(client.MemberAddAsLearner(ctx, []string{second.peerURL}))
	if len(added.Members) != 2 || added.Member.Name != "" || !added.Member.IsLearner {
		t.Errorf("MemberAdd returned %v", added)
	}
	id := added.Member.ID
	assertError(t, "second learner", getError(client.MemberAddAsLearner(ctx, []string{reserveURL(t, "http")})), rpctypes.ErrTooManyLearners)
	assertError(t, "early promotion", getError(client.MemberPromote(ctx, id)), rpctypes.ErrMemberLearnerNotReady)
	startMembers(members[1:])
	waitUntil(t, "the learner has caught up", func() bool { return second.getStatus().DiskStatus == "verified" })
	second.assertResponse(http.MethodGet, "/readyz", "", 200, "ok")
	second.assertResponse(http.MethodGet, "/readyz/non_learner", "", 503, "[-]non_learner failed")
	waitUntil(t, "the learner is promoted", func() bool { return getError(client.MemberPromote(ctx, id)) == nil })
	assertError(t, "second promotion", getError(client.MemberPromote(ctx, id)), rpctypes.ErrMemberNotLearner)
	require.Value(client.MemberUpdate(ctx, id, []string{second.peerURL, reserveURL(t, "http")}))
	waitUntil(t, "both members have published their names", func() bool {
		listed := require.Value(client.MemberList(ctx)).Members
		return listed[0].Name != "" && listed[1].Name != "" && len(listed[0].PeerURLs)+len(listed[1].PeerURLs) == 3
	})
	if remaining := require.Value(newClient(second).MemberRemove(ctx, id)).Members; len(remaining) != 1 {
		t.Errorf("members after the removal are %v", remaining)
	}
	waitUntil(t, "the removed member has stopped", func() bool { return second.getStatus().ID == 0 })
	assertError(t, "result of the removed member", second.stop(), member.ErrRemoved)
	require.Value(client.Put(ctx, "a", "1"))
}

func TestOverloadShedsRequestsButNotRenewals(t *testing.T) {
	t.Parallel()
	for _, limit := range []string{"--max-inflight-requests=2", "--max-inflight-bytes=2000"} {
		m := startCluster(t, 1, limit, "--max-request-bytes=2000", "--election-timeout=2000")[0]
		ctx, client := newContext(t), newClient(m)
		id, value := require.Value(client.Grant(ctx, 600)).ID, strings.Repeat("x", 900)
		m.setFaults(api.Faults{Disk: vfs.DiskFault{Hang: true}})
		results := make(chan error, 3)
		for range cap(results) {
			go func() { results <- getError(client.Put(ctx, "a", value)) }()
		}
		assertError(t, "third concurrent put", <-results, rpctypes.ErrTooManyRequests)
		require.Value(client.KeepAliveOnce(ctx, id))
		require.Value(client.Status(ctx, m.clientURL))
		m.setFaults(api.Faults{})
		assertError(t, "admitted puts", errors.Join(<-results, <-results), nil)
		if version := require.Value(client.Get(ctx, "a")).Kvs[0].Version; version != 2 {
			t.Errorf("%s: version is %d, expected 2", limit, version)
		}
	}
}

// The member's timer can fire before the client's, and the client then reports the member's status.
func TestExpiredDeadlineHasItsCodeExceptForClientV3(t *testing.T) {
	t.Parallel()
	m := startCluster(t, 1)[0]
	for header, expected := range map[string]codes.Code{"user-agent": codes.DeadlineExceeded, rpctypes.MetadataClientAPIVersionKey: codes.Unavailable} {
		for _, method := range []string{pb.Watch_Watch_FullMethodName, pb.KV_Put_FullMethodName} {
			client := testhttp2.Dial(t, strings.TrimPrefix(m.clientURL, "http://"))
			testhttp2.WriteRequest(client.Framer, 1, method, "grpc-timeout", "10m", header, "3.7")
			if trailers := testhttp2.ReadFrame[*http2.MetaHeadersFrame](t, client).Fields; trailers[2].Value != strconv.Itoa(int(expected)) {
				t.Errorf("%s with the header %s ended with %v, expected %v", method, header, trailers, expected)
			}
		}
	}
}
