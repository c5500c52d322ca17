package auth_test

import (
	"context"
	"crypto/rand"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/test/harness"
)

// revocationFixture is one member, with a connection on which an unread stream soon blocks its sender.
type revocationFixture struct {
	t           *testing.T
	cluster     *harness.Cluster
	conn        *grpc.ClientConn
	agent, root context.Context
	watches     pb.Watch_WatchClient
}

// startRevocationFixture has the watches 0 of agent/padding and 1 of shared/key.
func startRevocationFixture(t *testing.T) *revocationFixture {
	t.Parallel()
	f := &revocationFixture{t: t, cluster: startCluster(t, harness.Options{})}
	f.conn = connect(t, f.cluster, 0, grpc.WithStaticStreamWindowSize(64<<10))
	f.agent, f.root = logIn(t, f.conn, "agent"), logIn(t, f.conn, "root")
	var err error
	f.watches, err = pb.NewWatchClient(f.conn).Watch(f.agent)
	harness.RequireNoError(t, err)
	for _, key := range []string{"agent/padding", "shared/key"} {
		harness.RequireNoError(t, f.watches.Send(newWatchRequest(key, "")))
		if response := f.receiveResponse(); !response.Created || response.Canceled {
			t.Fatalf("response %v, expected the creation of a watch", response)
		}
	}
	return f
}

func (f *revocationFixture) receiveResponse() *pb.WatchResponse {
	f.t.Helper()
	response, err := f.watches.Recv()
	harness.RequireNoError(f.t, err)
	return response
}

func (f *revocationFixture) putKey(key string, value []byte) (revision int64) {
	f.t.Helper()
	response, err := pb.NewKVClient(f.conn).Put(f.root, &pb.PutRequest{Key: []byte(key), Value: value})
	harness.RequireNoError(f.t, err)
	return response.Header.Revision
}

// writePadding blocks the sender of the watches with events of 1 MiB.
func (f *revocationFixture) writePadding(eventCount int) {
	value := make([]byte, 1<<20)
	rand.Read(value)
	for range eventCount {
		f.putKey("agent/padding", value)
	}
}

func (f *revocationFixture) waitForMetric(sample string) {
	f.t.Helper()
	harness.WaitUntil(f.t, sample, func() bool {
		return strings.Contains(string(f.cluster.GetHTTP(f.cluster.Members[0], "/metrics")), "\n"+sample+"\n")
	})
}

// expectCancellation requires that watch 1 ends without an event, and without
// progress from which its client would resume after the event at secretRevision.
func (f *revocationFixture) expectCancellation(secretRevision int64) {
	f.t.Helper()
	for {
		switch response := f.receiveResponse(); {
		case response.WatchId == 1 && response.Canceled:
			return
		case response.WatchId == 1, response.WatchId == -1 && response.Header.Revision >= secretRevision:
			f.t.Fatalf("the revoked watch got the response %v", response)
		}
	}
}

var revocations = []request{
	{"Auth/UserDelete", &pb.AuthUserDeleteRequest{Name: "agent"}},
	{"Auth/UserChangePassword", &pb.AuthUserChangePasswordRequest{Name: "agent", Password: "changed"}},
	{"Auth/UserRevokeRole", &pb.AuthUserRevokeRoleRequest{Name: "agent", Role: "agent"}},
	{"Auth/RoleDelete", &pb.AuthRoleDeleteRequest{Role: "agent"}},
	revokeSharedKeys,
}

var revokeSharedKeys = request{"Auth/RoleRevokePermission", &pb.AuthRoleRevokePermissionRequest{Role: "agent", Key: []byte("shared/"), RangeEnd: []byte("shared0")}}

func TestCanceledWatchGetsNoEventAfterRevocation(t *testing.T) {
	t.Parallel()
	for _, revocation := range revocations {
		t.Run(revocation.method, func(t *testing.T) {
			f := startRevocationFixture(t)
			f.writePadding(4)
			expectError(t, nil, invoke(f.root, f.conn, revocation.method, revocation.message))
			secretRevision := f.putKey("shared/key", []byte("secret"))
			f.waitForMetric("etcd_debugging_mvcc_events_total 5")
			harness.RequireNoError(t, f.watches.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: 1}}}))
			f.waitForMetric("etcd_debugging_mvcc_watcher_total 1")
			f.expectCancellation(secretRevision)
		})
	}
}

func TestRevokedWatchGetsNoProgressBeyondDiscardedEvent(t *testing.T) {
	f := startRevocationFixture(t)
	f.writePadding(4)
	expectError(t, nil, invoke(f.root, f.conn, revokeSharedKeys.method, revokeSharedKeys.message))
	secretRevision := f.putKey("shared/key", []byte("secret"))
	f.waitForMetric("etcd_debugging_mvcc_events_total 5")
	harness.RequireNoError(t, f.watches.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}))
	// Requests are handled in order, so the new watch shows that the progress is queued.
	harness.RequireNoError(t, f.watches.Send(newWatchRequest("agent/other", "")))
	f.waitForMetric("etcd_debugging_mvcc_watcher_total 3")
	f.expectCancellation(secretRevision)
}

func TestWatchEndsAfterRevocationWhileAuthWasDisabled(t *testing.T) {
	t.Parallel()
	for _, revocation := range revocations {
		t.Run(revocation.method, func(t *testing.T) {
			f := startRevocationFixture(t)
			expectError(t, nil, invoke(f.root, f.conn, "Auth/AuthDisable", &pb.AuthDisableRequest{}))
			expectError(t, nil, invoke(f.root, f.conn, revocation.method, revocation.message))
			f.putKey("agent/padding", nil)
			f.receiveResponse() // The sender has now seen the state with auth disabled.
			expectError(t, nil, invoke(f.root, f.conn, "Auth/AuthEnable", &pb.AuthEnableRequest{}))
			f.root = logIn(t, f.conn, "root")
			f.expectCancellation(f.putKey("shared/key", []byte("secret")))
		})
	}
}

// A client that reads no answers makes the member stop reading its renewals.
func TestDelayedRenewalDoesNotOutliveItsPermission(t *testing.T) {
	f := startRevocationFixture(t)
	renewals, err := pb.NewLeaseClient(f.conn).LeaseKeepAlive(f.agent)
	harness.RequireNoError(t, err)
	go func() {
		for renewals.Send(&pb.LeaseKeepAliveRequest{ID: agentLease}) == nil {
		}
	}()
	getElapsedTime := func() time.Duration {
		response, err := pb.NewLeaseClient(f.conn).LeaseTimeToLive(f.root, &pb.LeaseTimeToLiveRequest{ID: agentLease})
		harness.RequireNoError(t, err)
		return time.Duration(response.GrantedTTL-response.TTL) * time.Second
	}
	const idleTime = 3 * time.Second
	harness.WaitUntil(t, "the renewals stop", func() bool { return getElapsedTime() >= idleTime })
	expectError(t, nil, invoke(f.root, f.conn, "Auth/UserDelete", &pb.AuthUserDeleteRequest{Name: "agent"}))
	for err == nil {
		_, err = renewals.Recv()
	}
	expectError(t, rpctypes.ErrGRPCInvalidAuthToken, err)
	if elapsedTime := getElapsedTime(); elapsedTime < idleTime {
		t.Errorf("the lease was renewed %v ago, after its user was deleted", elapsedTime)
	}
}
