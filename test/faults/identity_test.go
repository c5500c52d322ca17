package faults

import (
	"errors"
	"regexp"
	"slices"
	"testing"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/test/harness"
)

// requireRejectedStart starts member, and requires that it exits with expectedText before it is ready or leads.
func requireRejectedStart(t *testing.T, cluster *harness.Cluster, member *harness.Member, expectedText string) {
	t.Helper()
	textCount, electionCount := cluster.CountInLog(member, expectedText), cluster.CountInLog(member, "became leader")
	startWithoutWaiting(t, member)
	err := member.WaitReady(harness.NewContext(t))
	if !errors.Is(err, localcluster.ErrNotRunning) || cluster.CountInLog(member, expectedText) == textCount || cluster.CountInLog(member, "became leader") != electionCount {
		t.Fatalf("the start of %s was not refused with %q: %v", member.Name, expectedText, err)
	}
}

func waitForExitMessage(t *testing.T, cluster *harness.Cluster, member *harness.Member, expectedText string) {
	t.Helper()
	harness.WaitUntil(t, member.Name+" exits with "+expectedText, func() bool { return !member.IsRunning() && cluster.CountInLog(member, expectedText) > 0 })
}

// requireDelayedRejection starts member while peer is down, and requires that it waits for peer and then exits with expectedText.
func requireDelayedRejection(t *testing.T, cluster *harness.Cluster, member, peer *harness.Member, expectedText string) {
	t.Helper()
	readyCount := cluster.CountInLog(member, "ready to serve")
	startWithoutWaiting(t, member)
	harness.WaitUntil(t, "the member waits or serves", func() bool {
		return cluster.CountInLog(member, "lacks members of --initial-cluster") > 0 || cluster.CountInLog(member, "ready to serve") > readyCount
	})
	if cluster.CountInLog(member, "ready to serve") > readyCount {
		t.Fatal("the member serves a directory that no peer has confirmed")
	}
	startWithoutWaiting(t, peer)
	waitForExitMessage(t, cluster, member, expectedText)
}

func TestAddedMachineDoesNotServeItsFormerStore(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	added, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	added.InitialCluster, added.InitialClusterState = localcluster.FormatInitialCluster(cluster.Members[1:]), "new"
	cluster.StartMembers(added)
	added.Kill()
	_, err = cluster.NewClient(cluster.Members[0]).MemberAdd(harness.NewContext(t), []string{added.PeerURL})
	harness.RequireNoError(t, err)
	added.InitialCluster, added.InitialClusterState = localcluster.FormatInitialCluster(cluster.Members), "existing"
	requireRejectedStart(t, cluster, added, "belongs to cluster")
	cluster.Kill()
	requireDelayedRejection(t, cluster, added, cluster.Members[0], "belongs to cluster")
}

func TestMemberDoesNotServeVolumeOfRunningCluster(t *testing.T) {
	t.Parallel()
	cluster, other := harness.StartCluster(t, harness.Options{MemberCount: 3}), harness.StartCluster(t, harness.Options{MemberCount: 3})
	member, peer := cluster.Members[0], cluster.Members[1]
	for _, stopped := range []*harness.Member{member, cluster.Members[2], other.Members[0]} {
		stopped.Kill()
	}
	member.DataDirectory = other.Members[0].DataDirectory
	requireRejectedStart(t, cluster, member, "belongs to cluster")
	peer.Kill()
	requireDelayedRejection(t, cluster, member, peer, "belongs to cluster")
}

func TestAddedMemberStartsWithVariablesOfEtcdctl(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"member0", "beside-unstarted"} {
		t.Run(name, func(t *testing.T) {
			cluster := harness.StartCluster(t, harness.Options{})
			added, err := cluster.NewMember()
			harness.RequireNoError(t, err)
			endpoint := "--endpoints=" + cluster.Members[0].ClientURL
			if name != cluster.Members[0].Name {
				unstarted, err := cluster.NewMember()
				harness.RequireNoError(t, err)
				harness.RunCommand(t, cluster.NewEtcdctl(endpoint, "member", "add", "unstarted", "--learner", "--peer-urls", unstarted.PeerURL))
			}
			output := harness.RunCommand(t, cluster.NewEtcdctl(endpoint, "member", "add", name, "--peer-urls", added.PeerURL))
			added.Name, added.InitialCluster = name, regexp.MustCompile(`ETCD_INITIAL_CLUSTER="(\S+)"`).FindStringSubmatch(output)[1]
			cluster.StartMembers(added)
			if cluster.GetMemberID(added) == cluster.GetMemberID(cluster.Members[0]) {
				t.Error("the added member has the ID of the old one")
			}
		})
	}
}

