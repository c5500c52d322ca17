package faults

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

// eraseInitialMemberOfRunningCluster grows a cluster of one to three. It then empties the initial member's data directory, without a reboot.
func eraseInitialMemberOfRunningCluster(t *testing.T) (cluster *harness.Cluster, initialMemberID uint64) {
	t.Parallel()
	cluster = harness.StartCluster(t, harness.Options{})
	for range 2 {
		joinAsKubeadm(t, cluster, cluster.Members)
	}
	putKey(t, cluster, "old", cluster.Members...)
	waitForVerifiedDisks(cluster, cluster.Members...)
	initialMember := cluster.Members[0]
	cluster.WaitForHostRecord(initialMember, cluster.Members[2])
	initialMemberID = cluster.GetMemberID(initialMember)
	harness.RequireNoError(t, initialMember.Erase())
	return cluster, initialMemberID
}

func TestErasedSingleInitialMemberRejoinsPeersThatCannotDialIt(t *testing.T) {
	cluster, initialMemberID := eraseInitialMemberOfRunningCluster(t)
	initialMember, peers := cluster.Members[0], cluster.Members[1:]
	for _, peer := range peers {
		cluster.SetFault(peer, harness.Fault{Link: transport.LinkFault{BlockedOut: []uint64{initialMemberID}}})
	}
	startWithoutWaiting(t, initialMember)
	harness.WaitUntil(t, "the founder has a cluster again", func() bool { return cluster.CountInLog(initialMember, "became a member") == 2 })
	for _, peer := range peers {
		cluster.SetFault(peer, harness.Fault{})
	}
	requireKey(t, cluster, "old", initialMember)
}

func TestErasedSingleInitialMemberWaitsForPausedPeers(t *testing.T) {
	cluster, _ := eraseInitialMemberOfRunningCluster(t)
	initialMember, peers := cluster.Members[0], cluster.Members[1:]
	for _, peer := range peers {
		harness.RequireNoError(t, peer.Pause())
	}
	startWithoutWaiting(t, initialMember)
	time.Sleep(3 * time.Second)
	for _, peer := range peers {
		harness.RequireNoError(t, peer.Resume())
	}
	requireKey(t, cluster, "old", initialMember)
}

func TestEmptiedMachineWithAnotherNameFormsNewCluster(t *testing.T) {
	cluster, initialMemberID := eraseInitialMemberOfRunningCluster(t)
	initialMember := cluster.Members[0]
	for _, peer := range cluster.Members[1:] {
		cluster.SetFault(peer, harness.Fault{Link: transport.LinkFault{BlockedOut: []uint64{initialMemberID}}})
	}
	initialMember.Name, initialMember.InitialCluster = "other", "other="+initialMember.PeerURL
	startWithoutWaiting(t, initialMember)
	harness.WaitUntil(t, "the machine has a cluster again", func() bool { return cluster.CountInLog(initialMember, "became a member") == 2 })
	if cluster.CountInLog(initialMember, `"is_founder":true`) != 2 {
		t.Fatal("a member with another name has joined the former cluster")
	}
}

func TestRemovalRecordEndsWhenItsMemberRunsAgain(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	removed := cluster.Members[0]
	removed.Kill()
	cluster.CopyData(removed)
	cluster.StartMembers(removed)
	removeMember(t, cluster, cluster.NewClient(cluster.Members[1:]...), removed)
	if paths := harness.ListHostRecords(removed, "removal"); len(paths) != 1 {
		t.Fatalf("the removal records are %q, expected one", paths)
	}
	cluster.Kill()
	cluster.RollBackData(removed)
	startWithoutWaiting(t, removed)
	harness.WaitUntil(t, "the removal record is deleted", func() bool { return len(harness.ListHostRecords(removed, "removal")) == 0 })
}
