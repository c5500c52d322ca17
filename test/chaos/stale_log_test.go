package chaos

import (
	"slices"
	"testing"

	"steadykv/internal/raft"
	"steadykv/internal/vfs"
	"steadykv/test/harness"
)

// Few seeds reach this state, in which status asks for the operator's command with the code accept_old.
func TestOperatorRecoversPowerLossBesideStaleLongestLog(t *testing.T) {
	r := newRun(t, 5, 0)
	leaderMember := r.cluster.WaitForLeader()
	leader := r.targets[slices.Index(r.listMembers(), leaderMember)]
	followers := slices.DeleteFunc(slices.Clone(r.targets), func(current *target) bool { return current == leader })
	for _, current := range followers[1:] {
		r.setFault(current, harness.Fault{Disk: vfs.DiskFault{Hang: true}})
	}
	wipe := func(current *target) {
		r.stop(current)
		harness.RequireNoError(t, current.Wipe())
		current.wasDamaged = true
		r.heal(current)
	}
	wipe(followers[0])
	r.cluster.WaitForStatus(followers[0].Member, "has uncommitted entries", func(status harness.Status) bool {
		return status.LogEnd == r.cluster.ReadStatus(leaderMember).LogEnd
	})
	wipe(leader)
	r.losePower()
	if r.recoverCluster(); r.totals["accept-unverified-disks"] == 0 {
		t.Error("the cluster recovered without the operator")
	}
	r.load.Finish(r.listMembers()...)
}

// isLongestLogStale reports whether only disks that were damaged in this window, and know it, have the longest log.
func (r *run) isLongestLogStale() bool {
	var staleEnd, otherEnd raft.LogEnd
	for _, current := range r.targets {
		status, end := r.cluster.ReadStatus(current.Member), &otherEnd
		if current.wasDamaged && status.DiskStatus == "stale" {
			end = &staleEnd
		}
		if status.LogEnd.Compare(*end) > 0 {
			*end = status.LogEnd
		}
	}
	return staleEnd.Compare(otherEnd) > 0
}
