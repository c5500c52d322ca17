package clients

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

func TestDrainOfStarvedMemberFailsNoWriteAndLosesNoLease(t *testing.T) {
	const clientCount, ttlSeconds, callTimeout, callInterval = 300, 10, 5 * time.Second, time.Millisecond
	knownbug.AllowFailure(t, 413, "writes failed")
	harness.RunInPrivateNetwork(t, func() {
		cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
		ctx, faultTarget := harness.NewContext(t), cluster.ListOthers(cluster.WaitForLeader())[0]
		clients := make([]*clientv3.Client, clientCount)
		var lostLeaseCount, failedCount atomic.Int64
		var setup sync.WaitGroup
		for index := range clients {
			client := cluster.NewClient()
			clients[index] = client
			setup.Go(func() {
				lease, err := client.Grant(ctx, ttlSeconds)
				if err != nil {
					t.Errorf("grant a lease: %v", err)
					return
				}
				renewals, _ := client.KeepAlive(ctx, lease.ID)
				events := client.Watch(ctx, fmt.Sprint("key", index))
				go func() {
					for range events {
					}
				}()
				go func() {
					for range renewals {
					}
					lostLeaseCount.Add(1)
				}()
			})
		}
		setup.Wait()
		value := harness.NewRandomValue(4 << 10)
		var calls sync.WaitGroup
		writeFor := func(duration time.Duration) {
			startTime := time.Now()
			for index := range int(duration / callInterval) {
				time.Sleep(time.Until(startTime.Add(time.Duration(index) * callInterval)))
				calls.Go(func() {
					callCtx, cancel := context.WithTimeout(ctx, callTimeout)
					defer cancel()
					if _, err := clients[index%clientCount].Put(callCtx, fmt.Sprint("key", index%clientCount), fmt.Sprint(index, value)); err != nil {
						failedCount.Add(1)
					}
				})
			}
		}
		writeFor(connectionCountsDelay)
		cluster.SetFault(faultTarget, harness.Fault{Process: harness.ProcessFault{CPUQuota: 0.03}})
		writeFor(ttlSeconds * time.Second)
		calls.Wait()
		if failedCount.Load() > 0 || lostLeaseCount.Load() > 0 {
			t.Errorf("%d writes failed and %d leases were lost, expected none", failedCount.Load(), lostLeaseCount.Load())
		}
	})
}
