package server

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/testing/require"
)

// Bug 1912.
func TestClientLeavesAnIsolatedMemberBesideHostsWithAClientForEachMember(t *testing.T) {
	t.Parallel()
	const hostCount = routing.MoveBurst + 16
	members, ctx := startCluster(t, 3), newContext(t)
	_, followers := findLeader(members)
	var pinned []*clientv3.Client
	for hostIndex := range hostCount {
		for _, m := range members {
			client := newHostClient(hostIndex, m)
			require.Value(client.Put(ctx, "key", ""))
			if m == followers[0] {
				pinned = append(pinned, client)
			}
		}
	}
	client := newHostClient(hostCount, members...)
	require.Value(client.Put(ctx, "key", ""))
	time.Sleep(2 * time.Second) // The members exchange their connection counts.
	followers[0].setFaults(blockPeer(0))
	followers[0].waitForMode(routing.ModeUnavailable)
	put := func(client *clientv3.Client, key string) error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		return getError(client.Put(ctx, key, ""))
	}
	var writers sync.WaitGroup
	defer writers.Wait()
	for i, client := range pinned {
		writers.Go(func() { _ = put(client, fmt.Sprint("pinned", i)) })
		time.Sleep(2 * time.Millisecond)
	}
	failedCount := 0
	for i := range 2 * len(members) {
		if put(client, fmt.Sprint("key", i)) != nil {
			failedCount++
		}
	}
	if failedCount > 0 {
		t.Errorf("%d puts of a client with all endpoints have failed", failedCount)
	}
}
