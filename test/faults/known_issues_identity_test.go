package faults

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// requireKeyOrRefusalAfterRollback writes a key and stops the cluster. It then reboots founder
// alone on its copy, and requires that it has the key if it serves.
func requireKeyOrRefusalAfterRollback(t *testing.T, cluster *harness.Cluster, founder *harness.Member) {
	t.Helper()
	putKey(t, cluster, "new", cluster.Members...)
	cluster.Kill()
	cluster.RollBackData(founder)
	cluster.DeleteMarkers(founder)
	startWithoutWaiting(t, founder)
	if founder.WaitReady(harness.NewContext(t)) == nil {
		requireKey(t, cluster, "new", founder)
	}
}

// The founder's --initial-cluster lists only itself.
func TestCopyOfSoleVoterDoesNotServeWhileItsPeersAreDown(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 113, "has lost the acknowledged key")
	cluster := harness.StartCluster(t, harness.Options{})
	founder := cluster.Members[0]
	founder.Kill()
	cluster.CopyData(founder)
	cluster.StartMembers(founder)
	for range 2 {
		joinAsKubeadm(t, cluster, cluster.Members)
	}
	requireKeyOrRefusalAfterRollback(t, cluster, founder)
}

// The copy has both learners, but the founder's --initial-cluster lists neither.
func TestCopyOfSoleVoterDoesNotServeWhileItsPromotedLearnersAreDown(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 645, "has lost the acknowledged key")
	cluster := harness.StartCluster(t, harness.Options{})
	founder := cluster.Members[0]
	for range 2 {
		addUnstartedMember(t, cluster)
	}
	founder.Kill()
	cluster.CopyData(founder)
	cluster.StartMembers(cluster.Members...)
	client := cluster.NewClient(founder)
	harness.WaitUntil(t, "all members are voters", func() bool {
		response, err := client.MemberList(harness.NewContext(t))
		return err == nil && !slices.ContainsFunc(response.Members, (*pb.Member).GetIsLearner)
	})
	requireKeyOrRefusalAfterRollback(t, cluster, founder)
}

func TestMemberThatMissedRemovalDoesNotStopNewClusterOfRemovedFounder(t *testing.T) {
	returnToRemovedFounder(t, false)
}

func TestMemberThatMissedRemovalDoesNotStopNewClusterOfRebootedFounder(t *testing.T) {
	knownbug.AllowFailure(t, 646, "stopped the founder's new cluster")
	returnToRemovedFounder(t, true)
}

// returnToRemovedFounder starts a member that lacks the removal of a founder, which now runs a new cluster.
func returnToRemovedFounder(t *testing.T, isRebooted bool) {
	cluster, founder, joiners := startGrownCluster(t)
	cluster.StartMembers(cluster.Members...)
	lagging := joinAsKubeadm(t, cluster, cluster.Members)
	lagging.Kill()
	removeMember(t, cluster, cluster.NewClient(joiners...), founder)
	cluster.Kill()
	harness.RequireNoError(t, founder.Wipe())
	if isRebooted {
		cluster.DeleteMarkers(founder)
	}
	cluster.StartMembers(founder)
	putKey(t, cluster, "new", founder)
	startWithoutWaiting(t, lagging)
	select {
	case <-founder.Exited():
		if cluster.CountInLog(founder, "previous-cluster") > 0 {
			t.Fatal("a member that lacks the removal stopped the founder's new cluster")
		}
	case <-time.After(5 * time.Second):
	}
	requireKey(t, cluster, "new", founder)
}
