package auth_test

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/test/harness"
)

func TestExpiredJWTRejectsOnlyTheNewWatchOfARelayedStream(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.NewFaultOptions(3, formatJWTFlag(t), harness.SmallBufferFlag))
	leader := findLeaderAsRoot(t, cluster)
	follower, root := cluster.ListOthers(leader)[0], newRootClient(t, []string{leader.ClientURL})
	conn := connect(t, cluster, follower.Index)
	stream, err := pb.NewWatchClient(conn).Watch(logIn(t, conn, "agent"))
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, stream.Send(newWatchRequest("agent/key", "")))
	_, err = stream.Recv()
	harness.RequireNoError(t, err)
	time.Sleep(expiryDelay)
	cluster.HangDiskWithWriter(follower, root)
	// The relay starts shortly after the mode changes.
	time.Sleep(time.Second)
	for range 3 {
		harness.RequireNoError(t, stream.Send(newWatchRequest("agent/other", "")))
		if response, err := stream.Recv(); !response.GetCreated() || response.CancelReason != rpctypes.ErrGRPCInvalidAuthToken.Error() {
			t.Fatalf("response=%v, err=%v, expected a rejection", response, err)
		}
		_, err = root.Put(harness.NewContext(t), "agent/other", "")
		harness.RequireNoError(t, err)
		_, err = root.Put(harness.NewContext(t), "agent/key", "")
		harness.RequireNoError(t, err)
		if response, err := stream.Recv(); len(response.GetEvents()) != 1 || string(response.Events[0].Kv.Key) != "agent/key" {
			t.Fatalf("response=%v, err=%v, expected one event of agent/key", response, err)
		}
	}
}
