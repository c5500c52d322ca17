package failover_test

import (
	"context"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// The steady puts take 70% of the link, and the burst 2.7 s of it. In the order of their arrival, no put would need much over 3 s.
func TestBurstOnASlowClientLinkFailsNoPut(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 2213, "puts have failed")
	const burstCount, steadyCount, interval, timeout = 400, 500, 10 * time.Millisecond, 5 * time.Second
	harness.RunInPrivateNetwork(t, func() {
		cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, UseNamespaces: true})
		client, value := newClient(t, cluster, clientv3.Config{}), harness.NewRandomValue(17000)
		require.Value(client.Put(harness.NewContext(t), "key", ""))
		harness.RunCommand(t, exec.Command("tc", "qdisc", "add", "dev", "br-client", "root", "tbf", "rate", "20mbit", "burst", "72kb", "latency", "50ms"))
		var puts sync.WaitGroup
		var failedCount atomic.Int32
		for index := range burstCount + steadyCount {
			if index >= burstCount {
				time.Sleep(interval)
			}
			puts.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				if _, err := client.Put(ctx, "key", value); err != nil {
					failedCount.Add(1)
				}
			})
		}
		if puts.Wait(); failedCount.Load() > 0 {
			t.Errorf("%d of %d puts have failed", failedCount.Load(), burstCount+steadyCount)
		}
	})
}
