package faults

import (
	"testing"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/test/harness"
)

// requireCopyIsRejected copies the directory of initial member, the single voter, and lets grow add a voter.
// The copy must then wait for that voter after a reboot, and exit on its response.
func requireCopyIsRejected(t *testing.T, cluster *harness.Cluster, initialMember *harness.Member, grow func() *harness.Member) {
	t.Helper()
	initialMember.Kill()
	cluster.CopyData(initialMember)
	cluster.StartMembers(initialMember)
	added := grow()
	putKey(t, cluster, "new", initialMember, added)
	cluster.Kill()
	cluster.RollBackData(initialMember)
	cluster.ReinstallMachine(initialMember)
	initialMember.InitialCluster = localcluster.FormatInitialCluster([]*harness.Member{initialMember, added})
	requireDelayedRejection(t, cluster, initialMember, added, "was the only voter")
}

func TestCopyOfSingleVoterWithRemovedMemberWaitsForLaterMember(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	initialMember := cluster.Members[0]
	voters := []*harness.Member{initialMember}
	removeMember(t, cluster, cluster.NewClient(initialMember), joinAsKubeadm(t, cluster, voters))
	requireCopyIsRejected(t, cluster, initialMember, func() *harness.Member { return joinAsKubeadm(t, cluster, voters) })
}

func TestCopyOfSingleVoterWaitsForLaterMemberAtURLOfRemovedInitialMember(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 2})
	initialMember, removed := cluster.Members[0], cluster.Members[1]
	cluster.MoveLeader(initialMember)
	removeMember(t, cluster, cluster.NewClient(initialMember), removed)
	initialMember.Kill()
	initialMember.InitialCluster = localcluster.FormatInitialCluster(cluster.Members[:1])
	cluster.StartMembers(initialMember)
	requireCopyIsRejected(t, cluster, initialMember, func() *harness.Member {
		_, err := cluster.NewClient(initialMember).MemberAdd(harness.NewContext(t), []string{removed.PeerURL})
		harness.RequireNoError(t, err)
		harness.RequireNoError(t, removed.Erase())
		removed.InitialClusterState = "existing"
		cluster.StartMembers(removed)
		return removed
	})
}

func TestLastMemberRebootsWithUpdatedURLOfRemovedInitialMember(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	last, moved := cluster.Members[0], cluster.Members[1]
	cluster.MoveLeader(last)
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