func TestDiskOfFormerSingleVoterDoesNotElectItself(t *testing.T) {
	const expectedText = "was the only voter"
	cluster, initialMember := growAfterCopyOfInitialMember(t)
	restoreCopy := func() {
		initialMember.Kill()
		cluster.RollBackData(initialMember)
		cluster.ReinstallMachine(initialMember)
	}
	restoreCopy()
	startWithoutWaiting(t, initialMember)
	waitForExitMessage(t, cluster, initialMember, expectedText)

	restoreCopy()
	initialMember.InitialCluster = localcluster.FormatInitialCluster(cluster.Members)
	requireRejectedStart(t, cluster, initialMember, expectedText)

	restoreCopy()
	cluster.Kill()
	requireDelayedRejection(t, cluster, initialMember, cluster.Members[1], expectedText)
}

func TestLastMemberRebootsWithFlagsThatListRemovedMembers(t *testing.T) {
	cluster, initialMember, joiners := startGrownCluster(t)
	cluster.StartMembers(cluster.Members...)
	for _, joiner := range joiners {
		removeMember(t, cluster, cluster.NewClient(initialMember), joiner)
	}
	initialMember.Kill()
	cluster.DeleteMarkers(initialMember)
	initialMember.InitialCluster, initialMember.InitialClusterState = localcluster.FormatInitialCluster(cluster.Members), "existing"
	cluster.StartMembers(initialMember)
	requireKey(t, cluster, "old", initialMember)
}

func TestErasedInitialMembersDoNotKeepSecondCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 2})
	initialMembers := slices.Clone(cluster.Members)
	for range 3 {
		joinAsKubeadm(t, cluster, cluster.Members)
	}
	putKey(t, cluster, "old", cluster.Members...)
	waitForVerifiedDisks(cluster, cluster.Members...)
	harness.RequireNoError(t, errors.Join(initialMembers[0].Erase(), initialMembers[1].Erase()))
	for _, initialMember := range initialMembers {
		cluster.StartMembers(initialMember)
		requireKey(t, cluster, "old", initialMember)
	}

	cluster.Kill()
	harness.RequireNoError(t, errors.Join(initialMembers[0].Erase(), initialMembers[1].Erase()))
	for _, initialMember := range initialMembers {
		cluster.ReinstallMachine(initialMember)
	}
	cluster.StartMembers(initialMembers...)
	startWithoutWaiting(t, cluster.ListOthers(initialMembers...)...)
	for _, initialMember := range initialMembers {
		waitForExitMessage(t, cluster, initialMember, "previous-cluster")
	}
}

func TestErasedInitialMemberStopsAlthoughItsClusterExpectsAnotherID(t *testing.T) {
	cluster, initialMember, joiners := startGrownCluster(t)
	cluster.StartMembers(cluster.Members...)
	spare, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	_, err = cluster.NewClient(joiners...).MemberUpdate(harness.NewContext(t), cluster.GetMemberID(initialMember), []string{spare.PeerURL})
	harness.RequireNoError(t, err)
	cluster.Kill()
	initialMember.PeerURL, initialMember.InitialCluster = spare.PeerURL, initialMember.Name+"="+spare.PeerURL
	harness.RequireNoError(t, initialMember.Erase())
	cluster.StartMembers(initialMember)
	startWithoutWaiting(t, joiners...)
	waitForExitMessage(t, cluster, initialMember, "previous-cluster")
}

func TestMembersWithNewTokenDoNotJoinOldCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	for _, member := range cluster.Members {
		harness.RequireNoError(t, member.Erase())
		member.InitialClusterToken += "-new"
		startWithoutWaiting(t, member)
		harness.WaitUntil(t, "the first member reports the other token", func() bool {
			return cluster.CountInLog(cluster.Members[0], "no founder with --initial-cluster-token") > 0
		})
	}
	putKey(t, cluster, "new", cluster.Members...)
}

func TestMemberWithDataNeedsNoEntryInInitialCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	member := cluster.Members[0]
	member.Kill()
	member.InitialCluster = localcluster.FormatInitialCluster(cluster.Members[1:])
	cluster.StartMembers(member)
	harness.RequireNoError(t, member.Erase())
	member.DataDirectory = t.TempDir()
	requireRejectedStart(t, cluster, member, "has no member with --name")
}
