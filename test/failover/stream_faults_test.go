package failover_test

import (
	"cmp"
	"context"
	"fmt"
	"os/exec"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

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
		harness.RunCommand(t, exec.Command("sh", "-ec", `ip link add downlink up type ifb
			tc qdisc add dev downlink root tbf rate 20mbit burst 64kb latency 200ms
			tc qdisc add dev br-client ingress
			tc filter add dev br-client ingress protocol ip u32 match u32 0 0 action mirred egress redirect dev downlink`))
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
