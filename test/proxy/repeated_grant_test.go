package proxy_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// clientv3 repeats a Grant or a Revoke whose connection breaks. Behind a proxy, a member's crash breaks none.
func TestMemberCrashRepeatsNoGrantOrRevoke(t *testing.T) {
	const workerCount, roundCount = 32, 100
	cluster, proxy := startProxiedCluster(t, 3)
	client, ctx := cluster.NewClient(proxy), harness.NewContext(t)
	faultTarget := findMember(t, cluster, require.Value(client.Put(ctx, "key", "")).Header)
	var grantCount atomic.Int64
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for range roundCount {
				granted, err := client.Grant(ctx, 600)
				if grantCount.Add(1) == workerCount*roundCount/2 {
					faultTarget.Kill()
				}
				if err == nil {
					_, err = client.Revoke(ctx, granted.ID)
				}
				if err != nil {
					t.Errorf("a Grant or its Revoke failed: %v", err)
					return
				}
			}
		})
	}
	workers.Wait()
	if leases := require.Value(client.Leases(ctx)).Leases; len(leases) > 0 {
		t.Errorf("%d leases remain, which no Grant has returned", len(leases))
	}
}
