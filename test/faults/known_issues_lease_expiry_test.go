package faults

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// A slow change of the leader lets the lease expire, so the bug may not show.
func TestAbandonedLeaseExpiresAcrossLeaderChangesByDefault(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 1518, "the lease still exists")
	const ttlSeconds, termDuration, termCount = 6, 4 * time.Second, 4
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	client := cluster.NewClient()
	lease, err := client.Grant(harness.NewContext(t), ttlSeconds)
	harness.RequireNoError(t, err)
	for range termCount {
		cluster.MoveLeader(cluster.ListOthers(cluster.WaitForLeader())[0])
		time.Sleep(termDuration)
	}
	remaining, err := client.TimeToLive(harness.NewContext(t), lease.ID)
	harness.RequireNoError(t, err)
	if remaining.TTL >= 0 {
		t.Errorf("the lease still exists after %d terms of %v, with a TTL of %d s", termCount, termDuration, ttlSeconds)
	}
}
