package proxy_test

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

func TestIdleWatchGetsNoEarlierWriteAfterAGracefulRestart(t *testing.T) {
	cluster, proxy := startProxiedCluster(t, 1)
	ctx, direct := harness.NewContext(t), cluster.NewClient(cluster.Members[0])
	require.Value(direct.Put(ctx, "key", "before"))
	client := cluster.NewClient(proxy)
	unwritten := client.Watch(ctx, "unwritten")
	responses := client.Watch(ctx, "key", clientv3.WithCreatedNotify())
	if !(<-responses).Created {
		t.Fatal("the watch was not created")
	}
	harness.RequireNoError(t, proxy.Terminate(harness.Timeout))
	require.Value(direct.Put(ctx, "key", "after"))
	require.Value(direct.Put(ctx, "unwritten", ""))
	cluster.StartMembers(proxy)
	if response := <-unwritten; len(response.Events) != 1 {
		t.Errorf("the watch of a key without an earlier write got %+v, expected only its event", response)
	}
	response := <-responses
	for response.IsProgressNotify() {
		response = <-responses
	}
	if len(response.Events) != 1 || string(response.Events[0].Kv.Value) != "after" {
		t.Errorf("got events %v and error %v, expected only the value \"after\"", response.Events, response.Err())
	}
}
