package proxy_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/client/watchrelay"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// runWithFaults runs test with each signal that takes a member away.
func runWithFaults(t *testing.T, test func(t *testing.T, fault syscall.Signal)) {
	t.Parallel()
	for name, fault := range map[string]syscall.Signal{"hang": syscall.SIGSTOP, "kill": syscall.SIGKILL, "stop": syscall.SIGTERM} {
		t.Run(name, func(t *testing.T) { test(t, fault) })
	}
}

func TestWatchStreamMovesUnnoticed(t *testing.T) {
	runWithFaults(t, func(t *testing.T, fault syscall.Signal) {
		const idleWatchCount, writeCount = 2000, 60
		cluster, proxy := startProxiedCluster(t, 3)
		ctx, conn := harness.NewContext(t), dialWithoutRetries(t, proxy)
		stream, created := openWatch(ctx, conn, &pb.WatchCreateRequest{Key: []byte("key"), RangeEnd: []byte("kez"), PrevKv: true})
		go func() {
			for i := range idleWatchCount {
				sendCreation(stream, &pb.WatchCreateRequest{Key: fmt.Appendf(nil, "idle/%d", i+1)})
			}
		}()
		for id := range int64(idleWatchCount) {
			created = require.Value(stream.Recv())
			if !created.Created || created.WatchId != id+1 {
				t.Fatalf("got %v, expected the creation of watch %d", created, id+1)
			}
		}
		faulty := findMember(t, cluster, created.Header)
		for i := range writeCount {
			if i == writeCount/2 {
				harness.RequireNoError(t, faulty.Signal(fault))
			}
			require.Value(pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte("key"), Value: []byte(strconv.Itoa(i))}))
		}
		for version := int64(0); version < writeCount; {
			response := require.Value(stream.Recv())
			if response.WatchId != 0 || len(response.Events) == 0 {
				t.Fatalf("got %v after version %d, expected events of watch 0", response, version)
			}
			for _, event := range response.Events {
				version++
				if event.Kv.Version != version || event.PrevKv.GetVersion() != version-1 {
					t.Fatalf("got %v, expected version %d", event, version)
				}
			}
		}
		written := require.Value(pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte("idle/1999")}))
		sendProgressRequest(stream)
		if event, progress := require.Value(stream.Recv()), require.Value(stream.Recv()); event.WatchId != 1999 || progress.WatchId != -1 || progress.Header.Revision != written.Header.Revision {
			t.Errorf("got %v and %v, expected an event of watch 1999 and progress at revision %d", event, progress, written.Header.Revision)
		}
	})
}

func TestKeepAliveStreamAnswersEachRenewalOnce(t *testing.T) {
	runWithFaults(t, func(t *testing.T, fault syscall.Signal) {
		const ttl, renewalCount = 30, 5
		cluster, proxy := startProxiedCluster(t, 3)
		ctx, leases := harness.NewContext(t), pb.NewLeaseClient(dialWithoutRetries(t, proxy))
		renewal := &pb.LeaseKeepAliveRequest{ID: require.Value(leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: ttl})).ID}
		stream := require.Value(leases.LeaseKeepAlive(ctx))
		harness.RequireNoError(t, stream.Send(renewal))
		harness.RequireNoError(t, findMember(t, cluster, require.Value(stream.Recv()).Header).Signal(fault))
		for range renewalCount {
			harness.RequireNoError(t, stream.Send(renewal))
		}
		harness.RequireNoError(t, stream.CloseSend())
		for range renewalCount {
			if response := require.Value(stream.Recv()); response.ID != renewal.ID || response.TTL != ttl {
				t.Fatalf("got %v, expected TTL %d for lease %d", response, ttl, renewal.ID)
			}
		}
		if response, err := stream.Recv(); !errors.Is(err, io.EOF) {
			t.Errorf("got %v and %v after the last answer, expected EOF", response, err)
		}
	})
}

