package faults

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

// The flood's puts fill the peer links for longer than a write may wait, so a FIFO queue refuses the other client's too.
func TestFloodOfLargePutsFailsNoOtherWrite(t *testing.T) {
	const floodCallCount, floodConnectionCount, putCount = 400, 20, 20
	for _, usesProxy := range []bool{false, true} {
		t.Run(fmt.Sprint("usesProxy=", usesProxy), func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.NewFaultOptions(3))
			endpoint := cluster.WaitForLeader()
			if usesProxy {
				endpoint = cluster.StartProxy()
			}
			client := cluster.NewClient(endpoint)
			writeAll := func() {
				for index := range putCount {
					if _, err := client.Put(harness.NewContext(t), "/registry/leases/key", "value"); err != nil {
						t.Fatalf("put %d failed: %v", index, err)
					}
				}
			}
			writeAll()
			for _, member := range cluster.Members {
				cluster.SetFault(member, harness.Fault{Link: transport.LinkFault{BytesPerSecond: 8 << 20}})
			}
			ctx, stopFlood := context.WithCancel(t.Context())
			var flood sync.WaitGroup
			defer flood.Wait()
			defer stopFlood()
			var refusedCount atomic.Int64
			value := harness.NewRandomValue(128 << 10)
			var floodClients []*clientv3.Client
			for range floodConnectionCount {
				floodClients = append(floodClients, cluster.NewClient(endpoint))
			}
			for index := range floodCallCount {
				flood.Go(func() {
					for ctx.Err() == nil {
						if _, err := floodClients[index%floodConnectionCount].Put(ctx, fmt.Sprint("/registry/events/", index, "/key"), value); err != nil {
							refusedCount.Add(1)
						}
					}
				})
			}
			harness.WaitUntil(t, "the flood is refused", func() bool { return refusedCount.Load() > 0 })
			writeAll()
		})
	}
}
