package faults

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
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
	harness.WaitUntil(t, "the founder has recorded its peers", func() bool {
		return slices.ContainsFunc(listHostRecords(founder, "membership"), func(path string) bool {
			content, _ := os.ReadFile(path)
			return bytes.Contains(content, []byte(cluster.Members[2].PeerURL))
		})
	})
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
	// It exits instead if a peer dials it at its very start.
	if founder.WaitReady(harness.NewContext(t)) == nil {
		requireKey(t, cluster, "old", founder)
	} else if cluster.CountInLog(founder, "expects a member at its peer URL") == 0 {
		t.Fatal("the founder has neither rejoined nor refused to form a cluster")
	}
}

func TestNewClusterFormsAfterAllDirectoriesWereDeleted(t *testing.T) {
	for name, removePeer := range map[string]func(*harness.Member) error{"stopped peers": (*harness.Member).Wipe, "unreachable machines": (*harness.Member).Pause} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := wipeFounderOfRunningCluster(t)
			for _, peer := range cluster.Members[1:] {
				harness.RequireNoError(t, removePeer(peer))
			}
			cluster.StartMembers(cluster.Members[0])
			putKey(t, cluster, "new", cluster.Members[0])
		})
	}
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
	if paths := listHostRecords(removed, "removal"); len(paths) != 1 {
		t.Fatalf("the removal records are %q, expected one", paths)
	}
	cluster.Kill()
	cluster.RollBackData(removed)
	startWithoutWaiting(t, removed)
	harness.WaitUntil(t, "the removal record is deleted", func() bool { return len(listHostRecords(removed, "removal")) == 0 })
}

func listHostRecords(member *harness.Member, kind string) []string {
	const markerFlag = "--marker-dir="
	flagIndex := slices.IndexFunc(member.Arguments, func(argument string) bool { return strings.HasPrefix(argument, markerFlag) })
	paths, _ := filepath.Glob(filepath.Join(member.Arguments[flagIndex][len(markerFlag):], kind+"-*[0-9a-f]"))
	return paths
}
