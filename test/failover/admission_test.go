package failover_test

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// The copy listens at the URL that both advertise.
func TestClientDoesNotMoveToACopyOfTheVolumes(t *testing.T) {
	copied := harness.NewCluster(t, harness.Options{})
	twin := copied.Members[0]
	given := startCluster(t, harness.Options{Arguments: []string{"--advertise-client-urls=" + twin.ClientURL}})
	original, ctx := given.Members[0], harness.NewContext(t)
	require.Value(given.NewClient().Put(ctx, "seed", ""))
	harness.RequireNoError(t, original.Terminate(harness.Timeout))
	harness.RequireNoError(t, os.CopyFS(twin.DataDirectory, os.DirFS(original.DataDirectory)))
	twin.Arguments = append(twin.Arguments, "--initial-advertise-peer-urls="+original.PeerURL, "--initial-cluster="+original.InitialCluster)
	copied.StartMembers(twin)
	given.StartMembers(original)
	client := newClient(t, given, clientv3.Config{})
	clusterID := require.Value(client.Put(ctx, "before", "")).Header.ClusterId
	if copyID := require.Value(copied.NewClient().Get(ctx, "seed")).Header.ClusterId; copyID != clusterID {
		t.Fatalf("the copy has the cluster ID %x, expected %x", copyID, clusterID)
	}
	original.Kill()
	shortCtx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	if _, err := client.Get(shortCtx, "seed"); err == nil {
		t.Error("the copy has answered a read")
	}
	given.StartMembers(original)
	require.Value(client.Put(ctx, "after", ""))
	if count := require.Value(copied.NewClient().Get(ctx, "after")).Count; count != 0 {
		t.Error("the copy has an acknowledged put")
	}
}

// The given URL is advertised by no member, so only the incarnations show that the others belong to its cluster.
func TestClientWithOneGivenNameMovesToTheAdvertisedURLs(t *testing.T) {
	cluster := startCluster(t, harness.Options{MemberCount: 3})
	member, ctx := cluster.Members[0], harness.NewContext(t)
	client := newClient(t, cluster, clientv3.Config{Endpoints: []string{strings.Replace(member.ClientURL, "127.0.0.1", "localhost", 1)}})
	require.Value(client.Put(ctx, "key", ""))
	member.Kill()
	require.Value(client.Put(ctx, "key", ""))
}

func TestClientOfAProxyAndMembersFailsNoWrite(t *testing.T) {
	cluster := startCluster(t, harness.Options{MemberCount: 3})
	endpoints := []string{cluster.StartProxy().ClientURL, cluster.Members[0].ClientURL}
	var clients []*clientv3.Client
	for range 24 {
		clients = append(clients, newClient(t, cluster, clientv3.Config{Endpoints: endpoints}))
	}
	putWithEachClient := func() {
		for _, client := range clients {
			_, err := client.Put(harness.NewContext(t), "key", "")
			harness.RequireNoError(t, err)
		}
	}
	putWithEachClient()
	for _, member := range cluster.Members {
		harness.RequireNoError(t, member.Terminate(harness.Timeout))
		putWithEachClient()
		cluster.StartMembers(member)
		putWithEachClient()
	}
}
