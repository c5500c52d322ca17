package faults

import (
	"testing"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

// The injected loss stalls TCP for 200 ms at each write, so the 64 MiB would outlast harness.Timeout.
func TestCatchUpFinishesUnderHeavyLoss(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(3))
	putRandomValues(t, cluster.NewClient(), 256, 256, 256<<10)
	member := cluster.ListOthers(cluster.WaitForLeader())[0]
	memberIDs := []uint64{cluster.GetMemberID(member)}
	harness.RequireNoError(t, member.Erase())
	for _, peer := range cluster.ListOthers(member) {
		cluster.SetFault(peer, harness.Fault{Link: transport.LinkFault{LossIn: 0.3, LossOut: 0.3, Peers: memberIDs}})
	}
	startWithoutWaiting(t, member)
	harness.WaitUntil(t, "the member has imported the state", func() bool { return cluster.CountInLog(member, "imported the current state") > 0 })
}
