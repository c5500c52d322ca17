// Package failover_test runs the Go package against real members.
package failover_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"steadykv.example/steadykv/failover"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// startCluster makes t parallel.
func startCluster(t *testing.T, options harness.Options) *harness.Cluster {
	t.Parallel()
	options.Arguments = append(options.Arguments, "--bcrypt-cost=4")
	return harness.StartCluster(t, options)
}

// newClient defaults to the endpoints and the certificate of cluster.
func newClient(t *testing.T, cluster *harness.Cluster, config clientv3.Config, options ...failover.Option) *clientv3.Client {
	t.Helper()
	if config.Endpoints == nil {
		config.Endpoints, config.TLS = cluster.Endpoints(), cluster.ClientTLS
	}
	config.Logger = zap.NewNop()
	client, err := failover.New(config, options...)
	harness.RequireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

// findMember returns the member that has sent header.
func findMember(t *testing.T, cluster *harness.Cluster, header *pb.ResponseHeader) *harness.Member {
	t.Helper()
	for _, listed := range require.Value(cluster.NewClient(cluster.WaitForLeader()).MemberList(harness.NewContext(t))).Members {
		for _, member := range cluster.Members {
			if listed.ID == header.MemberId && listed.Name == member.Name {
				return member
			}
		}
	}
	t.Fatalf("no member has sent the header %v", header)
	return nil
}

func formatJWTFlag(t *testing.T, ttl string) string {
	path := filepath.Join(t.TempDir(), "key")
	harness.RequireNoError(t, os.WriteFile(path, []byte("0123456789abcdef0123456789abcdef"), 0o600))
	return fmt.Sprintf("--auth-token=jwt,sign-method=HS256,ttl=%s,priv-key=%s", ttl, path)
}

// startWatch returns a watch of the prefix key that exists, and the header of its creation.
func startWatch(ctx context.Context, watcher clientv3.Watcher, key string) (clientv3.WatchChan, *pb.ResponseHeader) {
	responses := watcher.Watch(ctx, key, clientv3.WithPrefix(), clientv3.WithCreatedNotify())
	created := <-responses
	return responses, require.Value(created.Header, created.Err())
}

// requireRevisions fails unless the next events of responses are one for each revision from firstRevision to lastRevision.
func requireRevisions(t *testing.T, responses clientv3.WatchChan, firstRevision, lastRevision int64) {
	t.Helper()
	for expected := firstRevision; expected <= lastRevision; {
		response, isOpen := <-responses
		if !isOpen || response.Err() != nil {
			t.Fatalf("the watch ended with %v before revision %d", response.Err(), expected)
		}
		for _, event := range response.Events {
			if event.Kv.ModRevision != expected {
				t.Fatalf("the watch delivered revision %d, expected %d", event.Kv.ModRevision, expected)
			}
			expected++
		}
	}
}
