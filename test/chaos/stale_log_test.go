package chaos

import (
	"slices"
	"testing"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/test/harness"
)

// Few seeds reach this state, in which status asks for the operator's command with the code accept_old.
func TestOperatorRecoversPowerLossBesideStaleLongestLog(t *testing.T) {
	r := newRun(t, clusterShape{voterCount: 5})
	const maxAttemptCount = 5
	for attemptCount := 1; !r.createStaleLongestLog(); attemptCount++ {
		if attemptCount == maxAttemptCount {
			t.Fatalf("the leader changed in each of %d attempts", maxAttemptCount)
		}
		r.recoverCluster()
	}
	r.losePower()
	r.recoverCluster()
	if r.totals["accept-unverified-disks"] == 0 {
		t.Error("the cluster recovered without the operator")
	}
	r.load.Finish(r.listMembers()...)
}

// createStaleLongestLog erases a follower while nothing can commit, and the leader once that follower has its log.
// It returns false if the leader changes before then, because hung disks elect no other.
func (r *run) createStaleLongestLog() bool {
	leader := r.targets[slices.Index(r.listMembers(), r.cluster.WaitForLeader())]
	followers := slices.DeleteFunc(slices.Clone(r.targets), func(current *target) bool { return current == leader })
	for _, current := range followers[1:] {
		// Unlike r.setFault, this waits until the fault applies.
		current.fault = harness.Fault{Disk: vfs.DiskFault{Hang: true}}
		r.cluster.SetFault(current.Member, current.fault)
	}
	erase := func(current *target) {
		r.stop(current)
		harness.RequireNoError(r.t, current.Erase())
		current.wasCorrupted = true
		r.heal(current)
	}
	erase(followers[0])
	var leaderStatus harness.Status
	r.cluster.WaitForStatus(followers[0].Member, "has uncommitted entries", func(status harness.Status) bool {
		leaderStatus = r.cluster.ReadStatus(leader.Member)
		return leaderStatus.Phase == "running" && (leaderStatus.Leader != leader.id || status.LogEnd == leaderStatus.LogEnd)
	})
	if leaderStatus.Leader != leader.id {
		return false
	}
	erase(leader)
	return true
}

// isLongestLogStale reports whether only disks that were corrupted in this window, and know it, have the longest log.
// Another disk must be unverified, because a verified majority needs no operator.
func (r *run) isLongestLogStale() bool {
	var staleEnd, otherEnd raft.LogEnd
	hasUnverifiedDisk := false
	for _, current := range r.targets {
		status, end := r.cluster.ReadStatus(current.Member), &otherEnd
		if current.wasCorrupted && status.DiskStatus == "stale" {
			end = &staleEnd
		}
		hasUnverifiedDisk = hasUnverifiedDisk || status.DiskStatus == "unverified"
		if status.LogEnd.Compare(*end) > 0 {
			*end = status.LogEnd
		}
	}
	return hasUnverifiedDisk && staleEnd.Compare(otherEnd) > 0
}
