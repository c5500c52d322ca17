package clients

import (
	"context"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

func TestSlowInterfaceFailsNoWrite(t *testing.T) {
	knownbug.AllowFailure(t, 413, "a write failed")
	runInNamespaces(t, func(cluster *harness.Cluster) {
		client, faultTarget, value := cluster.NewClient(), cluster.ListOthers(cluster.WaitForLeader())[0], harness.NewRandomValue(32<<10)
		var writers errgroup.Group
		for index := range 500 {
			if index == 200 {
				cluster.SetFault(faultTarget, harness.Fault{Network: harness.NetworkFault{ClientBytesPerSecond: 32 << 10}})
			}
			writers.Go(func() error {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				_, err := client.Put(ctx, "key", value)
				return err
			})
			time.Sleep(20 * time.Millisecond)
		}
		if err := writers.Wait(); err != nil {
			t.Errorf("a write failed: %v", err)
		}
	})
}
