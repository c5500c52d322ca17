package faults

import (
	"context"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/test/harness"
)

// Half of the leases are abandoned with a short TTL, and expire together under the next leader.
func TestManyLeasesSurviveFailoverAndExpire(t *testing.T) {
	const leaseCount, workerCount = 10000, 200
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(3, largeLogFlag))
	client := cluster.NewClient()
	harness.RequireNoError(t, load.RunParallel(t.Context(), leaseCount, workerCount, func(ctx context.Context, index int) error {
		_, err := client.Grant(ctx, []int64{3, 3600}[index%2])
		return err
	}))
	leader := cluster.WaitForLeader()
	leader.Kill()
	client = cluster.NewClient(cluster.ListOthers(leader)...)
	harness.WaitUntil(t, "only the short leases have expired", func() bool {
		time.Sleep(100 * time.Millisecond)
		response, err := client.Leases(harness.NewContext(t))
		harness.RequireNoError(t, err)
		if len(response.Leases) < leaseCount/2 {
			t.Fatalf("%d leases remain, expected %d", len(response.Leases), leaseCount/2)
		}
		return len(response.Leases) == leaseCount/2
	})
}
