package faults

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/test/harness"
)

// runCancellations cancels puts as they are sent, and follows each with another of the same key on the same connection.
func runCancellations(t *testing.T, client *clientv3.Client) {
	const workerCount, duration = 32, 3 * time.Second
	ctx, endTime := harness.NewContext(t), time.Now().Add(duration)
	var workers sync.WaitGroup
	defer workers.Wait()
	repeatUntilEnd := func(run func(round int) error) {
		workers.Go(func() {
			for round := 0; time.Now().Before(endTime); round++ {
				if err := run(round); err != nil {
					t.Errorf("a write that was not canceled failed: %v", err)
					return
				}
			}
		})
	}
	// A longer value takes longer to encode, which lets the next put pass it.
	canceledValue, largeValue := strings.Repeat("canceled", 2<<10), strings.Repeat("large", 200<<10)
	for workerIndex := range workerCount {
		repeatUntilEnd(func(round int) error {
			key := fmt.Sprint(workerIndex, "/", round)
			_ = callWithCancellation(ctx, rand.N(time.Millisecond), newPutCall(client, key, canceledValue))
			if err := newPutCall(client, key, "acknowledged")(ctx); err != nil {
				return err
			}
			response, err := client.Get(ctx, key)
			if err == nil && string(response.Kvs[0].Value) != "acknowledged" {
				t.Errorf("the canceled put of %s has overwritten a later one", key)
			}
			return err
		})
	}
	repeatUntilEnd(func(int) error {
		time.Sleep(20 * time.Millisecond)
		return callWithTimeout(ctx, duration, newPutCall(client, "large", largeValue))
	})
}

func TestFrequentCancellationsKeepTheOrderAndStarveNoWrite(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	follower := cluster.ListOthers(cluster.WaitForLeader())[0]
	t.Run("member", func(t *testing.T) { runCancellations(t, cluster.NewClient(follower)) })
	t.Run("proxy", func(t *testing.T) { runCancellations(t, cluster.NewClient(cluster.StartProxy())) })
}
