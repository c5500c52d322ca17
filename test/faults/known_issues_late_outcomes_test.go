package faults

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// The follower keeps its leader, so its link keeps the canceled put until the cut ends.
func TestCanceledWriteOfADirectClientDoesNotOvertakeALaterOne(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 747, `value:"canceled"`)
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	others := cluster.ListOthers(cluster.WaitForLeader())
	follower, ctx := others[0], harness.NewContext(t)
	followerClient, otherClient := cluster.NewClient(follower), cluster.NewClient(others[1])
	harness.RequireNoError(t, newPutCall(followerClient, "other", "")(ctx))
	cluster.SetFault(follower, outboundCut)
	if callWithCancellation(ctx, 300*time.Millisecond, newPutCall(followerClient, "key", "canceled")) == nil {
		t.Fatal("a put succeeded although it could reach no peer")
	}
	harness.RequireNoError(t, newPutCall(otherClient, "key", "acknowledged")(ctx))
	healAndFlush(t, cluster, follower)
	requireKeyValue(t, otherClient, "key", "acknowledged")
}
