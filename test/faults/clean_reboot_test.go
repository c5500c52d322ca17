package faults

import (
	"testing"
	"time"

	"steadykv.example/steadykv/test/harness"
	"steadykv.example/steadykv/test/workload"
)

// The election timeout is as long as a member's whole stop may take.
func TestCleanRebootInBareMajorityWithLongElectionTimeout(t *testing.T) {
	cluster := startClusterWithGenerations(t, 3)
	rebooted := cluster.Members[0]
	stopCleanly(t, rebooted)
	rebooted.Arguments = append(rebooted.Arguments, "--election-timeout=5000")
	cluster.StartMembers(rebooted)
	waitForVerifiedDisks(cluster, rebooted)
	leader := cluster.WaitForLeader()
	killMembers(cluster.ListOthers(leader, rebooted)[0])
	putKey(t, cluster, "second", leader)
	stopCleanly(t, rebooted)
	rebooted.Arguments = rebooted.Arguments[:len(rebooted.Arguments)-1]
	startAfterReboot(t, cluster, rebooted)
	waitForVerifiedDisks(cluster, rebooted)
	requireKey(t, cluster, "second", rebooted)
}

func TestCleanRebootBesideHungDisk(t *testing.T) {
	cluster := startClusterWithGenerations(t, 3)
	hung := cluster.ListOthers(cluster.WaitForLeader())[0]
	running := cluster.ListOthers(hung)
	var fault harness.Fault
	fault.Disk.Hang = true
	cluster.SetFault(hung, fault)
	putKey(t, cluster, "second", running...)
	cluster.WaitForStatus(hung, "has unsynced entries", func(status harness.Status) bool { return status.UnsyncedBytes > 0 })
	time.Sleep(time.Second) // A sync counts as stalled after half an election timeout.
	stopCleanly(t, running[0])
	startAfterReboot(t, cluster, running[0])
	requireRecovery(t, cluster, running...)
}

func TestCleanRebootsInBareMajorityUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(5))
	waitForGenerations(cluster)
	load, majority := workload.Start(t, cluster, workload.Options{}), cluster.Members[:3]
	killMembers(cluster.ListOthers(majority...)...)
	for _, rebooted := range [][]*harness.Member{majority[:1], majority[1:], majority[:2]} {
		load.WaitForWrites(50)
		stopCleanly(t, rebooted...)
		startAfterReboot(t, cluster, rebooted...)
		waitForVerifiedDisks(cluster, majority...)
	}
	load.Finish(majority...)
}
