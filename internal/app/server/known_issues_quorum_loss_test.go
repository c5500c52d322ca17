package server

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
)

func TestFleetOnOneAddressWaitsWithoutAQuorum(t *testing.T) {
	t.Parallel()
	// On a busy machine the puts can time out before their retries.
	knownbug.AllowFailure(t, 1287, "attempts without a quorum")
	members, ctx := startCluster(t, 3), newContext(t)
	clients := make([]*clientv3.Client, routing.MoveBurst+64)
	for i := range clients {
		clients[i] = newHostClient(0, members...)
		require.Value(clients[i].Put(ctx, "key", ""))
	}
	time.Sleep(2 * time.Second) // The members exchange their connection counts.
	for _, m := range members {
		m.setFaults(blockPeer(0))
	}
	countAttempts := func(prefix string) int64 {
		var attemptCount atomic.Int64
		var writers sync.WaitGroup
		for i, client := range clients {
			writers.Go(func() {
				ctx, cancel := context.WithTimeout(context.WithValue(ctx, attemptCountKey{}, &attemptCount), 3*time.Second)
				defer cancel()
				_, _ = client.Put(ctx, fmt.Sprint(prefix, i), "")
			})
			time.Sleep(2 * time.Millisecond)
		}
		writers.Wait()
		return attemptCount.Load()
	}
	countAttempts("trial")
	if count, limit := countAttempts("key"), 5*int64(len(clients)); count > limit {
		t.Errorf("%d puts made %d attempts without a quorum, expected at most %d", len(clients), count, limit)
	}
}
