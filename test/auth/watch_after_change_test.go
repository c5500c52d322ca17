package auth_test

import (
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/test/harness"
)

func TestWatchAfterARevocationIsRejectedWithoutADeadlock(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	expectRejectionAfterRevocation(t, cluster, clientv3.Config{Endpoints: cluster.Endpoints(), TLS: cluster.ClientTLS})
}

func TestWatchThroughTheProxyAfterARevocationIsRejectedWithoutADeadlock(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.NewFaultOptions(1))
	expectRejectionAfterRevocation(t, cluster, clientv3.Config{Endpoints: []string{cluster.StartProxy().ClientURL}})
}

func TestSecondWatchThroughTheProxyOutlastsTheJWTOfItsStream(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.NewFaultOptions(1, formatJWTFlag(t)))
	client := newRootClient(t, []string{cluster.StartProxy().ClientURL})
	watches := openWatches(t, client, 1)
	// The first watch would resume below this compaction without progress.
	for range 3 {
		written, err := client.Put(harness.NewContext(t), "other", "")
		harness.RequireNoError(t, err)
		_, err = client.Compact(harness.NewContext(t), written.Header.Revision)
		harness.RequireNoError(t, err)
	}
	time.Sleep(expiryDelay)
	second := client.Watch(metadata.AppendToOutgoingContext(t.Context(), "stream", "x"), "event", clientv3.WithCreatedNotify())
	if response := <-second; response.Err() != nil {
		t.Fatalf("the second watch failed: %v", response.Err())
	}
	expectEvent(t, cluster.Members[0], append(watches, second))
}

func expectRejectionAfterRevocation(t *testing.T, cluster *harness.Cluster, config clientv3.Config) {
	// A deadlocked client cannot be closed, so the test's context ends it.
	config.Username, config.Password, config.Logger, config.Context = "agent", password, zap.NewNop(), t.Context()
	root, ctx := newUserClient(t, cluster, "root"), harness.NewContext(t)
	var agents []*clientv3.Client
	for range 8 {
		agent, err := clientv3.New(config)
		harness.RequireNoError(t, err)
		agents = append(agents, agent)
		if !(<-agent.Watch(ctx, "shared/key", clientv3.WithCreatedNotify())).Created {
			t.Fatal("the first watch was not created")
		}
	}
	_, err := root.RoleRevokePermission(ctx, "agent", "shared/", "shared0")
	harness.RequireNoError(t, err)
	for index, agent := range agents {
		results := make(chan error, 1)
		go func() {
			response := <-agent.Watch(ctx, "shared/other", clientv3.WithCreatedNotify())
			results <- response.Err()
			agent.Close()
		}()
		select {
		case err := <-results:
			if err == nil {
				t.Errorf("the second watch of client %d has no error", index)
			}
		case <-ctx.Done():
			t.Fatalf("the second watch of client %d hangs", index)
		}
	}
}

func TestExpiredStaticTokenRejectsOnlyTheNewWatch(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.NewFaultOptions(1, formatJWTFlag(t)))
	sent, _ := metadata.FromOutgoingContext(logIn(t, connect(t, cluster, 0), "root"))
	client, err := clientv3.New(clientv3.Config{Endpoints: cluster.Endpoints(), Token: sent.Get("token")[0], Logger: zap.NewNop()})
	harness.RequireNoError(t, err)
	defer client.Close()
	watches := openWatches(t, client, 1)
	time.Sleep(expiryDelay)
	if response := <-client.Watch(metadata.AppendToOutgoingContext(t.Context(), "stream", "x"), "other"); response.Err() == nil {
		t.Error("an expired token has created a watch")
	}
	expectEvent(t, cluster.Members[0], watches)
}