func TestRangeStreamContinuesAtItsRevision(t *testing.T) {
	runWithFaults(t, func(t *testing.T, fault syscall.Signal) {
		cluster, proxy := startProxiedCluster(t, 3)
		ctx, client, value := harness.NewContext(t), cluster.NewClient(proxy), string(make([]byte, 512<<10))
		for i := range 100 {
			require.Value(client.Put(ctx, fmt.Sprintf("key/%03d", i), value))
		}
		kv, request := pb.NewKVClient(dialWithoutRetries(t, proxy)), &pb.RangeRequest{Key: []byte("key/"), RangeEnd: []byte("key0"), Limit: 95}
		expected, stream := require.Value(kv.Range(ctx, request)), require.Value(kv.RangeStream(ctx, request))
		merged := require.Value(stream.Recv()).RangeResponse
		require.Value(client.Delete(ctx, "key/", clientv3.WithPrefix()))
		for _, member := range cluster.Members {
			if cluster.ReadMetric(member, `grpc_server_started_total{grpc_method="RangeStream",grpc_service="etcdserverpb.KV",grpc_type="server_stream"}`) > 0 {
				harness.RequireNoError(t, member.Signal(fault))
				break
			}
		}
		for merged.Header == nil {
			proto.Merge(merged, require.Value(stream.Recv()).RangeResponse)
		}
		merged.Header.MemberId, merged.Header.RaftTerm = expected.Header.MemberId, expected.Header.RaftTerm
		if _, err := stream.Recv(); !errors.Is(err, io.EOF) || !proto.Equal(merged, expected) {
			t.Errorf("the stream ended with %v after %d keys, count %d and header %v, expected %d, %d and %v",
				err, len(merged.Kvs), merged.Count, merged.Header, len(expected.Kvs), expected.Count, expected.Header)
		}
		if fault != syscall.SIGTERM && cluster.ReadMetric(proxy, "steadykv_proxy_stream_moves_total") == 0 {
			t.Error("the stream did not move")
		}
	})
}

func TestIdleWatchMovesAfterCompaction(t *testing.T) {
	t.Parallel()
	for range 10 {
		if killMemberOfIdleWatch(t) {
			return
		}
		t.Log("the stream left its member before the kill")
	}
	t.Error("no stream stayed on its member until the kill")
}

// killMemberOfIdleWatch returns false if the proxy has moved the stream earlier, as it does when a member is briefly unresponsive.
func killMemberOfIdleWatch(t *testing.T) (hasKilled bool) {
	cluster, proxy := startClusterAndProxy(t, 3)
	ctx, client := harness.NewContext(t), cluster.NewClient(proxy)
	stream, created := openWatch(ctx, dialWithoutRetries(t, proxy), &pb.WatchCreateRequest{Key: []byte("idle")})
	serving := findMember(t, cluster, created.Header)
	countMessages := func(direction string) float64 {
		return cluster.ReadMetric(serving, "grpc_server_msg_"+direction+`_total{grpc_method="Watch",grpc_service="etcdserverpb.Watch",grpc_type="bidi_stream"}`)
	}
	hasMoved := func() bool { return cluster.ReadMetric(proxy, "steadykv_proxy_stream_moves_total") > 0 }
	var revision int64
	for range 5 {
		revision = require.Value(client.Put(ctx, "other", "")).Header.Revision
	}
	require.Value(client.Compact(ctx, revision))
	harness.WaitUntil(t, "the member sends progress without a request", func() bool { return countMessages("sent") > countMessages("received") || hasMoved() })
	// The member counts a response before it is written.
	time.Sleep(100 * time.Millisecond)
	hasKilled = !hasMoved()
	if hasKilled {
		serving.Kill()
	}
	require.Value(client.Put(ctx, "idle", ""))
	if response := require.Value(stream.Recv()); len(response.Events) != 1 {
		t.Errorf("got %v, expected the event", response)
	}
	return hasKilled
}

// A proxy is one endpoint, so a new watch must not see a write that the proxy has already acknowledged.
func TestLaggingMemberCatchesUpBeforeItCreatesARelayedWatch(t *testing.T) {
	cluster, _ := startProxiedCluster(t, 3)
	ctx, leader := harness.NewContext(t), cluster.WaitForLeader()
	follower, client := cluster.ListOthers(leader)[0], cluster.NewClient(leader)
	stream, _ := openWatch(ctx, dialWithoutRetries(t, follower), &pb.WatchCreateRequest{Key: []byte("idle")})
	cluster.DelayTrafficTo(follower, 20*time.Millisecond)
	for range 10 {
		revision := require.Value(client.Put(ctx, "key", "")).Header.Revision
		relay := watchrelay.New(watchrelay.Config{GetSeenRevision: func() int64 { return revision }})
		request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("idle")}}}
		require.Value(relay.HandleRequest(require.Value(proto.Marshal(request))))
		harness.RequireNoError(t, proto.Unmarshal(relay.TakeRequests()[0], request))
		request.GetCreateRequest().WatchId = 0
		harness.RequireNoError(t, stream.Send(request))
		if created := require.Value(stream.Recv()); created.Header.Revision != revision || !bytes.Equal(created.ProtoReflect().GetUnknown(), watchrelay.AppendStreamCount(nil, 1)) {
			t.Fatalf("got %v, expected a creation at revision %d with a stream count of 1", created, revision)
		}
	}
}

