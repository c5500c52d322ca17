package clients

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"steadykv/test/harness"
)

// blockingConn delays all writes while writeMutex is held, like a socket in a long retransmission backoff.
type blockingConn struct {
	net.Conn
	writeMutex *sync.RWMutex
}

func (c blockingConn) Write(data []byte) (int, error) {
	c.writeMutex.RLock()
	defer c.writeMutex.RUnlock()
	return c.Conn.Write(data)
}

// Each stream has a busy watch, whose backlog waits for window updates during the drain, and an idle one without a start revision.
func TestDrainOfABackloggedStreamDeliversNoEarlierWrite(t *testing.T) {
	const clientCount, streamsPerClient, eventCount = 8, 6, 60
	runInNamespaces(t, func(cluster *harness.Cluster) {
		leader := cluster.WaitForLeader()
		ctx, writer, victim := harness.NewContext(t), cluster.NewClient(leader), cluster.ListOthers(leader)[0]
		_, err := writer.Put(ctx, "idle", "before")
		harness.RequireNoError(t, err)
		var writeMutex sync.RWMutex
		dialer := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err == nil && address == getAddress(victim) {
				conn = blockingConn{conn, &writeMutex}
			}
			return conn, err
		})
		watches := make(map[string][]clientv3.WatchChan)
		for range clientCount {
			client, err := clientv3.New(clientv3.Config{Endpoints: harness.ListEndpoints(cluster.Members), Logger: zap.NewNop(), DialOptions: []grpc.DialOption{dialer}})
			harness.RequireNoError(t, err)
			t.Cleanup(func() { client.Close() })
			for index := range streamsPerClient {
				for _, key := range []string{"busy", "idle"} {
					watch := client.Watch(metadata.AppendToOutgoingContext(ctx, "stream", fmt.Sprint(index)), key, clientv3.WithCreatedNotify())
					if watches[key] = append(watches[key], watch); !(<-watch).Created {
						t.Fatalf("watch %d of key %q was not created", index, key)
					}
				}
			}
		}
		time.Sleep(censusDelay)
		writeMutex.Lock()
		unblockWrites := sync.OnceFunc(writeMutex.Unlock)
		defer unblockWrites()
		for range eventCount {
			_, err := writer.Put(ctx, "busy", harness.NewRandomValue(8<<10))
			harness.RequireNoError(t, err)
		}
		reader := cluster.NewClient(victim)
		cluster.SetFault(victim, newDelayFault())
		waitForDrain(t, cluster, victim, func() { _, _ = reader.Get(ctx, "absent") })
		time.Sleep(3 * time.Second)
		unblockWrites()
		_, err = writer.Put(ctx, "idle", "after")
		harness.RequireNoError(t, err)
		for index, watch := range watches["idle"] {
			response := <-watch
			for response.IsProgressNotify() {
				response = <-watch
			}
			if len(response.Events) != 1 || string(response.Events[0].Kv.Value) != "after" {
				t.Fatalf("idle watch %d: events=%v, expected only the put after its creation: %v", index, response.Events, response.Err())
			}
		}
		for index, watch := range watches["busy"] {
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
