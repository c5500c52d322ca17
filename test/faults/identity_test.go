package faults

import (
	"errors"
	"regexp"
	"slices"
	"testing"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/test/harness"
)

// requireRefusedStart starts member, and requires that it exits with expectedText before it is ready or leads.
func requireRefusedStart(t *testing.T, cluster *harness.Cluster, member *harness.Member, expectedText string) {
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

// requireDelayedRefusal starts member while peer is down, and requires that it waits for peer and then exits with expectedText.
func requireDelayedRefusal(t *testing.T, cluster *harness.Cluster, member, peer *harness.Member, expectedText string) {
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
	requireRefusedStart(t, cluster, added, "belongs to cluster")
	cluster.Kill()
	requireDelayedRefusal(t, cluster, added, cluster.Members[0], "belongs to cluster")
}

func TestMemberDoesNotServeVolumeOfRunningCluster(t *testing.T) {
	t.Parallel()
	cluster, other := harness.StartCluster(t, harness.Options{MemberCount: 3}), harness.StartCluster(t, harness.Options{MemberCount: 3})
	member, peer := cluster.Members[0], cluster.Members[1]
	for _, stopped := range []*harness.Member{member, cluster.Members[2], other.Members[0]} {
		stopped.Kill()
	}
	member.DataDirectory = other.Members[0].DataDirectory
	requireRefusedStart(t, cluster, member, "belongs to cluster")
	peer.Kill()
	requireDelayedRefusal(t, cluster, member, peer, "belongs to cluster")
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

func TestDiskOfFormerSoleVoterDoesNotElectItself(t *testing.T) {
	const expectedText = "was the only voter"
	cluster, founder := growAfterCopyOfFounder(t)
	restoreCopy := func() {
		founder.Kill()
		cluster.RollBackData(founder)
		cluster.ReinstallMachine(founder)
	}
	restoreCopy()
	startWithoutWaiting(t, founder)
	waitForExitMessage(t, cluster, founder, expectedText)

	restoreCopy()
	founder.InitialCluster = localcluster.FormatInitialCluster(cluster.Members)
	requireRefusedStart(t, cluster, founder, expectedText)

	restoreCopy()
	cluster.Kill()
	requireDelayedRefusal(t, cluster, founder, cluster.Members[1], expectedText)
}

func TestLastMemberRebootsWithFlagsThatListRemovedMembers(t *testing.T) {
	cluster, founder, joiners := startGrownCluster(t)
	cluster.StartMembers(cluster.Members...)
	for _, joiner := range joiners {
		removeMember(t, cluster, cluster.NewClient(founder), joiner)
	}
	founder.Kill()
	cluster.DeleteMarkers(founder)
	founder.InitialCluster, founder.InitialClusterState = localcluster.FormatInitialCluster(cluster.Members), "existing"
	cluster.StartMembers(founder)
	requireKey(t, cluster, "old", founder)
}

func TestWipedFoundersDoNotKeepSecondCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 2})
	founders := slices.Clone(cluster.Members)
	for range 3 {
		joinAsKubeadm(t, cluster, cluster.Members)
	}
	putKey(t, cluster, "old", cluster.Members...)
	waitForVerifiedDisks(cluster, cluster.Members...)
	harness.RequireNoError(t, errors.Join(founders[0].Wipe(), founders[1].Wipe()))
	for _, founder := range founders {
		cluster.StartMembers(founder)
		requireKey(t, cluster, "old", founder)
	}

	cluster.Kill()
	harness.RequireNoError(t, errors.Join(founders[0].Wipe(), founders[1].Wipe()))
	for _, founder := range founders {
		cluster.ReinstallMachine(founder)
	}
	cluster.StartMembers(founders...)
	startWithoutWaiting(t, cluster.ListOthers(founders...)...)
	for _, founder := range founders {
		waitForExitMessage(t, cluster, founder, "previous-cluster")
	}
}

func TestWipedFounderStopsAlthoughItsClusterExpectsAnotherID(t *testing.T) {
	cluster, founder, joiners := startGrownCluster(t)
	cluster.StartMembers(cluster.Members...)
	spare, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	_, err = cluster.NewClient(joiners...).MemberUpdate(harness.NewContext(t), cluster.GetMemberID(founder), []string{spare.PeerURL})
	harness.RequireNoError(t, err)
	cluster.Kill()
	founder.PeerURL, founder.InitialCluster = spare.PeerURL, founder.Name+"="+spare.PeerURL
	harness.RequireNoError(t, founder.Wipe())
	cluster.StartMembers(founder)
	startWithoutWaiting(t, joiners...)
	waitForExitMessage(t, cluster, founder, "previous-cluster")
}

func TestMembersWithNewTokenDoNotJoinOldCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	for _, member := range cluster.Members {
		harness.RequireNoError(t, member.Wipe())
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
	harness.RequireNoError(t, member.Wipe())
	member.DataDirectory = t.TempDir()
	requireRefusedStart(t, cluster, member, "has no member with --name")
}
