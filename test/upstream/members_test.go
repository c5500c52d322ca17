package upstream

import (
	"context"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/client/upstream"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

func TestStreamWithoutCallsLeavesAHungMember(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	c := connectClient(t, cluster)
	route, hung := c.openRoute(""), c.findPrimary(cluster)
	renewals := require.Value(pb.NewLeaseClient(route).LeaseKeepAlive(route.Context()))
	c.setFault(hung, holdResponses)
	harness.RequireNoError(t, renewals.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
	if _, err := renewals.Recv(); !route.ShouldMove(err) {
		t.Fatalf("the stream ended with %v, expected a move", err)
	}
	route = c.openRoute("")
	renewals = require.Value(pb.NewLeaseClient(route).LeaseKeepAlive(harness.NewContext(t)))
	harness.RequireNoError(t, renewals.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
	require.Value(renewals.Recv())
	harness.WaitUntil(t, "the hung member is replaced", func() bool {
		endpoints := c.GetStatistics().Endpoints
		return len(endpoints) == 2 && !slices.Contains(endpoints, hung.ClientURL)
	})
}

func TestLearnedMembersAreUsedOnlyIfReachable(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	config := upstream.Config{Endpoints: cluster.Endpoints()[:1], RefreshInterval: 50 * time.Millisecond}
	confined, learning := newClient(t, config, cluster.Members[1:]...), newClient(t, config)
	confined.waitForRequestIDs()
	learning.waitForConnections(2)
	cluster.Members[0].Kill()
	learning.requirePut("key")
	harness.WaitUntil(t, "the client without a member is not ready", func() bool { return confined.CheckReady() != nil })
	cluster.StartMembers(cluster.Members[0])
	confined.requirePut("key")
}

func TestClientKeepsTheClusterOfMostEndpoints(t *testing.T) {
	t.Parallel()
	cluster, mismatched := harness.StartCluster(t, harness.Options{MemberCount: 2}), harness.StartCluster(t, harness.Options{})
	config := upstream.Config{Endpoints: append(mismatched.Endpoints(), cluster.Endpoints()...)}
	var c *client
	for range 20 {
		c = newClient(t, config)
		c.requirePut("key")
	}
	c.waitForRequestIDs()
	route := c.openRoute("")
	cluster.Kill()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if response, err := pb.NewKVClient(route).Put(ctx, &pb.PutRequest{Key: []byte("key")}); err == nil || readVersion(t, mismatched, "key") != 0 {
		t.Fatalf("the foreign cluster got a put; the last response is %v", response)
	}
	for _, member := range cluster.Members {
		harness.RequireNoError(t, member.Erase())
		cluster.DeleteMarkers(member)
	}
	cluster.StartMembers(cluster.Members...)
	// A cluster that began empty lacks the writes that this client has seen.
	laterContext, cancelLater := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancelLater()
	_, err := pb.NewKVClient(route).Put(laterContext, &pb.PutRequest{Key: []byte("key")})
	if err == nil || readVersion(t, cluster, "key") != 0 || readVersion(t, mismatched, "key") != 0 {
		t.Errorf("the put ended with err=%v, expected that it reaches neither the new empty cluster nor the foreign one", err)
	}
	restarted := newClient(t, config)
	restarted.requirePut("key")
	if readVersion(t, cluster, "key") != 1 {
		t.Error("a new client does not use the new cluster at the same endpoints")
	}
}
