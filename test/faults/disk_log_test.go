package faults

import (
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"steadykv.example/steadykv/test/harness"
)

// putKeys writes transactionCount transactions of 100 keys under prefix, and returns the revision after them.
func putKeys(t *testing.T, client *clientv3.Client, prefix string, transactionCount, valueBytes int) (revision int64) {
	group, ctx := errgroup.WithContext(harness.NewContext(t))
	group.SetLimit(8)
	for transaction := range transactionCount {
		group.Go(func() error {
			puts := make([]clientv3.Op, 100)
			for index := range puts {
				puts[index] = clientv3.OpPut(fmt.Sprint(prefix, transaction, "/", index), harness.NewRandomValue(valueBytes))
			}
			_, err := client.Txn(ctx).Then(puts...).Commit()
			return err
		})
	}
	harness.RequireNoError(t, group.Wait())
	response, err := client.Put(harness.NewContext(t), prefix, "")
	harness.RequireNoError(t, err)
	return response.Header.Revision
}

func waitForRevision(t *testing.T, cluster *harness.Cluster, member *harness.Member, revision int64) {
	harness.WaitUntil(t, fmt.Sprintf("%s has revision %d", member.Name, revision), func() bool {
		status, err := cluster.GetStatus(member)
		return err == nil && status.Header.Revision >= revision
	})
}

// Each returning member has missed 20 times as much log as its peers keep in memory.
func TestRestartedMembersOfLargeStoreNeedNoImport(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--max-log-bytes=524288"}})
	harness.RequireNoError(t, cluster.StartReplicas(harness.NewContext(t), 1, nil))
	leader := cluster.WaitForLeader(cluster.Members...)
	revision := putKeys(t, cluster.NewClient(leader), "base/", 1100, 8)
	for _, member := range cluster.Members {
		waitForRevision(t, cluster, member, revision)
	}
	for _, returning := range []*harness.Member{cluster.Replicas[0], leader} {
		// The disk log of a store that has just become large has no earlier entries.
		others := cluster.ListOthers(returning)
		waitForRevision(t, cluster, returning, putKeys(t, cluster.NewClient(others...), "recent/", 100, 256))
		returning.Kill()
		previousImportCount := cluster.CountInLog(returning, importMessage)
		cluster.WaitForLeader(others...)
		revision = putKeys(t, cluster.NewClient(others...), "missed/", 100, 1024)
		cluster.StartMembers(returning)
		waitForRevision(t, cluster, returning, revision)
		if importCount := cluster.CountInLog(returning, importMessage) - previousImportCount; importCount != 0 {
			t.Errorf("%s began %d imports, expected 0", returning.Name, importCount)
		}
		expected, err := cluster.NewClient(others[0]).HashKV(harness.NewContext(t), others[0].ClientURL, revision)
		harness.RequireNoError(t, err)
		actual, err := cluster.NewClient(returning).HashKV(harness.NewContext(t), returning.ClientURL, revision)
		harness.RequireNoError(t, err)
		if actual.Hash != expected.Hash {
			t.Errorf("%s has hash %x at revision %d, expected %x", returning.Name, actual.Hash, revision, expected.Hash)
		}
	}
}
