package clients

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/test/harness"
)

// Under packet loss, each 10 KB in the socket delays the end of a moved stream by up to a second.
func TestDrainFindsFewEventsInALossySocket(t *testing.T) {
	const eventCount, valueBytes, windowBytes, maxBytes = 40, 8 << 10, 1 << 20, 48 << 10
	runInNamespaces(t, func(cluster *harness.Cluster) {
		leader := cluster.WaitForLeader()
		ctx, writer, faultTarget := harness.NewContext(t), cluster.NewClient(leader), cluster.ListOthers(leader)[0]
		faultTargetID := cluster.GetMemberID(faultTarget)
		var readBytes atomic.Int64
		dialer := newWrappingDialer(faultTarget, func(conn net.Conn) net.Conn { return countingConn{conn, &readBytes} })
		var watches []clientv3.WatchChan
		harness.WaitUntil(t, "three watches are on the member", func() bool {
			client, err := clientv3.New(clientv3.Config{Endpoints: cluster.Endpoints(), Logger: zap.NewNop(), DialOptions: []grpc.DialOption{
				dialer, grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes),
			}})
			harness.RequireNoError(t, err)
			t.Cleanup(func() { client.Close() })
			if watch := client.Watch(ctx, "key", clientv3.WithCreatedNotify()); (<-watch).Header.MemberId == faultTargetID {
				watches = append(watches, watch)
			} else {
				client.Close()
			}
			return len(watches) == 3
		})
		time.Sleep(connectionCountsDelay)
		cluster.SetFault(faultTarget, harness.Fault{Network: harness.NetworkFault{ClientLoss: 1}})
		for range eventCount {
			_, err := writer.Put(ctx, "key", harness.NewRandomValue(valueBytes))
			harness.RequireNoError(t, err)
			time.Sleep(40 * time.Millisecond)
		}
		waitForDrain(t, cluster, faultTarget, func() {})
		cluster.SetFault(faultTarget, harness.Fault{})
		expectAllVersions(t, watches, eventCount)
		if bytesPerWatch := readBytes.Load() / int64(len(watches)); bytesPerWatch > maxBytes {
			t.Errorf("the drained member sent %d bytes for each watch, expected at most %d", bytesPerWatch, maxBytes)
		}
	})
}
