package clients

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"steadykv/test/harness"
)

// discardingConn loses all writes while isDiscarding is set, like a socket in a long retransmission backoff.
type discardingConn struct {
	net.Conn
	isDiscarding *atomic.Bool
}

func (c discardingConn) Write(data []byte) (int, error) {
	if c.isDiscarding.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestDrainMovesWatchesWithoutWindowUpdates(t *testing.T) {
	const clientCount, streamsPerClient, eventCount = 8, 6, 60
	runInNamespaces(t, func(cluster *harness.Cluster) {
		leader := cluster.WaitForLeader()
		ctx, writer, victim := harness.NewContext(t), cluster.NewClient(leader), cluster.ListOthers(leader)[0]
		var isDiscarding atomic.Bool
		dialer := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err == nil && address == getAddress(victim) {
				conn = discardingConn{conn, &isDiscarding}
			}
			return conn, err
		})
		var watches []clientv3.WatchChan
		for range clientCount {
			client, err := clientv3.New(clientv3.Config{Endpoints: harness.ListEndpoints(cluster.Members), Logger: zap.NewNop(), DialOptions: []grpc.DialOption{dialer}})
			harness.RequireNoError(t, err)
			t.Cleanup(func() { client.Close() })
			for index := range streamsPerClient {
				watch := client.Watch(metadata.AppendToOutgoingContext(ctx, "stream", fmt.Sprint(index)), "key", clientv3.WithCreatedNotify())
				if watches = append(watches, watch); !(<-watch).Created {
					t.Fatalf("watch %d was not created", index)
				}
			}
		}
		time.Sleep(censusDelay)
		isDiscarding.Store(true)
		for range eventCount {
			_, err := writer.Put(ctx, "key", harness.NewRandomValue(8<<10))
			harness.RequireNoError(t, err)
		}
		reader := cluster.NewClient(victim)
		cluster.SetFault(victim, newDelayFault())
		waitForDrain(t, cluster, victim, func() { _, _ = reader.Get(ctx, "absent") })
		for index, watch := range watches {
			for version := int64(0); version < eventCount; {
				response, isOpen := <-watch
				if !isOpen || response.Err() != nil {
					t.Fatalf("watch %d ended at version %d of %d: %v", index, version, eventCount, response.Err())
				}
				for _, event := range response.Events {
					if version++; event.Kv.Version != version {
						t.Fatalf("watch %d: version=%d, expected %d", index, event.Kv.Version, version)
					}
				}
			}
		}
	})
}
