package clients

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

func TestShortCutFailsNoJSONCallBesideAClientOfAName(t *testing.T) {
	t.Parallel()
	expectJSONCallsToOutlastCut(t, 60)
}

func TestShortCutFailsNoJSONCallBesideAShortLease(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 698, "a JSON put failed")
	expectJSONCallsToOutlastCut(t, 10)
}

func TestClientOfANameKeepsAShortLeaseBesideJSONClients(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(3))
	followers := cluster.ListOthers(cluster.WaitForLeader())
	_, err := followers[0].Request(harness.NewContext(t), http.MethodPost, "/v3/kv/range", strings.NewReader(`{"key":"a2V5"}`))
	harness.RequireNoError(t, err)
	renewals := startRenewals(t, newClientOfName(t, followers), 8)
	time.Sleep(2500 * time.Millisecond) // The cut precedes the next renewal.
	cluster.SetFault(followers[0], harness.NewIsolation())
	for range 3 {
		if <-renewals == nil {
			t.Fatal("the lease has expired")
		}
	}
}

// startRenewals returns after the first renewal of a new lease.
func startRenewals(t *testing.T, client *clientv3.Client, ttlSeconds int64) <-chan *clientv3.LeaseKeepAliveResponse {
	lease, err := client.Grant(harness.NewContext(t), ttlSeconds)
	harness.RequireNoError(t, err)
	renewals, err := client.KeepAlive(t.Context(), lease.ID)
	harness.RequireNoError(t, err)
	<-renewals
	return renewals
}

// expectJSONCallsToOutlastCut cuts off a member on which a client of a name renews a lease of ttlSeconds.
func expectJSONCallsToOutlastCut(t *testing.T, ttlSeconds int64) {
	cluster, ctx := harness.StartCluster(t, harness.NewFaultOptions(3)), harness.NewContext(t)
	followers := cluster.ListOthers(cluster.WaitForLeader())
	sendJSONPut := func() {
		if _, err := followers[0].Request(ctx, http.MethodPost, "/v3/kv/put", strings.NewReader(`{"key":"a2V5"}`)); err != nil {
			t.Errorf("a JSON put failed: %v", err)
		}
	}
	sendJSONPut()
	client := newClientOfName(t, followers)
	startRenewals(t, client, ttlSeconds)
	var calls sync.WaitGroup
	defer calls.Wait()
	cluster.SetFault(followers[0], harness.NewIsolation())
	for range 30 {
		calls.Go(sendJSONPut)
		calls.Go(func() { _, _ = client.Put(ctx, "key", "") })
		time.Sleep(100 * time.Millisecond)
	}
	cluster.SetFault(followers[0], harness.Fault{})
}
