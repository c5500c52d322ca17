package failover_test

import (
	"net/http"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// The timeout allows one commit, but not two in sequence. A busy machine can shift a put out of that loop.
func TestPutsBehindABalancerOfCallsSucceedAfterATimeout(t *testing.T) {
	knownbug.AllowFailure(t, 2430, "puts have timed out")
	const syncDelay, timeout, putCount = 400 * time.Millisecond, 780 * time.Millisecond, 10
	cluster := startCluster(t, harness.Options{})
	url := startCallBalancer(t, []string{cluster.StartProxy().ClientURL}, func(*http.Request) bool { return false })
	client := newClient(t, cluster, clientv3.Config{Endpoints: []string{url}})
	harness.RequireNoError(t, putWithTimeout(t, client, harness.Timeout))
	cluster.SetFault(cluster.Members[0], harness.Fault{Disk: vfs.DiskFault{SyncDelay: syncDelay}})
	if putWithTimeout(t, client, syncDelay/4) == nil {
		t.Fatal("a put has succeeded before its sync")
	}
	for range putCount {
		if putWithTimeout(t, client, timeout) == nil {
			return
		}
	}
	t.Errorf("all %d puts have timed out, with a timeout of %v and syncs of %v", putCount, timeout, syncDelay)
}
