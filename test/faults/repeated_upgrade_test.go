package faults

import (
	"testing"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/test/harness"
)

// Bug 2310: the machines have served an abandoned history, in which a later term began at the index of the last write.
func TestCrashAfterAnAbandonedUpgradeLosesNoWrite(t *testing.T) {
	t.Parallel()
	options, oldBinary, newBinary := harness.NewFaultOptions(3), harness.LatestRelease.Build(t), harness.BuildSteadykv(t)
	options.ConfigureMember = func(member *harness.Member) { member.Binary = oldBinary }
	cluster := harness.StartCluster(t, options)
	restartWithBinary := func(binary string) {
		cluster.Kill()
		for _, member := range cluster.Members {
			member.Binary = binary
		}
		cluster.StartMembers(cluster.Members...)
		waitForVerifiedDisks(cluster, cluster.Members...)
	}
	upgradeCluster := func() {
		restartWithBinary(newBinary)
		for _, member := range cluster.Members {
			cluster.WaitForStatus(member, "has the latest cluster version", func(status harness.Status) bool {
				return status.ClusterVersion == version.MaxCluster
			})
		}
	}
	writeUntilIndex := func(index uint64) {
		leader := cluster.WaitForLeader()
		for client := cluster.NewClient(leader); cluster.ReadStatus(leader).CommitIndex < index; {
			_, err := client.Put(harness.NewContext(t), "filler", "")
			harness.RequireNoError(t, err)
		}
	}
	putKey(t, cluster, "first", cluster.Members...)
	takeColdCopy(cluster)
	upgradeCluster()
	// nextTermIndexes maps each term to the first index of the next one.
	nextTermIndexes := map[uint64]uint64{}
	for index := uint64(40); index < 120; index += 10 {
		writeUntilIndex(index)
		leader := cluster.WaitForLeader()
		status := cluster.ReadStatus(leader)
		nextTermIndexes[status.Term] = status.CommitIndex + 1
		cluster.MoveLeader(cluster.ListOthers(leader)[0])
	}

	cluster.Kill()
	for _, member := range cluster.Members {
		cluster.RollBackData(member)
		cluster.DeleteMarkers(member)
	}
	restartWithBinary(oldBinary)
	upgradeCluster()
	writeUntilIndex(max(1, nextTermIndexes[cluster.ReadStatus(cluster.WaitForLeader()).Term]) - 1)
	putKey(t, cluster, "last", cluster.Members...)
	restartWithBinary(newBinary)
	requireKey(t, cluster, "last", cluster.Members...)
}
