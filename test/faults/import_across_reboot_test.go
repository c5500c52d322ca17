package faults

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

const (
	importedKeyCount   = 128
	importedValueBytes = 128 << 10
	storeBytes         = importedKeyCount * importedValueBytes
)

var receivedBytesPattern = regexp.MustCompile(`(?m)^etcd_network_peer_received_bytes_total\{.*\} (\S+)$`)

// interruptImport erases replica, and pauses it once it has imported a quarter of the keys.
func interruptImport(t *testing.T, cluster *harness.Cluster, replica *harness.Member) {
	t.Helper()
	fault := harness.Fault{Link: transport.LinkFault{BytesPerSecond: 4 << 20, Peers: []uint64{cluster.GetMemberID(replica)}}}
	harness.RequireNoError(t, replica.Erase())
	putRandomValues(t, cluster.NewClient(cluster.Members...), importedKeyCount, importedKeyCount, importedValueBytes)
	for _, voter := range cluster.Members {
		cluster.SetFault(voter, fault)
	}
	startWithoutWaiting(t, replica)
	cluster.WaitForStatus(replica, "has imported some keys", func(status harness.Status) bool {
		return status.CatchUp != "" && cluster.ReadMetric(replica, "steadykv_catch_up_transferred_bytes") >= storeBytes/4
	})
	harness.RequireNoError(t, replica.Pause())
}

// finishImport resumes replica, and requires the history of the voters.
func finishImport(t *testing.T, cluster *harness.Cluster, replica *harness.Member) {
	t.Helper()
	harness.RequireNoError(t, replica.Resume())
	cluster.WaitForMembers(replica)
	var hashes [2]uint32
	revision := putWatchedKey(t, cluster, 1, replica)[0]
	for i, member := range []*harness.Member{replica, cluster.Members[0]} {
		harness.WaitUntil(t, member.Name+" has hashed its history", func() bool {
			response, err := cluster.NewClient(member).HashKV(harness.NewContext(t), member.ClientURL, revision)
			if err == nil {
				hashes[i] = response.Hash
			}
			return err == nil
		})
	}
	if hashes[0] != hashes[1] {
		t.Errorf("the history of the replica has hash %d, expected %d", hashes[0], hashes[1])
	}
}

// putTermAheadOfClock restores a single voter into cluster version 3, in which the term follows a bumped revision. It then rises to finalVersion.
func putTermAheadOfClock(t *testing.T, cluster *harness.Cluster, finalVersion version.Cluster) {
	t.Helper()
	voter, path := cluster.Members[0], filepath.Join(t.TempDir(), "snapshot.db")
	killMembers(voter)
	startAfterReboot(t, cluster, voter)
	cluster.WaitForMembers(voter)
	harness.RunCommand(t, cluster.NewEtcdctl("snapshot", "save", path))
	harness.RequireNoError(t, voter.Erase())
	harness.RunCommand(t, exec.Command(voter.Binary, "snapshot", "restore", path, "--data-dir", voter.DataDirectory, "--bump-revision=1000000000"))
	arguments := voter.Arguments
	for _, maxVersion := range []version.Cluster{version.Cluster3, finalVersion} {
		killMembers(voter)
		voter.Arguments = append(slices.Clip(arguments), fmt.Sprintf("--max-cluster-version=%d", maxVersion))
		cluster.StartMembers(voter)
	}
	cluster.WaitForStatus(voter, "has the final cluster version", func(status harness.Status) bool { return int(status.ClusterVersion) == int(finalVersion) })
}

// Bug 1700: while the term is ahead of the clock, each reboot adds to it, so the rollback gets a lower one.
func TestImportAcrossRollbackToLowerTermHasVotersHistory(t *testing.T) {
	cluster := startClusterWithGenerations(t, 1)
	putTermAheadOfClock(t, cluster, version.MaxCluster)
	harness.RequireNoError(t, cluster.StartReplicas(harness.NewContext(t), 1, nil))
	importAcrossRollbackToLowerTerm(t, cluster, cluster.Members[0], cluster.Replicas[0])
}

func importAcrossRollbackToLowerTerm(t *testing.T, cluster *harness.Cluster, voter, replica *harness.Member) {
	t.Helper()
	killMembers(voter)
	cluster.CopyData(voter)
	for range 20 {
		killMembers(voter)
		startAfterReboot(t, cluster, voter)
		cluster.WaitForMembers(voter)
	}
	interruptImport(t, cluster, replica)
	killMembers(voter)
	cluster.RollBackData(voter)
	startAfterReboot(t, cluster, voter)
	putRandomValues(t, cluster.NewClient(voter), importedKeyCount, importedKeyCount, 16<<10)
	finishImport(t, cluster, replica)
}

// Bug 1720: the leader hands off before the reboot.
func TestImportAcrossPlannedRebootRepeatsNoKeys(t *testing.T) {
	cluster := startClusterWithGenerations(t, 3)
	harness.RequireNoError(t, cluster.StartReplicas(harness.NewContext(t), 1, nil))
	replica, leader := cluster.Replicas[0], cluster.WaitForLeader()
	interruptImport(t, cluster, replica)
	for _, voter := range append([]*harness.Member{leader}, cluster.ListOthers(leader)...) {
		harness.RequireNoError(t, voter.Terminate(harness.Timeout))
	}
	startAfterReboot(t, cluster, cluster.Members...)
	cluster.WaitForMembers(cluster.Members...)
	finishImport(t, cluster, replica)
	var receivedBytes float64
	for _, match := range receivedBytesPattern.FindAllSubmatch(cluster.GetHTTP(replica, "/metrics"), -1) {
		value, err := strconv.ParseFloat(string(match[1]), 64)
		harness.RequireNoError(t, err)
		receivedBytes += value
	}
	if receivedBytes < storeBytes || receivedBytes >= 2*storeBytes {
		t.Errorf("the replica has received %.0f bytes, expected about %d", receivedBytes, storeBytes)
	}
}

// Bug 1700 in cluster version 3, in which the voter's host record makes the rollback compact the history.
func TestImportAcrossRollbackToLowerTermInClusterVersion3HasVotersHistory(t *testing.T) {
	cluster := startClusterWithGenerations(t, 1)
	putTermAheadOfClock(t, cluster, version.Cluster3)
	voter := cluster.Members[0]
	learner, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	_, err = cluster.NewClient(voter).MemberAddAsLearner(harness.NewContext(t), []string{learner.PeerURL})
	harness.RequireNoError(t, err)
	learner.InitialClusterState = "existing"
	cluster.StartMembers(learner)
	cluster.Members, cluster.Replicas = cluster.Members[:1], append(cluster.Replicas, learner)
	importAcrossRollbackToLowerTerm(t, cluster, voter, learner)
}
