package auth_test

import (
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/kv/requestid"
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

// A member that cannot serve relays the streams of the proxy and the Go package to a peer.
func TestRelayedStreamOfAProxyEndsForALoginAfterAuthEnable(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, harness.NewFaultOptions(3, "--bcrypt-cost=4", harness.SmallBufferFlag)), harness.NewContext(t)
	leader := cluster.WaitForLeader()
	forwarder := cluster.ListOthers(leader)[0]
	cluster.HangDiskWithWriter(forwarder, cluster.NewClient(leader))
	root := cluster.NewClient(leader)
	require.Value(root.UserAdd(ctx, "root", password))
	require.Value(root.UserGrantRole(ctx, "root", "root"))
	stream := require.Value(pb.NewWatchClient(connect(t, cluster, forwarder.Index)).Watch(metadata.AppendToOutgoingContext(ctx, requestid.AcceptsProofKey, "1")))
	harness.RequireNoError(t, stream.Send(newWatchRequest("key", "")))
	require.Value(stream.Recv())
	require.Value(root.AuthEnable(ctx))
	require.Value(newRootClient(t, []string{leader.ClientURL}).Put(ctx, "key", ""))
	if response, err := stream.Recv(); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
		t.Errorf("the stream got %v and the error %v, expected the error after which clientv3 logs in", response, err)
	}
}
