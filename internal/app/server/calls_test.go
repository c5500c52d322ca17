package server

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/require"
)

func markAsClientV3(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataClientAPIVersionKey, "3.7")
}

// createWatch returns the response that follows request.
func createWatch(t *testing.T, stream pb.Watch_WatchClient, request *pb.WatchCreateRequest) *pb.WatchResponse {
	assertError(t, "send", stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}), nil)
	return require.Value(stream.Recv())
}

func (m *testMember) waitForHealthStatus(expected grpc_health_v1.HealthCheckResponse_ServingStatus) {
	m.t.Helper()
	ctx, client := newContext(m.t), grpc_health_v1.NewHealthClient(m.dial())
	waitUntil(m.t, "the health service reports "+expected.String(), func() bool {
		response, _ := client.Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		return response.GetStatus() == expected
	})
}

func TestCallsAndStreamsWaitOnAnIsolatedMember(t *testing.T) {
	t.Parallel()
	leader, followers := findLeader(startCluster(t, 3))
	ctx, isolated := newContext(t), followers[0]
	conn, single := isolated.dial(), newClient(isolated)
	kv, leaseID := pb.NewKVClient(conn), int64(require.Value(single.Grant(ctx, 600)).ID)
	watch, renewals := require.Value(pb.NewWatchClient(conn).Watch(ctx)), require.Value(pb.NewLeaseClient(conn).LeaseKeepAlive(ctx))
	createWatch(t, watch, &pb.WatchCreateRequest{Key: []byte("watched")})
	isolated.waitForHealthStatus(grpc_health_v1.HealthCheckResponse_SERVING)
	isolated.setFaults(blockPeer(0))
	isolated.waitForMode(routing.ModeUnavailable)
	require.Value(newClient(leader).Put(ctx, "watched", "1"))

	var callers sync.WaitGroup
	defer callers.Wait()
	for name, call := range map[string]func() error{
		"put":                     func() error { return getError(kv.Put(ctx, &pb.PutRequest{Key: []byte("a")})) },
		"range":                   func() error { return getError(kv.Range(ctx, &pb.RangeRequest{Key: []byte("a")})) },
		"put of clientv3":         func() error { return getError(single.Put(ctx, "a", "1")) },
		"RangeStream of clientv3": func() error { return getError(readRangeStream(t, pb.NewKVClient(single.ActiveConnection()))) },
		"watch":                   func() error { return getError(watch.Recv()) },
		"renewal": func() error {
			_ = renewals.Send(&pb.LeaseKeepAliveRequest{ID: leaseID})
			if response, err := renewals.Recv(); response.GetTTL() != 600 {
				return fmt.Errorf("response %v: %w", response, err)
			}
			return nil
		},
	} {
		callers.Go(func() { assertError(t, name, call(), nil) })
	}
	callers.Go(func() {
		isolated.assertResponse(http.MethodPost, "/v3/kv/put", `{"key":"YQ=="}`, http.StatusOK, "revision")
	})
	time.Sleep(3 * time.Second)
	isolated.waitForHealthStatus(grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	isolated.setFaults(api.Faults{})
	isolated.waitForHealthStatus(grpc_health_v1.HealthCheckResponse_SERVING)
}

func TestIdleWatcherKeepsItsStreamWithoutAQuorum(t *testing.T) {
	t.Parallel()
	members := startCluster(t, 3)
	ctx, remainingMember := newContext(t), members[0]
	watch := newClient(members...).Watch(ctx, "a", clientv3.WithCreatedNotify())
	<-watch
	for _, m := range members[1:] {
		assertError(t, "result of Run", m.stop(), nil)
	}
	remainingMember.waitForMode(routing.ModeUnavailable)
	time.Sleep(3 * time.Second)
	// The member learns from five rejections that the client has no other endpoint.
	const series, maxStreamCount = `grpc_server_started_total{grpc_method="Watch",grpc_service="etcdserverpb.Watch",grpc_type="bidi_stream"}`, 6
	if count := remainingMember.getCounter(series); count > maxStreamCount {
		t.Errorf("the watcher opened %v streams, expected at most %d", count, maxStreamCount)
	}
	startMembers(members[1:])
	revision := require.Value(newClient(remainingMember).Put(ctx, "a", "1")).Header.Revision
	receiveRevisions(t, watch, revision, revision)
}

// python-etcd3 does not resume a watch, and Node's etcd3 throws an exception for progress that it did not request.
func TestWatchOfAnotherClientContinuesThroughPeers(t *testing.T) {
	t.Parallel()
	members := startCluster(t, 5, smallBufferFlag)
	leader, followers := findLeader(members)
	ctx, hung, writer := newContext(t), followers[0], newClient(leader)
	stream := require.Value(pb.NewWatchClient(hung.dial()).Watch(ctx))
	var watchCount int64
	// addWatchAndWrite returns the ID of the member that sent the events.
	addWatchAndWrite := func() (memberID uint64) {
		if created := createWatch(t, stream, &pb.WatchCreateRequest{Key: []byte("a")}); !created.Created || created.WatchId != watchCount {
			t.Fatalf("response %v, expected the creation of watch %d", created, watchCount)
		}
		watchCount++
		revision, isDelivered := require.Value(writer.Put(ctx, "a", "1")).Header.Revision, make([]bool, watchCount)
		for range watchCount {
			response := require.Value(stream.Recv())
			if len(response.Events) != 1 || response.Events[0].Kv.ModRevision != revision || isDelivered[response.WatchId] {
				t.Fatalf("response %v, expected one event at revision %d for each watch", response, revision)
			}
			isDelivered[response.WatchId], memberID = true, response.Header.MemberId
		}
		return memberID
	}
	hungID, servingID := addWatchAndWrite(), uint64(0)
	hangDiskUntilForwarding(hung, writer)
	waitUntil(t, "a peer serves the watches", func() bool {
		servingID = addWatchAndWrite()
		return servingID != hungID
	})
	for _, peer := range followers[1:] {
		if peer.getStatus().ID == servingID {
			assertError(t, "result of Run", peer.stop(), nil)
		}
	}
	addWatchAndWrite()
	hung.setFaults(api.Faults{})
	waitUntil(t, "the recovered member serves the watches", func() bool { return addWatchAndWrite() == hungID })
}

func TestRepeatedRequestIsNotARetry(t *testing.T) {
	t.Parallel()
	_, followers := findLeader(startCluster(t, 3, "--election-timeout=2000"))
	slow := followers[0]
	kv := pb.NewKVClient(slow.dial())
	slow.setFaults(api.Faults{Link: transport.LinkFault{Delay: 200 * time.Millisecond}})
	slow.waitForMode(routing.ModeRedirectAll)
	for i := range 10 {
		time.Sleep(25 * time.Millisecond)
		// The timeout grows, because a scheduling delay shortens it as a retry does.
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout+time.Duration(i)*time.Second)
		assertError(t, "put", getError(kv.Put(markAsClientV3(ctx), &pb.PutRequest{Key: []byte("a")})), apierror.ErrRedirect)
		cancel()
	}
}

