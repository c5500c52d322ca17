package faults

import (
	"context"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

func TestRollbackBesideUncommittedWriteFailsStaleCompare(t *testing.T) {
	t.Parallel()
	for _, clusterVersion := range []string{"3", "4", "5"} {
		t.Run("version "+clusterVersion, func(t *testing.T) {
			t.Parallel()
			knownbug.AllowFailure(t, 104, "succeeded on another write")
			cluster := harness.StartCluster(t, harness.NewFaultOptions(3, "--max-cluster-version="+clusterVersion))
			putKey(t, cluster, "first", cluster.Members...)
			waitForGenerations(cluster)
			leader, lostRevision := loseWriteBesideUncommittedOne(t, cluster)
			for _, member := range cluster.ListOthers(leader) {
				cluster.RollBackData(member)
			}
			startAfterReboot(t, cluster, cluster.Members...)
			requireFailedCompare(t, cluster, lostRevision, cluster.Members...)
		})
	}
}

func TestForcedRecoveryWithUncommittedWriteFailsStaleCompare(t *testing.T) {
	cluster := startClusterWithGenerations(t, 3)
	knownbug.AllowFailure(t, 104, "succeeded on another write")
	leader, lostRevision := loseWriteBesideUncommittedOne(t, cluster)
	leader.Arguments = append(leader.Arguments, "--force-new-cluster")
	startAfterReboot(t, cluster, leader)
	requireFailedCompare(t, cluster, lostRevision, leader)
}

// loseWriteBesideUncommittedOne stops all members. The disk of leader ends with a write that never committed, and the copies lack the write that got its revision.
func loseWriteBesideUncommittedOne(t *testing.T, cluster *harness.Cluster) (leader *harness.Member, lostRevision int64) {
	takeColdCopy(cluster)
	leader = cluster.WaitForLeader()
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
	lostRevision = putWatchedKey(t, cluster, 1, others...)[0]
	cluster.Kill()
	return leader, lostRevision
}

func requireFailedCompare(t *testing.T, cluster *harness.Cluster, lostRevision int64, members ...*harness.Member) {
	t.Helper()
	cluster.WaitForMembers(members...)
	staleCompare := clientv3.Compare(clientv3.ModRevision(watchedKey), "=", lostRevision)
	response, err := cluster.NewClient(members...).Txn(harness.NewContext(t)).If(staleCompare).Commit()
	harness.RequireNoError(t, err)
	if response.Succeeded {
		t.Errorf("a compare with the lost revision %d succeeded on another write", lostRevision)
	}
}
