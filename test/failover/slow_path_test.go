package failover_test

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// throttledConnection reads at most 100 KB/s while slowAddress is its remote address.
type throttledConnection struct {
	net.Conn
	slowAddress *atomic.Value
}

func (c throttledConnection) Read(buffer []byte) (int, error) {
	if c.slowAddress.Load() == c.RemoteAddr().String() {
		time.Sleep(10 * time.Millisecond)
		buffer = buffer[:min(len(buffer), 1000)]
	}
	return c.Conn.Read(buffer)
}

func TestWideWatchLeavesASlowPath(t *testing.T) {
	const writeCount, valueBytes, timeout = 200, 10_000, 3 * time.Second
	t.Parallel()
	cluster, slowAddress := harness.StartCluster(t, harness.Options{MemberCount: 3}), new(atomic.Value)
	client := newClient(t, cluster, clientv3.Config{DialOptions: []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return throttledConnection{conn, slowAddress}, err
	})}})
	ctx, cancel := context.WithCancel(harness.NewContext(t))
	defer cancel()
	responses, created := startWatch(ctx, client, "key")
	slowAddress.Store(strings.TrimPrefix(findMember(t, cluster, created).ClientURL, "http://"))
	writer := cluster.NewClient()
	for range writeCount {
		require.Value(writer.Put(ctx, "key", strings.Repeat("v", valueBytes)))
	}
	defer time.AfterFunc(timeout, cancel).Stop()
	for eventCount := 0; eventCount < writeCount; {
		eventCount += len((<-responses).Events)
		if ctx.Err() != nil {
			t.Fatalf("the watch is still behind after %v, with %d of %d events", timeout, eventCount, writeCount)
		}
	}
}
