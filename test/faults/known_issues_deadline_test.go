package faults

import (
	"context"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

func TestWriteIsNotAppliedAfterTheDeadlineOfItsCaller(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 747, "after its caller's deadline")
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	leader := cluster.WaitForLeader()
	follower := cluster.ListOthers(leader)[0]
	leaderClient, followerClient, ctx := cluster.NewClient(leader), cluster.NewClient(follower), harness.NewContext(t)
	_, err := followerClient.Put(ctx, "other", "")
	harness.RequireNoError(t, err)

	cluster.SetFault(follower, harness.Fault{Link: transport.LinkFault{BlockedOut: []uint64{0}}})
	shortCtx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	if _, err := followerClient.Put(shortCtx, "key", "timed out"); err == nil {
		t.Fatal("a put succeeded on a member that can send to no peer")
	}
	_, err = leaderClient.Put(ctx, "key", "acknowledged")
	harness.RequireNoError(t, err)
	cluster.SetFault(follower, harness.Fault{})

	// This put follows the one that timed out on the follower's link.
	_, err = followerClient.Put(ctx, "other", "")
	harness.RequireNoError(t, err)
	response, err := leaderClient.Get(ctx, "key")
	harness.RequireNoError(t, err)
	if value := string(response.Kvs[0].Value); value != "acknowledged" {
		t.Errorf("value=%q: a put was applied after its caller's deadline, and after a later put", value)
	}
}
