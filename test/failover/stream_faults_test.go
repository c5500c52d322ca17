package failover_test

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// With clientv3, the streams need 7 s on the link, which all connections of the client share.
func TestRangeStreamsFinishOnASaturatedClientLink(t *testing.T) {
	t.Parallel()
	const streamCount, keyCount, valueBytes, timeout = 4, 100, 40 << 10, 20 * time.Second
	harness.RunInPrivateNetwork(t, func() {
		cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, UseNamespaces: true})
		writer, client := cluster.NewClient(), newClient(t, cluster, clientv3.Config{})
		for index := range keyCount {
			harness.WaitUntil(t, "a put succeeds", func() bool {
				return discardValue(writer.Put(harness.NewContext(t), fmt.Sprint("key", index), harness.NewRandomValue(valueBytes))) == nil
			})
		}
		require.Value(client.Get(harness.NewContext(t), "other"))
		cluster.LimitClientDownlink(20, 200*time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		var streams errgroup.Group
		for range streamCount {
			streams.Go(func() error {
				chunks, err := client.GetStream(ctx, "key", clientv3.WithPrefix())
				if err != nil {
					return err
				}
				for chunk := range chunks {
					err = chunk.Err()
				}
				return cmp.Or(err, ctx.Err())
			})
		}
		if err := streams.Wait(); err != nil {
			t.Errorf("a stream has not finished within %v: %v", timeout, err)
		}
	})
}

func TestWatchLeavesAnEtcdMemberThatIsCutOff(t *testing.T) {
	t.Parallel()
	const timeout = 10 * time.Second
	harness.RunInPrivateNetwork(t, func() {
		cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, UseEtcd: true, UseNamespaces: true})
		responses, created := startWatch(t.Context(), newClient(t, cluster, clientv3.Config{}), "key")
		isolated := findMember(t, cluster, created)
		cluster.SetFault(isolated, harness.NewIsolation())
		writer := cluster.NewClient(cluster.WaitForLeader(cluster.ListOthers(isolated)...))
		harness.WaitUntil(t, "a put succeeds", func() bool { return discardValue(writer.Put(harness.NewContext(t), "key", "")) == nil })
		select {
		case response := <-responses:
			harness.RequireNoError(t, response.Err())
		case <-time.After(timeout):
			t.Errorf("the watch has no event after %v", timeout)
		}
	})
}

// Bug 1514.
func TestQuietClientMasksTheFreezeOfBothItsMembers(t *testing.T) {
	const maxLatency = 500 * time.Millisecond
	cluster := startCluster(t, harness.Options{MemberCount: 5})
	connectionCounts := make([]atomic.Int32, len(cluster.Members))
	client := newClient(t, cluster, clientv3.Config{DialOptions: []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		count := &connectionCounts[slices.Index(cluster.Endpoints(), "http://"+address)]
		count.Add(1)
		return countedConnection{conn, count}, nil
	})}})
	require.Value(client.Get(harness.NewContext(t), "key"))
	time.Sleep(3 * time.Second) // The client becomes quiet.
	var connected []*harness.Member
	harness.WaitUntil(t, "the client has at most two members", func() bool {
		connected = slices.DeleteFunc(slices.Clone(cluster.Members), func(member *harness.Member) bool { return connectionCounts[member.Index].Load() == 0 })
		return len(connected) <= 2
	})
	for _, member := range connected {
		harness.RequireNoError(t, member.Pause())
	}
	cluster.WaitForLeader(cluster.ListOthers(connected...)...)
	startTime := time.Now()
	require.Value(client.Get(harness.NewContext(t), "key"))
	if latency := time.Since(startTime); latency > maxLatency {
		t.Errorf("the read took %v, expected at most %v", latency, maxLatency)
	}
}
