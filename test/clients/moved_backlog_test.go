package clients

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/test/harness"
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

// newWrappingDialer applies wrap to the connections to member.
func newWrappingDialer(member *harness.Member, wrap func(net.Conn) net.Conn) grpc.DialOption {
	return grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil && address == getAddress(member) {
			conn = wrap(conn)
		}
		return conn, err
	})
}

// drainWithBlockedWrites holds writeMutex from before createBacklog until fault target has moved its streams.
func drainWithBlockedWrites(t *testing.T, cluster *harness.Cluster, faultTarget *harness.Member, writeMutex *sync.RWMutex, createBacklog func()) {
	writeMutex.Lock()
	defer writeMutex.Unlock()
	createBacklog()
	ctx, reader := harness.NewContext(t), cluster.NewClient(faultTarget)
	cluster.SetFault(faultTarget, newDelayFault())
	waitForDrain(t, cluster, faultTarget, func() { _, _ = reader.Get(ctx, "absent") })
	time.Sleep(3 * time.Second)
}

// expectAllVersions requires that each watch delivers the versions 1 to eventCount of its key, in order.
func expectAllVersions(t *testing.T, watches []clientv3.WatchChan, eventCount int64) {
	for index, watch := range watches {
		for version := int64(0); version < eventCount; {
			response, isOpen := <-watch
			if !isOpen || response.Err() != nil {
				t.Fatalf("watch %d ended at version %d of %d: %v", index, version, eventCount, response.Err())
			}
			for _, event := range response.Events {
				version++
				if event.Kv.Version != version {
					t.Fatalf("watch %d: version=%d, expected %d", index, event.Kv.Version, version)
				}
			}
		}
	}
}

// Each stream has a busy watch, whose backlog waits for window updates during the drain, and an idle one without a start revision.
func TestDrainOfABackloggedStreamDeliversNoEarlierWrite(t *testing.T) {
	const clientCount, streamsPerClient, eventCount = 8, 6, 60
	runInNamespaces(t, func(cluster *harness.Cluster) {
		leader := cluster.WaitForLeader()
		ctx, writer, faultTarget := harness.NewContext(t), cluster.NewClient(leader), cluster.ListOthers(leader)[0]
		_, err := writer.Put(ctx, "idle", "before")
		harness.RequireNoError(t, err)
		var writeMutex sync.RWMutex
		dialer := newWrappingDialer(faultTarget, func(conn net.Conn) net.Conn { return blockingConn{conn, &writeMutex} })
		watches := make(map[string][]clientv3.WatchChan)
		for range clientCount {
			client, err := clientv3.New(clientv3.Config{Endpoints: harness.ListEndpoints(cluster.Members), Logger: zap.NewNop(), DialOptions: []grpc.DialOption{dialer}})
			harness.RequireNoError(t, err)
			t.Cleanup(func() { client.Close() })
			for index := range streamsPerClient {
				for _, key := range []string{"busy", "idle"} {
					watch := client.Watch(metadata.AppendToOutgoingContext(ctx, "stream", fmt.Sprint(index)), key, clientv3.WithCreatedNotify())
					watches[key] = append(watches[key], watch)
					if !(<-watch).Created {
						t.Fatalf("watch %d of key %q was not created", index, key)
					}
				}
			}
		}
		time.Sleep(connectionCountsDelay)
		drainWithBlockedWrites(t, cluster, faultTarget, &writeMutex, func() {
			for range eventCount {
				_, err := writer.Put(ctx, "busy", harness.NewRandomValue(8<<10))
				harness.RequireNoError(t, err)
			}
		})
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
		expectAllVersions(t, watches["busy"], eventCount)
	})
}

// countingConn adds the bytes that it reads to readBytes.
type countingConn struct {
	net.Conn
	readBytes *atomic.Int64
}

func (c countingConn) Read(destination []byte) (int, error) {
	length, err := c.Conn.Read(destination)
	c.readBytes.Add(int64(length))
	return length, err
}

// Under packet loss, each 100 KB that a drained member sends before the end of a stream takes seconds.
func TestDrainedMemberLeavesTheBacklogToTheNextEndpoint(t *testing.T) {
	const streamCount, eventCount, valueBytes, windowBytes = 6, 64, 64 << 10, 64 << 10
	runInNamespaces(t, func(cluster *harness.Cluster) {
		leader := cluster.WaitForLeader()
		ctx, writer, faultTarget := harness.NewContext(t), cluster.NewClient(leader), cluster.ListOthers(leader)[0]
		var writeMutex sync.RWMutex
		var readBytes atomic.Int64
		dialer := newWrappingDialer(faultTarget, func(conn net.Conn) net.Conn { return blockingConn{countingConn{conn, &readBytes}, &writeMutex} })
		client, err := clientv3.New(clientv3.Config{
			Endpoints: harness.ListEndpoints(cluster.Members), Logger: zap.NewNop(), DialOptions: []grpc.DialOption{dialer, grpc.WithStaticStreamWindowSize(windowBytes)},
		})
		harness.RequireNoError(t, err)
		defer client.Close()
		_, err = client.Get(ctx, "absent")
		harness.RequireNoError(t, err)
		time.Sleep(connectionCountsDelay)
		var watches []clientv3.WatchChan
		for index := range streamCount {
			watch := client.Watch(metadata.AppendToOutgoingContext(ctx, "stream", fmt.Sprint(index)), "busy", clientv3.WithCreatedNotify())
			watches = append(watches, watch)
			if !(<-watch).Created {
				t.Fatalf("watch %d was not created", index)
			}
		}
		drainWithBlockedWrites(t, cluster, faultTarget, &writeMutex, func() {
			for range eventCount {
				_, err := writer.Put(ctx, "busy", harness.NewRandomValue(valueBytes))
				harness.RequireNoError(t, err)
			}
		})
		expectAllVersions(t, watches, eventCount)
		if readBytes.Load() < windowBytes/2 || readBytes.Load() >= eventCount*valueBytes/2 {
			t.Errorf("the drained member sent %d bytes, expected a stream there and under half of its backlog of %d", readBytes.Load(), eventCount*valueBytes)
		}
	})
}
