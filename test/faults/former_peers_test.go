package faults

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

// wipeFounderOfRunningCluster grows a cluster of one to three. It then empties the founder's data directory, without a reboot.
func wipeFounderOfRunningCluster(t *testing.T) (cluster *harness.Cluster, founderID uint64) {
	t.Parallel()
	cluster = harness.StartCluster(t, harness.Options{})
	for range 2 {
		joinAsKubeadm(t, cluster, cluster.Members)
	}
	putKey(t, cluster, "old", cluster.Members...)
	waitForVerifiedDisks(cluster, cluster.Members...)
	founder := cluster.Members[0]
	cluster.WaitForHostRecord(founder, cluster.Members[2])
	founderID = cluster.GetMemberID(founder)
	harness.RequireNoError(t, founder.Wipe())
	return cluster, founderID
}

func TestWipedSoleFounderRejoinsPeersThatCannotDialIt(t *testing.T) {
	cluster, founderID := wipeFounderOfRunningCluster(t)
	founder, peers := cluster.Members[0], cluster.Members[1:]
	for _, peer := range peers {
		cluster.SetFault(peer, harness.Fault{Link: transport.LinkFault{BlockedOut: []uint64{founderID}}})
	}
	startWithoutWaiting(t, founder)
	harness.WaitUntil(t, "the founder has a cluster again", func() bool { return cluster.CountInLog(founder, "became a member") == 2 })
	for _, peer := range peers {
		cluster.SetFault(peer, harness.Fault{})
	}
	requireKey(t, cluster, "old", founder)
}

func TestWipedSoleFounderWaitsForPausedPeers(t *testing.T) {
	cluster, _ := wipeFounderOfRunningCluster(t)
	founder, peers := cluster.Members[0], cluster.Members[1:]
	for _, peer := range peers {
		harness.RequireNoError(t, peer.Pause())
	}
	startWithoutWaiting(t, founder)
	time.Sleep(3 * time.Second)
	for _, peer := range peers {
		harness.RequireNoError(t, peer.Resume())
	}
	requireKey(t, cluster, "old", founder)
}

func TestEmptiedMachineWithAnotherNameFormsNewCluster(t *testing.T) {
	cluster, founderID := wipeFounderOfRunningCluster(t)
	founder := cluster.Members[0]
	for _, peer := range cluster.Members[1:] {
		cluster.SetFault(peer, harness.Fault{Link: transport.LinkFault{BlockedOut: []uint64{founderID}}})
	}
	founder.Name, founder.InitialCluster = "other", "other="+founder.PeerURL
	startWithoutWaiting(t, founder)
	harness.WaitUntil(t, "the machine has a cluster again", func() bool { return cluster.CountInLog(founder, "became a member") == 2 })
	if cluster.CountInLog(founder, `"is_founder":true`) != 2 {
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
