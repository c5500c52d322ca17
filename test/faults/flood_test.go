package faults

import (
	"context"
	"fmt"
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
			cluster := harness.StartCluster(t, harness.NewFaultOptions(3))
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
