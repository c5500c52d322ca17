package faults

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

// The flood's puts fill the peer links. In a FIFO queue, about 30 of them precede each put of the other client.
func TestFloodOfLargePutsDoesNotHoldUpOtherWrites(t *testing.T) {
	const floodCallCount, floodConnectionCount, putCount, maxGap = 60, 20, 20, 12
	for _, usesProxy := range []bool{false, true} {
		t.Run(fmt.Sprint("usesProxy=", usesProxy), func(t *testing.T) {
			t.Parallel()
			// With the race detector, the flood would saturate the CPU instead of the links.
			options := harness.NewFaultOptions(3)
			options.IsUninstrumented = true
			cluster := harness.StartCluster(t, options)
			endpoint := cluster.WaitForLeader()
			if usesProxy {
				endpoint = cluster.StartProxy()
			}
			client := cluster.NewClient(endpoint)
			// writeAll returns the median number of other writes between two of its own.
			writeAll := func() int64 {
				var gaps []int64
				var revision int64
				for index := range putCount {
					response, err := client.Put(harness.NewContext(t), "/registry/pods/key", "value")
					if err != nil {
						t.Fatalf("put %d failed: %v", index, err)
					}
					gaps, revision = append(gaps, response.Header.Revision-revision-1), response.Header.Revision
				}
				slices.Sort(gaps)
				return gaps[putCount/2]
			}
			writeAll()
			for _, member := range cluster.Members {
				cluster.SetFault(member, harness.Fault{Link: transport.LinkFault{BytesPerSecond: 64 << 20}})
			}
			ctx, stopFlood := context.WithCancel(t.Context())
			var flood sync.WaitGroup
			defer flood.Wait()
			defer stopFlood()
			var servedCount atomic.Int64
			value := harness.NewRandomValue(1 << 20)
			var floodClients []*clientv3.Client
			for range floodConnectionCount {
				floodClients = append(floodClients, cluster.NewClient(endpoint))
			}
			for index := range floodCallCount {
				flood.Go(func() {
					for ctx.Err() == nil {
						if _, err := floodClients[index%floodConnectionCount].Put(ctx, fmt.Sprint("/registry/events/", index, "/key"), value); err == nil {
							servedCount.Add(1)
						}
					}
				})
			}
			harness.WaitUntil(t, "the flood has filled the queues", func() bool { return servedCount.Load() > floodCallCount })
			gap := writeAll()
			if gap > maxGap {
				t.Errorf("a put waited for %d puts of the flood, expected at most %d", gap, maxGap)
			}
		})
	}
}

func TestCriticalPrefixGetsMostOfTheCapacityThroughAProxy(t *testing.T) {
	const callCount, minWriteCount, minRatio = 200, 1500, 3
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(3))
	leader, proxy := cluster.WaitForLeader(), cluster.StartProxy()
	harness.WaitUntil(t, "the cluster accepts limits", func() bool {
		return exec.Command(harness.BuildSteadykv(t), "limit", "set", "--prefix=/critical/", "--priority=critical", "--endpoints="+cluster.Endpoints()[0]).Run() == nil
	})
	cluster.SetFault(leader, harness.Fault{Link: transport.LinkFault{BytesPerSecond: 64 << 20}})
	ctx, stopFlood := context.WithCancel(t.Context())
	var flood sync.WaitGroup
	defer flood.Wait()
	defer stopFlood()
	var counts [2]atomic.Int64
	value := harness.NewRandomValue(60_000)
	for index, prefix := range []string{"/critical/", "/ordinary/"} {
		client := cluster.NewClient(proxy)
		for range callCount {
			flood.Go(func() {
				for ctx.Err() == nil {
					if _, err := client.Put(ctx, prefix+"key", value); err == nil {
						counts[index].Add(1)
					}
				}
			})
		}
	}
	countWrites := func() (criticalCount, ordinaryCount int64) {
		harness.WaitUntil(t, "the floods are served", func() bool { return counts[0].Load()+counts[1].Load() >= minWriteCount })
		return counts[0].Swap(0), counts[1].Swap(0)
	}
	countWrites()
	if criticalCount, ordinaryCount := countWrites(); criticalCount < minRatio*ordinaryCount || ordinaryCount == 0 {
		t.Errorf("%d critical and %d ordinary puts were served, expected %d times as many, but not all", criticalCount, ordinaryCount, minRatio)
	}
}
