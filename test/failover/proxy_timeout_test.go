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
			var hasSucceeded atomic.Bool
			runWriters := func(timeout time.Duration, roundCount int) {
				var writers sync.WaitGroup
				for range test.writerCount {
					writers.Go(func() {
						for round := 0; round < roundCount && !hasSucceeded.Load(); round++ {
							ctx, cancel := context.WithTimeout(t.Context(), timeout)
							hasSucceeded.CompareAndSwap(false, discardValue(client.Put(ctx, "key", "")) == nil)
							cancel()
						}
					})
				}
				writers.Wait()
			}
			runWriters(harness.Timeout, 1) // It opens the sessions that these writers need.
			hasSucceeded.Store(false)
			cluster.SetFault(cluster.Members[0], harness.Fault{Disk: vfs.DiskFault{SyncDelay: syncDelay}})
			if runWriters(syncDelay/4, 1); hasSucceeded.Load() {
				t.Fatal("a put has succeeded before its sync")
			}
			if test.switchesProxy {
				switchProxy()
			}
			if runWriters(timeout, roundCount); !hasSucceeded.Load() {
				t.Errorf("all %d puts of each writer have failed, with a timeout of %v and syncs of %v", roundCount, timeout, syncDelay)
			}
		})
	}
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
