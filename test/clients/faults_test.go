package clients

import (
	"context"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	benchclients "steadykv.example/steadykv/internal/testing/bench/clients"
	"steadykv.example/steadykv/test/harness"
)

func getAddress(member *harness.Member) string {
	return strings.TrimPrefix(member.ClientURL, "http://")
}

// runDuringIsolation runs a client on a follower that is cut off for
// isolationDuration, and then so far behind that it replaces its state.
func runDuringIsolation(t *testing.T, config benchclients.Config, isolationDuration time.Duration) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(3))
	ctx, follower := harness.NewContext(t), cluster.ListOthers(cluster.WaitForLeader())[0]
	peers := cluster.ListOthers(follower)
	config.DefersCalls = true
	set := startClients(t, config, []*harness.Member{follower, peers[0], peers[1]})
	// No write is in flight at the cut. A state transfer would leave its outcome unknown, as in etcd.
	isolatedAt := time.Now()
	cluster.SetFault(follower, harness.NewIsolation())
	cluster.WaitForStatus(follower, "is unavailable", func(status harness.Status) bool { return status.Mode == "unavailable" })
	set.BeginCalls()
	writer := cluster.NewClient(peers...)
	for range 16 {
		_, err := writer.Put(ctx, "large", harness.NewRandomValue(256<<10))
		harness.RequireNoError(t, err)
	}
	time.Sleep(isolationDuration)
	cluster.SetFault(follower, harness.Fault{})
	cluster.WaitForMembers(follower)
	// The calls must also succeed on the recovered member.
	waitForCalls(t, set, 1)
	outageDuration := time.Since(isolatedAt)
	waitForCalls(t, set, 50)
	if result := set.GetResults()[0]; result.Kind != benchclients.Patroni {
		harness.WaitUntil(t, "the watch has an event for each put", func() bool { return set.GetResults()[0].Events >= result.Calls/2 })
	}
	if config.Kinds[0] == benchclients.PythonEtcd3 {
		requireOnlyRenewalTimeouts(t, set, int64(outageDuration/maxRenewalWait))
	} else {
		requireNoFailure(t, set)
	}
}

// maxRenewalWait is the wait after which a gRPC keepalive stream ends, as in etcd.
const maxRenewalWait = 7 * time.Second

// requireOnlyRenewalTimeouts is requireNoFailure, except for up to maxTimeoutCount renewals that time out.
func requireOnlyRenewalTimeouts(t *testing.T, set *benchclients.Set, maxTimeoutCount int64) {
	results, err := set.Stop(harness.NewContext(t))
	harness.RequireNoError(t, err)
	result := results[0]
	t.Logf("%+v", result)
	if result.FailedCalls > 0 || result.LostLeases > 0 || result.EndedWatches > 0 || result.FailedRenewals > maxTimeoutCount || result.WrongEvents > 0 {
		t.Errorf("%+v, expected no failure but %d renewals", result, maxTimeoutCount)
	}
	for message := range result.Errors {
		if !strings.Contains(message, "etcd connection failed") { // python-etcd3 gives every Unavailable this text.
			t.Errorf("error %q, expected the end of a keepalive stream", message)
		}
	}
}

var patroniConfig = benchclients.Config{Kinds: []benchclients.Kind{benchclients.Patroni}, CallInterval: time.Millisecond, CallTimeout: 3 * time.Second}

// The isolation outlasts Patroni's retry_timeout.
func TestPatroniKeepsItsLeaderLock(t *testing.T) { runDuringIsolation(t, patroniConfig, 7*time.Second) }

func TestPatroniKeepsItsLeaderLockInARollingRestart(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	set := startClients(t, patroniConfig, cluster.Members)
	for _, member := range cluster.Members {
		time.Sleep(500 * time.Millisecond)
		harness.RequireNoError(t, member.Terminate(harness.Timeout))
		cluster.StartMembers(member)
	}
	requireNoFailure(t, set)
}

func TestPythonGRPCClientWaitsForItsMember(t *testing.T) {
	runDuringIsolation(t, benchclients.Config{Kinds: []benchclients.Kind{benchclients.PythonEtcd3}}, 3*time.Second)
}

func TestLongIsolationOnlyTimesOutRenewals(t *testing.T) {
	runDuringIsolation(t, benchclients.Config{Kinds: []benchclients.Kind{benchclients.PythonEtcd3}, CallTimeout: harness.Timeout, LeaseTTL: 2 * time.Minute}, 15*time.Second)
}

func TestJSONClientWaitsForItsMember(t *testing.T) {
	runDuringIsolation(t, benchclients.Config{Kinds: []benchclients.Kind{benchclients.JSON}}, 3*time.Second)
}

// dialRoundRobin returns a connection like those of grpc-java and C-core, which retry no call.
func dialRoundRobin(t *testing.T, members []*harness.Member) *grpc.ClientConn {
	var addresses []string
	for _, member := range members {
		addresses = append(addresses, getAddress(member))
	}
	// A short backoff reaches a member before it has caught up.
	reconnection := grpc.ConnectParams{MinConnectTimeout: harness.Timeout}
	reconnection.Backoff.BaseDelay, reconnection.Backoff.MaxDelay, reconnection.Backoff.Multiplier = time.Millisecond, time.Millisecond, 1
	conn, err := benchclients.DialRoundRobin(addresses, grpc.WithConnectParams(reconnection))
	harness.RequireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestRoundRobinClientFailsNoCallInARollingRestart(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	ctx, conn := harness.NewContext(t), dialRoundRobin(t, cluster.Members)
	kv := pb.NewKVClient(conn)
	loadCtx, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	var callers errgroup.Group
	for _, call := range []func() error{
		func() error {
			_, err := kv.Put(ctx, &pb.PutRequest{Key: []byte("key")})
			return err
		},
		func() error {
			stream, err := kv.RangeStream(ctx, &pb.RangeRequest{Key: []byte("key")})
			if err == nil {
				_, err = stream.Recv()
			}
			return err
		},
		func() error {
			stream, err := pb.NewLeaseClient(conn).LeaseKeepAlive(ctx)
			if err == nil {
				// Recv reports their failures.
				_, _ = stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}), stream.CloseSend()
				_, err = stream.Recv()
			}
			return err
		},
	} {
		callers.Go(func() (err error) {
			for ; err == nil && loadCtx.Err() == nil; time.Sleep(time.Millisecond) {
				err = call()
			}
			return err
		})
	}
	for i, member := range cluster.Members {
		harness.RequireNoError(t, member.Terminate(harness.Timeout))
		if i == 0 {
			harness.RequireNoError(t, member.Erase())
		}
		cluster.StartMembers(member)
	}
	stopLoad()
	harness.RequireNoError(t, callers.Wait())
}
