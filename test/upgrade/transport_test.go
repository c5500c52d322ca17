package upgrade_test

import (
	"testing"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
	"steadykv.example/steadykv/test/workload"
)

// Loss moves each member's channels to UDP, and an erased disk makes it query its peers and catch up.
func TestLossyLinksBetweenReleasesUseUDP(t *testing.T) {
	u := startPreviousRelease(t, harness.NewFaultOptions(3))
	for _, member := range u.Members[1:] {
		u.restartWithBinary(member, u.current)
	}
	load := workload.Start(t, u.Cluster, workload.Options{})
	load.Fill(16, 64<<10)
	for _, member := range u.Members[:2] {
		u.SetFault(member, harness.Fault{Link: transport.LinkFault{LossIn: 0.3, LossOut: 0.3}})
		load.WaitForWrites(4 * progressWrites)
		harness.RequireNoError(t, member.Erase())
		u.StartMembers(member)
	}
	u.WaitForStatus(u.Members[2], "uses UDP to both peers", func(status harness.Status) bool {
		linkCount := 0
		for _, peer := range status.Members {
			if peer.Link != nil && peer.Link.Mode == transport.ModeUDP {
				linkCount++
			}
		}
		return linkCount == 2
	})
	load.Finish()
	u.requireNoRepair()
}
