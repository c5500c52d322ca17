package failover_test

import (
	"net/http"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/test/harness"
)

// Bug 2430. The timeout allows one commit, but not two in sequence.
func TestPutsBehindABalancerOfCallsSucceedAfterATimeout(t *testing.T) {
	const syncDelay, timeout, putCount, expectedCount = time.Second, 1900 * time.Millisecond, 12, 3
	cluster := startCluster(t, harness.Options{})
	url := startCallBalancer(t, []string{cluster.StartProxy().ClientURL}, func(*http.Request) bool { return false })
	client := newClient(t, cluster, clientv3.Config{Endpoints: []string{url}})
	harness.RequireNoError(t, putWithTimeout(t, client, harness.Timeout))
	cluster.SetFault(cluster.Members[0], harness.Fault{Disk: vfs.DiskFault{SyncDelay: syncDelay}})
	if putWithTimeout(t, client, syncDelay/4) == nil {
		t.Fatal("a put has succeeded before its sync")
	}
	successCount := 0
	for range putCount {
		startTime := time.Now()
		if err := putWithTimeout(t, client, timeout); err != nil {
			t.Logf("a put has failed after %v: %v", time.Since(startTime), err)
			successCount = 0
		} else if successCount++; successCount == expectedCount {
			return
		}
	}
	t.Errorf("no %d consecutive puts of %d have succeeded, with a timeout of %v and syncs of %v", expectedCount, putCount, timeout, syncDelay)
}

// Bug 2661. The second retirement includes the pause, which is longer than the time that the last put has left after it.
func TestPutBehindABalancerOfCallsWaitsThroughAnOutageAfterTwoTimeouts(t *testing.T) {
	const syncDelay, pauseDuration, timeout = 600 * time.Millisecond, 6 * time.Second, 11 * time.Second
	cluster := startCluster(t, harness.Options{})
	member := cluster.Members[0]
	url := startCallBalancer(t, []string{cluster.StartProxy().ClientURL}, func(*http.Request) bool { return false })
	client := newClient(t, cluster, clientv3.Config{Endpoints: []string{url}})
	harness.RequireNoError(t, putWithTimeout(t, client, harness.Timeout))
	cluster.SetFault(member, harness.Fault{Disk: vfs.DiskFault{SyncDelay: syncDelay}})
	for _, shortTimeout := range []time.Duration{syncDelay / 2, 3 * syncDelay / 2} {
		t.Logf("a put with a timeout of %v has returned %v", shortTimeout, putWithTimeout(t, client, shortTimeout))
		time.Sleep(2 * syncDelay)
	}
	cluster.SetFault(member, harness.Fault{})
	harness.RequireNoError(t, member.Pause())
	resumed := make(chan error, 1)
	time.AfterFunc(pauseDuration, func() { resumed <- member.Resume() })
	err := putWithTimeout(t, client, timeout)
	harness.RequireNoError(t, <-resumed)
	if err != nil {
		t.Errorf("a put with a timeout of %v has failed after a pause of %v: %v", timeout, pauseDuration, err)
	}
}
