package faults

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/test/harness"
	"steadykv.example/steadykv/test/workload"
)

// shutDownFault stands for a file system that has shut down.
var shutDownFault = vfs.DiskFault{SyncError: true, OpenErrno: syscall.EIO, ReadErrno: syscall.EIO, WriteErrno: syscall.EIO}

// waitForRestartDuringFault requires that member has closed its storage, and names the error that keeps it from loading.
func waitForRestartDuringFault(t *testing.T, cluster *harness.Cluster, member *harness.Member) {
	harness.WaitUntil(t, member.Name+" has restarted and names the error", func() bool {
		status := cluster.ReadStatus(member)
		return status.Phase == "loading" && strings.Contains(strings.Join(status.Errors, ""), "input/output error")
	})
}

// recoverFromFailedSync requires that members, whose syncs fail, restart by themselves
// and keep their data once the fault is cleared.
func recoverFromFailedSync(t *testing.T, cluster *harness.Cluster, members ...*harness.Member) {
	const openMessage = "opened the data directory"
	openCounts := map[*harness.Member]int{}
	for _, member := range members {
		// A member postpones its restart only while another one leads.
		if len(members) == len(cluster.Members) {
			waitForRestartDuringFault(t, cluster, member)
		}
		harness.WaitUntil(t, member.Name+" names the error", func() bool {
			return strings.Contains(strings.Join(cluster.ReadStatus(member).Errors, ""), "input/output error")
		})
		openCounts[member] = cluster.CountInLog(member, openMessage)
	}
	for _, member := range members {
		cluster.SetFault(member, harness.Fault{})
	}
	for _, member := range members {
		harness.WaitUntil(t, member.Name+" has restarted", func() bool { return cluster.CountInLog(member, openMessage) > openCounts[member] })
		cluster.WaitForMembers(member)
		if cluster.CountInLog(member, "quarantine") > 0 || cluster.CountInLog(member, "imported the current state") > 0 {
			t.Errorf("%s replaced its data after a failed sync", member.Name)
		}
		if strings.Contains(string(cluster.GetHTTP(member, "/metrics")), "\nsteadykv_last_repair_timestamp_seconds 0\n") {
			t.Errorf("the metrics of %s do not report the failed sync", member.Name)
		}
	}
}

func TestMemberRestartsOnItsDataAfterFailedSync(t *testing.T) {
	failSyncsOfLeaderAndFollower(t, func(*harness.Cluster, *harness.Member) {})
}

// Bug 2320: a file system can be mounted again only after the member has closed its files.
func TestMemberRestartsWhileItsFileSystemIsShutDown(t *testing.T) {
	failSyncsOfLeaderAndFollower(t, func(cluster *harness.Cluster, member *harness.Member) {
		cluster.SetFault(member, harness.Fault{Disk: shutDownFault})
		harness.WaitUntil(t, member.Name+" restarts", func() bool { return cluster.CountInLog(member, "restarting the member") > 0 })
		waitForRestartDuringFault(t, cluster, member)
		// The member must not load while only its syncs fail, either.
		cluster.SetFault(member, harness.Fault{Disk: vfs.DiskFault{SyncError: true}})
		time.Sleep(2 * time.Second)
		waitForRestartDuringFault(t, cluster, member)
	})
}

// failSyncsOfLeaderAndFollower fails the syncs of each in turn under load, and calls duringFault before the recovery.
func failSyncsOfLeaderAndFollower(t *testing.T, duringFault func(*harness.Cluster, *harness.Member)) {
	cluster, load := startLoadedCluster(t, 3, workload.Options{}, largeLogFlag)
	leader := cluster.WaitForLeader()
	for _, member := range []*harness.Member{leader, cluster.ListOthers(leader)[0]} {
		cluster.SetFault(member, harness.Fault{Disk: vfs.DiskFault{SyncError: true}})
		load.WaitForWrites(progressWrites)
		duringFault(cluster, member)
		recoverFromFailedSync(t, cluster, member)
	}
	load.Finish()
}

// A fault of shared storage must not make a majority discard its data.
func TestFailedSyncOnEveryMemberLosesNothing(t *testing.T) {
	for _, memberCount := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			cluster, load := startLoadedCluster(t, memberCount, workload.Options{}, largeLogFlag)
			// Hung disks make the next sync of every member the one that fails.
			for _, fault := range []vfs.DiskFault{{Hang: true}, {SyncError: true}} {
				for _, member := range cluster.Members {
					cluster.SetFault(member, harness.Fault{Disk: fault})
				}
				time.Sleep(100 * time.Millisecond)
			}
			recoverFromFailedSync(t, cluster, cluster.Members...)
			load.WaitForWrites(progressWrites)
			cluster.Kill()
			cluster.StartMembers(cluster.Members...)
			load.Finish()
		})
	}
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

func TestMemberJoinsOnceItsDiskHasSpace(t *testing.T) {
	cluster, load := startLoadedCluster(t, 3, workload.Options{})
	joining, peers := cluster.Members[0], cluster.Members[1:]
	cluster.Kill()
	harness.RequireNoError(t, joining.Erase())
	// Without a peer to ask, the member cannot finish joining before its disk is full.
	startWithoutWaiting(t, joining)
	harness.WaitUntil(t, "the member looks for its cluster", func() bool { return cluster.ReadStatus(joining).Phase == "forming" })
	cluster.SetFault(joining, harness.Fault{Disk: vfs.DiskFault{NoSpace: true}})
	cluster.StartMembers(peers...)
	harness.WaitUntil(t, "the member reports the full disk twice", func() bool { return cluster.CountInLog(joining, "no space left on device") >= 2 })
	harness.WaitUntil(t, "the fault is removed", func() bool { return clearFault(t, joining) })
	load.Finish()
}

// clearFault returns false if the member has exited or is restarting.
func clearFault(t *testing.T, member *harness.Member) bool {
	_, err := member.Request(harness.NewContext(t), http.MethodPut, api.FaultsPath, strings.NewReader("{}"))
	return err == nil
}
