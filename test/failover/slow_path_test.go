package failover_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/failover"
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

// delayedConnection delays each read by 200 ms while isDelayed is set.
type delayedConnection struct {
	net.Conn
	isDelayed *atomic.Bool
}

func (c delayedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if c.isDelayed.Load() {
		time.Sleep(200 * time.Millisecond)
	}
	return byteCount, err
}

// countedConnection decrements openCount when it is closed.
type countedConnection struct {
	net.Conn
	openCount *atomic.Int32
}

func (c countedConnection) Close() error {
	err := c.Conn.Close()
	if err == nil {
		c.openCount.Add(-1)
	}
	return err
}

// This is a test of bug 932. The members do not see the delay, so they redirect nothing.
func TestQuietClientLeavesADelayedZoneAndReturns(t *testing.T) {
	cluster := startCluster(t, harness.Options{Arguments: []string{"--max-learners=3"}})
	voterURL := cluster.Members[0].ClientURL
	var zoneIDs []uint64
	var zoneURLs []string
	for range 2 {
		replica := addLearner(t, cluster, "--zone=near")
		zoneIDs, zoneURLs = append(zoneIDs, cluster.GetMemberID(replica)), append(zoneURLs, replica.ClientURL)
	}
	addLearner(t, cluster, "--zone=far")
	var isDelayed atomic.Bool
	var voterConnectionCount atomic.Int32
	dialOption := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		switch url := "http://" + address; {
		case err != nil:
		case slices.Contains(zoneURLs, url):
			conn = delayedConnection{conn, &isDelayed}
		case url == voterURL:
			voterConnectionCount.Add(1)
			conn = countedConnection{conn, &voterConnectionCount}
		}
		return conn, err
	})
	client := newClient(t, cluster, clientv3.Config{Endpoints: []string{voterURL}, DialOptions: []grpc.DialOption{dialOption}}, failover.WithZone("near"))
	writesInZone := func() bool {
		time.Sleep(100 * time.Millisecond)
		return slices.Contains(zoneIDs, require.Value(client.Put(harness.NewContext(t), "key", "")).Header.MemberId)
	}
	harness.WaitUntil(t, "the client writes in its zone, and has left the voter", func() bool { return writesInZone() && voterConnectionCount.Load() == 0 })
	isDelayed.Store(true)
	harness.WaitUntil(t, "the client writes in another zone", func() bool { return !writesInZone() })
	isDelayed.Store(false)
	harness.WaitUntil(t, "the client has returned to its zone", writesInZone)
}
