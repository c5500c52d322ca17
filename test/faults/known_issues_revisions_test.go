package faults

import (
	"context"
	"os"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// Bug 104.
func TestRollbackBesideUncommittedWriteFailsStaleCompare(t *testing.T) {
	cluster := startClusterWithGenerations(t, 3)
	checkStaleCompareAfterRollback(t, cluster, func(*harness.Member) {})
}

func TestRollbackOfWholeMachinesBesideUncommittedWriteFailsStaleCompare(t *testing.T) {
	cluster := startClusterWithGenerations(t, 3)
	knownbug.AllowFailure(t, 104, "succeeded on another write")
	checkStaleCompareAfterRollback(t, cluster, cluster.ReinstallMachine)
}

// waitForTermRecord waits until the machine of member has recorded the leader's term. No commit waits for that write.
func waitForTermRecord(t *testing.T, cluster *harness.Cluster, member *harness.Member) {
	t.Helper()
	harness.WaitUntil(t, member.Name+" has recorded the term", func() bool {
		return slices.ContainsFunc(harness.ListHostRecords(member, "terms"), func(path string) bool {
			content, _ := os.ReadFile(path)
			record, err := formation.DecodeTermRecord(content)
			return err == nil && record.TermStarts[len(record.TermStarts)-1].Term == cluster.ReadStatus(member).Term
		})
	})
}

// The former leader's disk ends with a write that never committed, and the copies lack the write that got its revision.
func checkStaleCompareAfterRollback(t *testing.T, cluster *harness.Cluster, prepareMachine func(*harness.Member)) {
	takeColdCopy(cluster)
	leader := cluster.WaitForLeader()
	others, client := cluster.ListOthers(leader), cluster.NewClient(leader)
	putKey(t, cluster, "second", leader)
	killMembers(others...)
	ctx, cancel := context.WithCancel(t.Context())
	go func() { _, _ = client.Put(ctx, watchedKey, "uncommitted") }()
	cluster.WaitForStatus(leader, "has synced the write or stepped down", func(status harness.Status) bool {
		return status.DurableIndex > status.CommitIndex || status.Leader == 0
	})
	cancel()
	leader.Kill()
	cluster.StartMembers(others...)
	lostRevision := putWatchedKey(t, cluster, 1, others...)[0]
	for _, member := range others {
		waitForTermRecord(t, cluster, member)
	}

	cluster.Kill()
	for _, member := range others {
		cluster.RollBackData(member)
		prepareMachine(member)
	}
	startAfterReboot(t, cluster, cluster.Members...)
	cluster.WaitForMembers(cluster.Members...)
	staleCompare := clientv3.Compare(clientv3.ModRevision(watchedKey), "=", lostRevision)
	response, err := cluster.NewClient().Txn(harness.NewContext(t)).If(staleCompare).Commit()
	harness.RequireNoError(t, err)
	if response.Succeeded {
		t.Errorf("a compare with the lost revision %d succeeded on another write", lostRevision)
	}
}
