package clients

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

func TestLossOnAllLinksDelaysNoWatch(t *testing.T) {
	const clientCount, streamsPerClient, maxDelay = 16, 62, 5 * time.Second
	knownbug.AllowFailure(t, 412, "watch streams lack an event")
	runInNamespaces(t, func(cluster *harness.Cluster) {
		leader := cluster.WaitForLeader()
		ctx, writer, faultTarget := harness.NewContext(t), cluster.NewClient(leader), cluster.ListOthers(leader)[0]
		var pendingCount atomic.Int64
		for range clientCount {
			client := cluster.NewClient()
			for index := range streamsPerClient {
				// clientv3 opens a stream for each distinct metadata.
				watch := client.Watch(metadata.AppendToOutgoingContext(ctx, "stream", fmt.Sprint(index)), "key", clientv3.WithCreatedNotify())
				if !(<-watch).Created {
					t.Fatalf("watch %d was not created", index)
				}
				pendingCount.Add(1)
				go func() {
					for response := range watch {
						if events := response.Events; len(events) > 0 && string(events[len(events)-1].Kv.Value) == "last" {
							pendingCount.Add(-1)
						}
					}
				}()
			}
		}
		cluster.SetFault(faultTarget, harness.Fault{Link: transport.LinkFault{LossIn: 0.3, LossOut: 0.3}, Network: harness.NetworkFault{ClientLoss: 0.3}})
		for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			_, err := writer.Put(ctx, "key", harness.NewRandomValue(8<<10))
			harness.RequireNoError(t, err)
		}
		_, err := writer.Put(ctx, "key", "last")
		harness.RequireNoError(t, err)
		if wait.Until(ctx, maxDelay, "all streams have the last event", func() bool { return pendingCount.Load() == 0 }) != nil {
			t.Errorf("%d watch streams lack an event after maxDelay=%v", pendingCount.Load(), maxDelay)
		}
	})
}