func TestSimpleTokenOutlivesItsMember(t *testing.T) {
	const ttl = 3 * time.Second
	cluster, proxy := startProxiedCluster(t, 3, "--auth-token-ttl=3")
	ctx, conn := harness.NewContext(t), dialWithoutRetries(t, proxy)
	harness.EnableAuth(ctx, cluster.NewClient(proxy))
	unused, reading, watching, renewing := attachAgentToken(ctx, conn), ctx, ctx, ctx
	// The tokens of one user and second are equal.
	for _, distinct := range []*context.Context{&reading, &watching, &renewing} {
		time.Sleep(time.Second)
		*distinct = attachAgentToken(ctx, conn)
		require.Value(pb.NewKVClient(conn).Range(reading, &pb.RangeRequest{Key: []byte("agent/key")}))
	}
	watch, created := openWatch(watching, conn, &pb.WatchCreateRequest{Key: []byte("agent/key")})
	renewals := require.Value(pb.NewLeaseClient(conn).LeaseKeepAlive(renewing))
	renewLease := func() {
		harness.RequireNoError(t, renewals.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
		_, err := renewals.Recv()
		harness.RequireNoError(t, err)
	}
	serving := findMember(t, cluster, created.Header)
	for direct, end := pb.NewKVClient(dialWithoutRetries(t, serving)), time.Now().Add(ttl+2*time.Second); time.Now().Before(end); time.Sleep(ttl / 10) {
		require.Value(direct.Range(reading, &pb.RangeRequest{Key: []byte("agent/key")}))
		renewLease()
	}
	serving.Kill()
	_, err := pb.NewKVClient(conn).Put(reading, &pb.PutRequest{Key: []byte("agent/key")})
	harness.RequireNoError(t, err)
	if response, err := watch.Recv(); len(response.GetEvents()) != 1 {
		t.Errorf("the watch got %v and %v, expected the event", response, err)
	}
	renewLease()
	if _, err := pb.NewKVClient(conn).Range(unused, &pb.RangeRequest{Key: []byte("agent/key")}); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
		t.Errorf("an unused token got %v, expected it to have expired", err)
	}
}

func TestStreamWithExpiredJWTEndsAtItsMove(t *testing.T) {
	keyPath := filepath.Join(t.TempDir(), "key")
	harness.RequireNoError(t, os.WriteFile(keyPath, []byte(rand.Text()+rand.Text()), 0o600))
	cluster, proxy := startProxiedCluster(t, 3, "--auth-token=jwt,sign-method=HS256,ttl=3s,priv-key="+keyPath)
	ctx, conn := harness.NewContext(t), dialWithoutRetries(t, proxy)
	harness.EnableAuth(ctx, cluster.NewClient(proxy))
	ctx = attachAgentToken(ctx, conn)
	stream, _ := openWatch(ctx, conn, &pb.WatchCreateRequest{Key: []byte("agent/key")})
	harness.WaitUntil(t, "the token has expired", func() bool {
		_, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte("agent/key")})
		return errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken)
	})
	// The stream may have moved by itself, before or after the expiry.
	sendProgressRequest(stream)
	response, err := stream.Recv()
	if err == nil {
		findMember(t, cluster, response.Header).Kill()
		response, err = stream.Recv()
	} else if cluster.ReadMetric(proxy, "steadykv_proxy_stream_moves_total") == 0 {
		t.Errorf("the stream ended with %v before any move", err)
	}
	if !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
		t.Errorf("got %v and %v, expected %v", response, err, rpctypes.ErrGRPCInvalidAuthToken)
	}
}
