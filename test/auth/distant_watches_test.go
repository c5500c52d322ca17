package auth

import (
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/test/harness"
)

// BenchmarkResumeWatchesFarFromLeader creates 40 watches with a start revision on one stream, as clientv3 does when it resumes them.
func BenchmarkResumeWatchesFarFromLeader(b *testing.B) {
	cluster := harness.StartCluster(b, harness.Options{MemberCount: 3})
	follower := cluster.ListOthers(cluster.WaitForLeader())[0]
	// A single increase of the delay would count as silence.
	for delay := 50 * time.Millisecond; delay <= 400*time.Millisecond; delay += 50 * time.Millisecond {
		cluster.DelayTrafficTo(follower, delay)
		time.Sleep(300 * time.Millisecond)
	}
	client := cluster.NewClient(follower)
	for b.Loop() {
		b.StopTimer()
		// The pause ends the sharing of confirmations, and varies the age of the latest one.
		time.Sleep(1130 * time.Millisecond)
		b.StartTimer()
		for range 40 {
			response := <-client.Watch(b.Context(), "key", clientv3.WithRev(1), clientv3.WithCreatedNotify())
			harness.RequireNoError(b, response.Err())
		}
	}
}
