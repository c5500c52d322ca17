package faults

import (
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/test/harness"
)

// As in TestRollbackBesideUncommittedWriteFailsStaleCompare, only one disk has the last writes. But here they were
// acknowledged, so a recovery that dropped them or gave them other revisions would lose the update.
func TestOneCopyKeepsRevisionsOfWritesThatOnlyOneDiskHas(t *testing.T) {
	cluster := startClusterWithGenerations(t, 3)
	takeColdCopy(cluster)
	leader := cluster.WaitForLeader()
	others, client := cluster.ListOthers(leader), cluster.NewClient(leader)
	others[0].Kill()
	isUnchanged := clientv3.Compare(clientv3.ModRevision(watchedKey), "=", putWatchedKey(t, cluster, 1, leader)[0])
	update, err := client.Txn(harness.NewContext(t)).If(isUnchanged).Then(clientv3.OpPut(watchedKey, "updated")).Commit()
	harness.RequireNoError(t, err)

	cluster.Kill()
	cluster.RollBackData(others[1])
	startAfterReboot(t, cluster, cluster.Members...)
	cluster.WaitForMembers(cluster.Members...)
	response, err := cluster.NewClient().Get(harness.NewContext(t), watchedKey)
	harness.RequireNoError(t, err)
	if len(response.Kvs) != 1 || string(response.Kvs[0].Value) != "updated" || response.Kvs[0].ModRevision != update.Header.Revision {
		t.Errorf("read %v, expected the update of revision %d", response.Kvs, update.Header.Revision)
	}
}

// The slow disk has the write, but nothing that followed its commit. No further round of syncs can tell it from an uncommitted one.
func TestTwoCopiesKeepRevisionOfWriteThatOnlyASlowDiskHas(t *testing.T) {
	cluster := startClusterWithGenerations(t, 3)
	takeColdCopy(cluster)
	leader := cluster.WaitForLeader()
	slowMember := cluster.ListOthers(leader)[0]
	cluster.SetFault(slowMember, harness.Fault{Disk: vfs.DiskFault{SyncDelay: time.Second}})
	revision := putWatchedKey(t, cluster, 1, leader)[0]
	commitIndex := cluster.WaitForStatus(leader, "reports its commit index", func(status harness.Status) bool { return status.CommitIndex > 0 }).CommitIndex
	cluster.WaitForStatus(slowMember, "has synced the write", func(status harness.Status) bool { return status.DurableIndex >= commitIndex })

	cluster.Kill()
	for _, member := range cluster.ListOthers(slowMember) {
		cluster.RollBackData(member)
	}
	startAfterReboot(t, cluster, cluster.Members...)
	cluster.WaitForMembers(cluster.Members...)
	response, err := cluster.NewClient().Get(harness.NewContext(t), watchedKey)
	harness.RequireNoError(t, err)
	if len(response.Kvs) != 1 || response.Kvs[0].ModRevision != revision {
		t.Errorf("read %v, expected the write of revision %d", response.Kvs, revision)
	}
}
