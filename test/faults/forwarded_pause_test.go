package faults

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

// The JSON requests have no Grpc-Timeout, so the paused peers learn of their timeouts only by cancellations.
func TestForwardedWriteThatTimedOutInAPauseOfThePeerIsNotApplied(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{harness.SmallBufferFlag}, Authority: testcert.NewAuthority(t)})
	forwarder, ctx := cluster.ListOthers(cluster.WaitForLeader())[0], harness.NewContext(t)
	peers, route := cluster.ListOthers(forwarder), writeRoutes["JSON over HTTP 2"]
	cluster.HangDiskUntilForwarding(forwarder)
	put := route.connect(t, cluster, forwarder, false)
	clients := []*clientv3.Client{cluster.NewClient(peers[0]), cluster.NewClient(peers[1])}
	for index, peer := range peers {
		pauseServer(t, peer, clients[index])
	}
	route.abandonPuts(ctx, put, "key/", callWithTimeout)
	for _, peer := range peers {
		harness.RequireNoError(t, peer.Resume())
	}
	harness.WaitUntil(t, "a put succeeds", func() bool { return put(ctx, "flush", nil) == nil })
	response, err := clients[0].Get(ctx, "key/", clientv3.WithPrefix(), clientv3.WithCountOnly())
	harness.RequireNoError(t, err)
	if response.Count > 0 {
		t.Errorf("%d of %d puts were applied after their timeout", response.Count, route.callCount)
	}
}
