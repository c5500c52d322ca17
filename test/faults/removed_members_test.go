package faults

import (
	"testing"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/test/harness"
)

// requireCopyIsRefused copies the directory of founder, the sole voter, and lets grow add a voter.
// The copy must then wait for that voter after a reboot, and exit on its answer.
func requireCopyIsRefused(t *testing.T, cluster *harness.Cluster, founder *harness.Member, grow func() *harness.Member) {
	t.Helper()
	founder.Kill()
	cluster.CopyData(founder)
	cluster.StartMembers(founder)
	added := grow()
	putKey(t, cluster, "new", founder, added)
	cluster.Kill()
	cluster.RollBackData(founder)
	cluster.ReinstallMachine(founder)
	founder.InitialCluster = localcluster.FormatInitialCluster([]*harness.Member{founder, added})
	requireDelayedRefusal(t, cluster, founder, added, "was the only voter")
}

func TestCopyOfSoleVoterWithRemovedMemberWaitsForLaterMember(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	founder := cluster.Members[0]
	voters := []*harness.Member{founder}
	removeMember(t, cluster, cluster.NewClient(founder), joinAsKubeadm(t, cluster, voters))
	requireCopyIsRefused(t, cluster, founder, func() *harness.Member { return joinAsKubeadm(t, cluster, voters) })
}

func TestCopyOfSoleVoterWaitsForLaterMemberAtURLOfRemovedFounder(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 2})
	founder, removed := cluster.Members[0], cluster.Members[1]
	moveLeader(t, cluster, founder)
	removeMember(t, cluster, cluster.NewClient(founder), removed)
	founder.Kill()
	founder.InitialCluster = localcluster.FormatInitialCluster(cluster.Members[:1])
	cluster.StartMembers(founder)
	requireCopyIsRefused(t, cluster, founder, func() *harness.Member {
		_, err := cluster.NewClient(founder).MemberAdd(harness.NewContext(t), []string{removed.PeerURL})
		harness.RequireNoError(t, err)
		harness.RequireNoError(t, removed.Wipe())
		removed.InitialClusterState = "existing"
		cluster.StartMembers(removed)
		return removed
	})
}

func TestLastMemberRebootsWithUpdatedURLOfRemovedFounder(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	last, moved := cluster.Members[0], cluster.Members[1]
	moveLeader(t, cluster, last)
	client := cluster.NewClient(last)
	spare, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	_, err = client.MemberUpdate(harness.NewContext(t), cluster.GetMemberID(moved), []string{spare.PeerURL})
	harness.RequireNoError(t, err)
	moved.Kill()
	moved.PeerURL = spare.PeerURL
	moved.InitialCluster = localcluster.FormatInitialCluster(cluster.Members[:3])
	cluster.StartMembers(moved)
	putKey(t, cluster, "old", cluster.Members[:3]...)
	removeMember(t, cluster, client, moved)
	removeMember(t, cluster, client, cluster.Members[2])
	last.InitialCluster = moved.InitialCluster
	for range 2 {
		last.Kill()
		cluster.DeleteMarkers(last)
		cluster.StartMembers(last)
		requireKey(t, cluster, "old", last)
	}
}
