package auth_test

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// Bug 2150. The records of the stop have the name of the watch's user.
func TestIdleWatchResumesAfterAuthDisable(t *testing.T) {
	t.Parallel()
	cluster, ctx := enableAuth(t, harness.StartCluster(t, harness.Options{Arguments: []string{"--bcrypt-cost=4"}})), harness.NewContext(t)
	root := newUserClient(t, cluster, "root")
	responses := newUserClient(t, cluster, "agent").Watch(ctx, "shared/idle", clientv3.WithCreatedNotify())
	<-responses
	require.Value(root.Put(ctx, "other", ""))
	require.Value(root.Compact(ctx, require.Value(root.Put(ctx, "other", "")).Header.Revision))
	require.Value(root.AuthDisable(ctx))
	harness.RequireNoError(t, cluster.Members[0].Terminate(harness.Timeout))
	cluster.StartMembers(cluster.Members[0])
	require.Value(cluster.NewClient().Put(ctx, "shared/idle", ""))
	if response := <-responses; len(response.Events) != 1 {
		t.Errorf("the watch has %d events and the error %v, expected the put", len(response.Events), response.Err())
	}
}
