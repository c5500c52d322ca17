package failover_test

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// Bug 2210. Both proxies report the ID of the only member.
func TestClientLeavesAFrozenProxyForOneOfTheSameMember(t *testing.T) {
	// A silent connection is closed after 20 s.
	const timeout = 15 * time.Second
	cluster := startCluster(t, harness.Options{})
	proxies := []*harness.Member{cluster.StartProxy(), cluster.StartProxy()}
	client := newClient(t, cluster, clientv3.Config{Endpoints: harness.ListEndpoints(proxies)})
	require.Value(client.Get(harness.NewContext(t), "key"))
	for _, frozen := range proxies {
		harness.RequireNoError(t, frozen.Pause())
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		harness.RequireNoError(t, discardValue(client.Get(ctx, "key")))
		cancel()
		harness.RequireNoError(t, frozen.Resume())
	}
}

// Bug 2211. Each of the client's proxies reaches the member only through a further one, whose pause cuts it off.
func TestClientLeavesAProxyThatIsCutOff(t *testing.T) {
	t.Parallel()
	waitForCall := func(operation clientv3.Op, timeout time.Duration) func(*testing.T, *clientv3.Client) {
		return func(t *testing.T, client *clientv3.Client) {
			harness.WaitUntil(t, "a call succeeds", func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				return discardValue(client.Do(ctx, operation)) == nil
			})
		}
	}
	for name, useClient := range map[string]func(*testing.T, *clientv3.Client){
		"puts":                      waitForCall(clientv3.OpPut("key", ""), time.Second),
		"puts with a short timeout": waitForCall(clientv3.OpPut("key", ""), 90*time.Millisecond),
		"range reads":               waitForCall(clientv3.OpGet("key", clientv3.WithPrefix()), 500*time.Millisecond),
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, harness.Options{})
			var proxies, relays []*harness.Member
			for index := range 2 {
				relays = append(relays, cluster.StartProxy())
				proxies = append(proxies, require.Value(cluster.Cluster.NewProxy([]string{relays[index].ClientURL})))
			}
			cluster.StartMembers(proxies...)
			client := newClient(t, cluster, clientv3.Config{Endpoints: harness.ListEndpoints(proxies)})
			useClient(t, client)
			for _, relay := range relays {
				harness.RequireNoError(t, relay.Pause())
				useClient(t, client)
				harness.RequireNoError(t, relay.Resume())
			}
		})
	}
}
