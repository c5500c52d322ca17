package server

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/testing/require"
)

func TestLockCallsEndOnAnIsolatedMember(t *testing.T) {
	t.Parallel()
	leader, followers := findLeader(startCluster(t, 3))
	ctx, client, isolated := newContext(t), newClient(leader), followers[0]
	newRequest := func() string {
		return fmt.Sprintf(`{"name":"bQ==","lease":"%d"}`, require.Value(client.Grant(ctx, 600)).ID)
	}
	countKeys := func() int64 { return require.Value(client.Get(ctx, "m/", clientv3.WithPrefix())).Count }
	leader.assertResponse(http.MethodPost, "/v3/lock/lock", newRequest(), http.StatusOK, "key")
	var callers sync.WaitGroup
	for _, path := range []string{"lock/lock", "election/campaign", "election/observe"} {
		body := newRequest()
		callers.Go(func() {
			if _, text := isolated.request(http.MethodPost, "/v3/"+path, body); !strings.Contains(text, `"code":14`) {
				t.Errorf("%s ended with %q, expected Unavailable", path, text)
			}
		})
	}
	waitUntil(t, "all three calls wait", func() bool {
		return isolated.getCounter(`grpc_server_started_total{grpc_method="Watch",grpc_service="etcdserverpb.Watch",grpc_type="bidi_stream"}`) >= 3
	})
	isolated.setFaults(blockPeer(0))
	callers.Wait()
	isolated.setFaults(api.Faults{})
	ctx = newContext(t)
	waitUntil(t, "only the holder has a key", func() bool { return countKeys() == 1 })
}

func TestLiveLeaseIsReportedWithItsKey(t *testing.T) {
	t.Parallel()
	leader, followers := findLeader(startCluster(t, 3))
	writer, reader := newClient(leader), newClient(followers[0])
	for range 100 {
		ctx := newContext(t)
		id := require.Value(writer.Grant(ctx, 600)).ID
		require.Value(writer.Put(ctx, "key", "", clientv3.WithLease(id)))
		var readers sync.WaitGroup
		for range 8 {
			readers.Go(func() {
				for {
					response, err := reader.TimeToLive(ctx, id, clientv3.WithAttachedKeys())
					if err != nil || response.TTL < 0 {
						return
					}
					if len(response.Keys) != 1 {
						t.Errorf("a live lease has the keys %q, expected one", response.Keys)
					}
				}
			})
		}
		require.Value(writer.Revoke(ctx, id))
		readers.Wait()
	}
}

func TestLeasesAreListedByExpiry(t *testing.T) {
	t.Parallel()
	_, followers := findLeader(startCluster(t, 3))
	for id, ttl := range []int{3000, 1000, 2000} {
		followers[0].assertResponse(http.MethodPost, "/v3/lease/grant", fmt.Sprintf(`{"ID":%d,"TTL":%d}`, id+1, ttl), http.StatusOK, "TTL")
	}
	if listed := fmt.Sprint(require.Value(newClient(followers[0]).Leases(newContext(t))).Leases); listed != "[{2} {3} {1}]" {
		t.Errorf("Leases = %s, expected the IDs 2, 3 and 1", listed)
	}
}
