package auth_test

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// The deadlock of clientv3 depends on a race, so the test reads the responses that clientv3 would get.
func TestClientV3GetsTimeBetweenTheRejectionsOfItsOnlyWatches(t *testing.T) {
	t.Parallel()
	const minInterval = 100 * time.Millisecond
	conn := connect(t, startCluster(t, harness.Options{}), 0)
	stream := require.Value(pb.NewWatchClient(conn).Watch(metadata.AppendToOutgoingContext(logIn(t, conn, "agent"), rpctypes.MetadataClientAPIVersionKey, "3.7")))
	var sendTime time.Time
	for range 2 {
		sendTime = time.Now()
		harness.RequireNoError(t, stream.Send(newWatchRequest("secret", "")))
		if response := require.Value(stream.Recv()); !response.Canceled {
			t.Fatalf("the watch got %v, expected a rejection", response)
		}
	}
	if interval := time.Since(sendTime); interval < minInterval {
		t.Errorf("the second rejection took %v, expected at least %v", interval, minInterval)
	}
}

// A client that is delayed for longer than that interval can still hang, so the bug rarely shows.
func TestEachWatchOfAClientWithoutCredentialsEndsAfterAuthEnable(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 2140, "has not ended")
	cluster := harness.StartCluster(t, harness.Options{Arguments: []string{"--bcrypt-cost=4"}})
	// Close would hang too.
	client := require.Value(clientv3.New(clientv3.Config{Endpoints: cluster.Endpoints(), Logger: zap.NewNop()}))
	context.AfterFunc(t.Context(), func() { _ = client.Close() })
	watches := []clientv3.WatchChan{client.Watch(t.Context(), "key"), client.Watch(t.Context(), "key")}
	ctx := harness.NewContext(t)
	require.Value(newUserClient(t, enableAuth(t, cluster), "root").Put(ctx, "key", ""))
	for index, watch := range watches {
		select {
		case response := <-watch:
			if len(response.Events) > 0 {
				t.Errorf("watch %d got %v", index, response.Events)
			}
		case <-ctx.Done():
			t.Errorf("watch %d has not ended", index)
		}
	}
}
