package failover_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// newClientOfFirstProxy returns a client of both proxies that has written through the first. switchProxy leaves it only the second.
func newClientOfFirstProxy(t *testing.T, cluster *harness.Cluster, first, second *harness.Member) (_ *clientv3.Client, switchProxy func()) {
	router := &dialRouter{routes: map[string]string{getAddress(second.ClientURL): ""}}
	client := newClient(t, cluster, clientv3.Config{Endpoints: []string{first.ClientURL, second.ClientURL}, DialOptions: []grpc.DialOption{grpc.WithContextDialer(router.dial)}})
	require.Value(client.Put(harness.NewContext(t), "key", ""))
	return client, func() {
		first.Kill()
		router.setRoutes(nil)
		require.Value(client.Get(harness.NewContext(t), "key"))
	}
}

func putWithTimeout(t *testing.T, client *clientv3.Client, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return discardValue(client.Put(ctx, "key", ""))
}

// Bug 1880. The timeout allows one commit, but not two in sequence.
func TestPutsBehindTwoProxiesSucceedAfterATimeout(t *testing.T) {
	t.Parallel()
	const syncDelay, timeout, roundCount = 400 * time.Millisecond, 780 * time.Millisecond, 10
	for _, test := range []struct {
		writerCount   int
		switchesProxy bool
	}{{1, false}, {32, false}, {1, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			cluster := startCluster(t, harness.Options{})
			client, switchProxy := newClientOfFirstProxy(t, cluster, cluster.StartProxy(), cluster.StartProxy())
			// Each writer stops at its first success.
			runWriters := func(timeout time.Duration, roundCount int) int {
				var successCount atomic.Int64
				var writers sync.WaitGroup
				for range test.writerCount {
					writers.Go(func() {
						for range roundCount {
							if putWithTimeout(t, client, timeout) == nil {
								successCount.Add(1)
								return
							}
						}
					})
				}
				writers.Wait()
				return int(successCount.Load())
			}
			runWriters(harness.Timeout, 1) // It opens the sessions that these writers need.
			cluster.SetFault(cluster.Members[0], harness.Fault{Disk: vfs.DiskFault{SyncDelay: syncDelay}})
			if runWriters(syncDelay/4, 1) > 0 {
				t.Fatal("a put has succeeded before its sync")
			}
			if test.switchesProxy {
				switchProxy()
			}
			if failedCount := test.writerCount - runWriters(timeout, roundCount); failedCount > 0 {
				t.Errorf("all %d puts of %d writers have failed, with a timeout of %v and syncs of %v", roundCount, failedCount, timeout, syncDelay)
			}
		})
	}
}

// Bug 1880. A retirement would add a log entry in every attempt. Background entries can add one in any single attempt.
func TestPutAfterATimeoutAtTheSameProxyNeedsNoRetirement(t *testing.T) {
	const syncDelay, attemptCount = 400 * time.Millisecond, 5
	cluster := startCluster(t, harness.Options{})
	member := cluster.Members[0]
	client, _ := newClientOfFirstProxy(t, cluster, cluster.StartProxy(), cluster.StartProxy())
	cluster.SetFault(member, harness.Fault{Disk: vfs.DiskFault{SyncDelay: syncDelay}})
	var entryCounts []uint64
	for range attemptCount {
		previousIndex := require.Value(cluster.GetStatus(member)).RaftIndex
		if putWithTimeout(t, client, syncDelay/4) == nil {
			t.Fatal("a put has succeeded before its sync")
		}
		harness.RequireNoError(t, putWithTimeout(t, client, harness.Timeout))
		entryCount := require.Value(cluster.GetStatus(member)).RaftIndex - previousIndex
		if entryCount <= 2 {
			return
		}
		entryCounts = append(entryCounts, entryCount)
	}
	t.Errorf("two puts have caused %v log entries in the attempts, expected at most 2", entryCounts)
}

// Bug 1881.
func TestCanceledPutDoesNotOvertakeJustAfterSetEndpointsHasAddedAProxy(t *testing.T) {
	t.Parallel()
	checkOrderAfterProxyFailure(t, proxyFailure{connect: func(config clientv3.Config) (*clientv3.Client, error) {
		endpoints := config.Endpoints
		config.Endpoints = endpoints[:1]
		client := require.Value(connectWithPackage(config))
		require.Value(client.Put(harness.NewContext(t), "key", ""))
		client.SetEndpoints(endpoints...)
		return client, nil
	}})
}

// Bug 1881. Without a session, the writes at the upgraded proxy could not be retired.
func TestClientOpensASessionAtOnceAfterLeavingAProxyOfTheLatestRelease(t *testing.T) {
	cluster, ctx := startCluster(t, harness.Options{}), harness.NewContext(t)
	first, second := cluster.NewProxy(), cluster.NewProxy()
	first.Binary = harness.LatestRelease.Build(t)
	cluster.StartMembers(first, second)
	require.Value(newClient(t, cluster, clientv3.Config{Endpoints: []string{second.ClientURL}}).Put(ctx, "opens the proxy's session", ""))
	client, switchProxy := newClientOfFirstProxy(t, cluster, first, second)
	switchProxy()
	previousIndex := require.Value(cluster.GetStatus(cluster.Members[0])).RaftIndex
	require.Value(client.Put(ctx, "key", ""))
	if entryCount := require.Value(cluster.GetStatus(cluster.Members[0])).RaftIndex - previousIndex; entryCount < 2 {
		t.Errorf("the put has caused %d log entries, expected one more for the client's session", entryCount)
	}
}
