package server

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestAutoCompactionRetainsTheWholePeriod(t *testing.T) {
	const retention = time.Second
	t.Parallel()
	client, ctx := newClient(startCluster(t, 1, "--auto-compaction-retention="+retention.String())...), newContext(t)
	require.Value(client.Put(ctx, "key", "first"))
	// In the second round the member is older than one period.
	for range 2 {
		replacedAt := time.Now()
		oldRevision := require.Value(client.Put(ctx, "key", "next")).Header.Revision - 1
		waitUntil(t, "the old revision is compacted", func() bool {
			return errors.Is(getError(client.Get(ctx, "key", clientv3.WithRev(oldRevision))), rpctypes.ErrCompacted)
		})
		if age := time.Since(replacedAt); age < retention {
			t.Fatalf("revision %d was compacted %v after it was replaced, expected at least %v", oldRevision, age, retention)
		}
	}
}
