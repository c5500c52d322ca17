package failover_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// Both servers advertise the same URLs, so they have the same cluster and member IDs.
func TestClientUsesOnlyTheGivenEndpointsOfEtcd(t *testing.T) {
	other := startCluster(t, harness.Options{UseEtcd: true})
	twin := other.Members[0]
	given := harness.StartCluster(t, harness.Options{UseEtcd: true, Arguments: []string{
		"--advertise-client-urls=" + twin.ClientURL, "--initial-advertise-peer-urls=" + twin.PeerURL, "--initial-cluster=" + twin.InitialCluster,
		"--initial-cluster-token=" + twin.InitialClusterToken,
	}})
	ctx, client := harness.NewContext(t), newClient(t, given, clientv3.Config{})
	for index := range 300 {
		if index == 150 {
			given.Members[0].Kill()
			given.StartMembers(given.Members[0])
		}
		_, _ = client.Put(ctx, fmt.Sprint("key", index), "")
	}
	if count := require.Value(other.NewClient().Get(ctx, "key", clientv3.WithPrefix())).Count; count != 0 {
		t.Errorf("the server that was not given has %d of the keys", count)
	}
}

// etcd 3.4.23 answers a progress request with its current revision while a watch is behind, for up to 100 ms.
func TestEarlyProgressOfEtcdDropsNoEvent(t *testing.T) {
	t.Parallel()
	cluster := harness.StartEtcd(t, harness.Etcd34)
	ctx, client := harness.NewContext(t), newClient(t, cluster, clientv3.Config{})
	revision := require.Value(client.Put(ctx, "key", "")).Header.Revision
	startWatch(ctx, client, "idle")
	for range 10 {
		watchCtx, cancel := context.WithTimeout(ctx, 5*time.Second)
		responses := client.Watch(watchCtx, "key", clientv3.WithRev(revision))
		harness.RequireNoError(t, client.RequestProgress(ctx))
		hasEvent := false
		for response := range responses {
			if hasEvent = len(response.Events) > 0; hasEvent {
				break
			}
		}
		cancel()
		if !hasEvent {
			t.Fatalf("the watch from revision %d got no event", revision)
		}
	}
}

func TestIdleWatchOnCurrentEtcdMovesAfterACompaction(t *testing.T) {
	cluster := startCluster(t, harness.Options{UseEtcd: true})
	ctx, client := harness.NewContext(t), newClient(t, cluster, clientv3.Config{})
	responses, _ := startWatch(ctx, client, "key")
	var revision int64
	for range 5 {
		revision = require.Value(client.Put(ctx, "other", "")).Header.Revision
	}
	// The relay requests progress each second.
	time.Sleep(4 * time.Second)
	require.Value(client.Compact(ctx, revision))
	cluster.Members[0].Kill()
	cluster.StartMembers(cluster.Members[0])
	require.Value(cluster.NewClient().Put(ctx, "key", ""))
	requireRevisions(t, responses, revision+1, revision+1)
}

func TestRejectionOfAMovedWatchReachesTheClient(t *testing.T) {
	cluster := startCluster(t, harness.Options{UseEtcd: true, Arguments: []string{formatJWTFlag(t, "1h")}})
	ctx, member := harness.NewContext(t), cluster.Members[0]
	harness.EnableAuth(ctx, cluster.NewClient())
	root, agent := newClient(t, cluster, clientv3.Config{Username: "root", Password: "root"}), newClient(t, cluster, clientv3.Config{Username: "agent", Password: "agent"})
	responses, created := startWatch(ctx, agent, "agent/")
	// Any auth change outdates etcd's JWTs.
	require.Value(root.UserAdd(ctx, "unrelated", "password"))
	member.Kill()
	harness.RequireNoError(t, member.Start())
	var last *clientv3.PutResponse
	harness.WaitUntil(t, "etcd accepts a put", func() bool {
		last, _ = root.Put(ctx, "agent/key", "")
		return last != nil
	})
	requireRevisions(t, responses, created.Revision+1, last.Header.Revision)

	require.Value(root.UserRevokeRole(ctx, "agent", "agent"))
	member.Kill()
	harness.RequireNoError(t, member.Start())
	if response := <-responses; !strings.Contains(fmt.Sprint(response.Err()), rpctypes.ErrPermissionDenied.Error()) {
		t.Errorf("the watch ended with %v, expected %v", response.Err(), rpctypes.ErrPermissionDenied)
	}
}

func TestWriteFollowsSetEndpointsToEtcd(t *testing.T) {
	cluster, etcd := startCluster(t, harness.Options{}), harness.StartCluster(t, harness.Options{UseEtcd: true})
	ctx, client := harness.NewContext(t), newClient(t, cluster, clientv3.Config{})
	require.Value(client.Put(ctx, "key", ""))
	client.SetEndpoints(etcd.Endpoints()...)
	_, err := client.Put(ctx, "key", "")
	harness.RequireNoError(t, err)
}

func TestClientOfAProxyStaysWithIt(t *testing.T) {
	cluster := startCluster(t, harness.Options{MemberCount: 3})
	proxy := cluster.StartProxy()
	ctx, client := harness.NewContext(t), newClient(t, cluster, clientv3.Config{Endpoints: []string{proxy.ClientURL}})
	for range 300 {
		require.Value(client.Put(ctx, "key", ""))
	}
	proxy.Kill()
	shortCtx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if _, err := client.Put(shortCtx, "key", ""); err == nil {
		t.Error("a put bypassed the proxy, whose connections accept no request ID of a member's session")
	}
}
