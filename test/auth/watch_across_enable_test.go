package auth_test

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

func TestWatchesOfAClientWithAPasswordContinueAfterAuthEnable(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, harness.Options{Arguments: []string{"--bcrypt-cost=4"}}), harness.NewContext(t)
	permitted, denied := map[string]clientv3.WatchChan{}, map[string]clientv3.WatchChan{}
	for name, url := range map[string]string{"member": cluster.Members[0].ClientURL, "proxy": cluster.StartProxy().ClientURL} {
		connectAs := func(user string) *clientv3.Client {
			client := require.Value(clientv3.New(clientv3.Config{Endpoints: []string{url}, Username: user, Password: password, Logger: zap.NewNop()}))
			t.Cleanup(func() { client.Close() })
			return client
		}
		agent := connectAs("agent")
		permitted[name+", first"], permitted[name+", second"] = agent.Watch(ctx, "shared/key"), agent.Watch(ctx, "shared/", clientv3.WithPrefix())
		denied[name+", no permission"], denied[name+", no user"] = agent.Watch(ctx, "secret/key"), connectAs("").Watch(ctx, "shared/key")
	}
	root := newUserClient(t, enableAuth(t, cluster), "root")
	require.Value(root.Txn(ctx).Then(clientv3.OpPut("shared/key", ""), clientv3.OpPut("secret/key", "")).Commit())
	for name, watch := range permitted {
		if response := <-watch; len(response.Events) != 1 {
			t.Errorf("%s: the watch has %d events and the error %v, expected the put", name, len(response.Events), response.Err())
		}
	}
	for name, watch := range denied {
		response := <-watch
		if err := response.Err(); len(response.Events) > 0 || err == nil {
			t.Errorf("%s: the watch has %d events and the error %v, expected a rejection", name, len(response.Events), err)
		}
	}
}
