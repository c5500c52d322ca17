package faults

import (
	"testing"
	"time"

	"steadykv/internal/vfs"
	"steadykv/test/harness"
	"steadykv/test/workload"
)

func TestFailedSyncIsRepairedFromPeers(t *testing.T) {
	cluster, load := startLoadedCluster(t, 3, workload.Options{})
	leader := cluster.WaitForLeader()
	for _, member := range []*harness.Member{leader, cluster.ListOthers(leader)[0]} {
		cluster.SetFault(member, harness.Fault{Disk: vfs.DiskFault{SyncError: true}})
		// The member restarts itself, and exits because it cannot open the disk.
		harness.WaitUntil(t, member.Name+" exits", func() bool { return !member.IsRunning() })
		load.WaitForWrites(progressWrites)
		cluster.StartMembers(member)
	}
	load.Finish()
}

func TestFullDiskLosesNothing(t *testing.T) {
	cluster, load := startLoadedCluster(t, 3, workload.Options{})
	full := harness.Fault{Disk: vfs.DiskFault{NoSpace: true}}
	leader := cluster.WaitForLeader()
	cluster.SetFault(leader, full)
	cluster.WaitForStatus(leader, "has passed on leadership", func(status harness.Status) bool { return status.Leader != 0 && status.Leader != status.ID })
	load.WaitForWrites(4 * progressWrites)
	for _, member := range cluster.Members {
		cluster.SetFault(member, full)
	}
	time.Sleep(time.Second)
	for _, member := range cluster.Members {
		cluster.SetFault(member, harness.Fault{})
	}
	load.WaitForWrites(progressWrites)
	cluster.Kill()
	cluster.StartMembers(cluster.Members...)
	load.Finish()
}

func TestHungDiskFailsNoWriteOfOneEndpointClient(t *testing.T) {
	var hung *harness.Member
	cluster, load := startLoadedCluster(t, 3, workload.Options{
		RequiresEveryWrite: true,
		SelectMembers: func(cluster *harness.Cluster) []*harness.Member {
			hung = cluster.WaitForLeader()
			return []*harness.Member{hung}
		},
	}, "--max-unsynced-bytes=16777216", "--segment-bytes=8388608", largeLogFlag)
	cluster.SetFault(hung, harness.Fault{Disk: vfs.DiskFault{Hang: true}})
	// The writes exceed the buffer of unsynced entries, after which the member forwards.
	load.Fill(320, 64<<10)
	cluster.WaitForStatus(hung, "forwards its calls", func(status harness.Status) bool { return status.Mode == "forward" })
	load.WaitForWrites(progressWrites)
	cluster.SetFault(hung, harness.Fault{})
	cluster.WaitForStatus(hung, "serves again", func(status harness.Status) bool { return status.Mode == "serve" })
	load.Finish()
}

// https://github.com/etcd-io/etcd/issues/15247
func TestBlockedLeaderSyncRevokesNoRenewedLease(t *testing.T) {
	const ttl = 5 * time.Second
	cluster, load := startLoadedCluster(t, 3, workload.Options{HeldTTL: ttl})
	leader := cluster.WaitForLeader()
	cluster.SetFault(leader, harness.Fault{Disk: vfs.DiskFault{Hang: true}})
	time.Sleep(ttl + time.Second)
	load.WaitForWrites(progressWrites)
	cluster.SetFault(leader, harness.Fault{})
	load.WaitForWrites(4 * progressWrites)
	load.Finish()
}