// HAProxy checks a backend with "proto h2" in this way.
func TestProbesAnswerOverHTTP2(t *testing.T) {
	t.Parallel()
	members := newMembers(t, 3, nil)
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	client := &http.Client{Transport: &http.Transport{Protocols: &protocols}, Timeout: testTimeout}
	defer client.CloseIdleConnections()
	assertResponse := func(path string, expectedCode int, expectedText string) {
		response := require.Value(client.Get(members[0].clientURL + path))
		defer response.Body.Close()
		if text := string(require.Value(io.ReadAll(response.Body))); response.StatusCode != expectedCode || !strings.Contains(text, expectedText) {
			t.Errorf("GET %s returned %d %q, expected %d with %q", path, response.StatusCode, text, expectedCode, expectedText)
		}
	}
	members[0].start()
	waitUntil(t, "the member is forming", func() bool { return members[0].getStatus().Phase == "forming" })
	assertResponse("/livez", http.StatusOK, "ok")
	assertResponse("/readyz", http.StatusServiceUnavailable, "linearizable_read failed")
	startMembers(members[1:])
	members[0].waitReady()
	assertResponse("/readyz?verbose", http.StatusOK, "[+]not_drained ok")
	assertResponse("/health", http.StatusOK, `"health":"true"`)
	assertResponse("/metrics", http.StatusUnsupportedMediaType, "use HTTP/1.1")
}

// Without a quorum, every client appears to have no other endpoint.
func TestSingleEndpointIsForgottenAfterAnOutage(t *testing.T) {
	t.Parallel()
	_, followers := findLeader(startCluster(t, 3))
	isolated := followers[0]
	ctx, client := markAsClientV3(newContext(t)), pb.NewWatchClient(isolated.dial())
	isRejected := func(timeout time.Duration) bool {
		streamCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		defer cancel()
		defer time.AfterFunc(timeout, cancel).Stop()
		return status.Code(getError(require.Value(client.Watch(streamCtx)).Recv())) == codes.Unavailable
	}
	isolated.setFaults(blockPeer(0))
	isolated.waitForMode(routing.ModeUnavailable)
	waitUntil(t, "the member keeps a stream", func() bool { return !isRejected(time.Second) })
	isolated.setFaults(api.Faults{})
	isolated.waitForHealthStatus(grpc_health_v1.HealthCheckResponse_SERVING)
	isolated.setFaults(blockPeer(0))
	isolated.waitForMode(routing.ModeUnavailable)
	if !isRejected(testTimeout / 3) {
		t.Error("the member kept a stream in its second outage")
	}
}

func TestKeepAliveStreamEndsOnAnIsolatedMember(t *testing.T) {
	t.Parallel()
	_, followers := findLeader(startCluster(t, 3))
	renewals := require.Value(pb.NewLeaseClient(followers[0].dial()).LeaseKeepAlive(newContext(t)))
	followers[0].setFaults(blockPeer(0))
	followers[0].waitForMode(routing.ModeUnavailable)
	assertError(t, "send", renewals.Send(&pb.LeaseKeepAliveRequest{ID: 1}), nil)
	assertError(t, "renewal", getError(renewals.Recv()), rpctypes.ErrGRPCTimeout)
}
