package failover_test

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

func TestLoginFollowsAChangeOfUsername(t *testing.T) {
	cluster, ctx := startCluster(t, harness.Options{}), harness.NewContext(t)
	harness.EnableAuth(ctx, cluster.NewClient())
	root := newClient(t, cluster, clientv3.Config{Username: "root", Password: "root"})
	require.Value(root.UserAdd(ctx, "successor", "successor"))
	require.Value(root.UserGrantRole(ctx, "successor", "agent"))
	client := newClient(t, cluster, clientv3.Config{Username: "agent", Password: "agent"})
	require.Value(client.Put(ctx, "agent/key", "before"))
	require.Value(root.UserDelete(ctx, "agent"))
	client.Username, client.Password = "successor", "successor"
	if _, err := client.Put(ctx, "agent/key", "after"); err != nil {
		t.Errorf("a put as the new user failed: %v", err)
	}
}
