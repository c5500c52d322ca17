package faults

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

// startClusterWithGenerations returns a cluster in which every member has the key "first",
// and has left cluster version 1, so that generations and tokens are in use.
func startClusterWithGenerations(t *testing.T, memberCount int) *harness.Cluster {
	t.Helper()
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(memberCount))
	putKey(t, cluster, "first", cluster.Members...)
	requireKey(t, cluster, "first", cluster.Members...)
	waitForGenerations(cluster)
	return cluster
}

func waitForGenerations(cluster *harness.Cluster) {
	for _, member := range cluster.Members {
		cluster.WaitForStatus(member, "has left cluster version 1", func(status harness.Status) bool { return status.ClusterVersion != 1 })
	}
	waitForVerifiedDisks(cluster, cluster.Members...)
}

// waitForVerifiedDisks waits until members serve and have synced their promotions.
func waitForVerifiedDisks(cluster *harness.Cluster, members ...*harness.Member) {
	cluster.WaitForMembers(members...)
	for _, member := range members {
		cluster.WaitForStatus(member, "has a verified disk", func(status harness.Status) bool {
			return status.DiskStatus == "verified" && status.UnsyncedBytes == 0
		})
	}
}

// detachMachine gives the data directory and markers of a stopped member to another
// process, which has its own ports and dials the peers. member is then an empty machine.
func detachMachine(t *testing.T, cluster *harness.Cluster, member *harness.Member) *harness.Member {
	t.Helper()
	detached, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	detached.Name, detached.InitialCluster = member.Name, member.InitialCluster
	detached.DataDirectory, member.DataDirectory = member.DataDirectory, detached.DataDirectory
	detached.Arguments, member.Arguments = append(member.Arguments, "--initial-advertise-peer-urls="+member.PeerURL), detached.Arguments
	return detached
}

func blockPeers(cluster *harness.Cluster, member *harness.Member, peers ...*harness.Member) {
	var ids []uint64
	for _, peer := range peers {
		ids = append(ids, cluster.GetMemberID(peer))
	}
	cluster.SetFault(member, harness.Fault{Link: transport.LinkFault{BlockedIn: ids, BlockedOut: ids}})
}

// The old machine was never rebooted, so its marker matches its disk. With the
// members that missed a write, it is a majority.
func TestReplacedMachineThatReturnsCannotLoseWrites(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		t.Run(fmt.Sprintf("%d members", memberCount), func(t *testing.T) {
			cluster := startClusterWithGenerations(t, memberCount)
			replacement, lagging, current := cluster.Members[0], cluster.Members[1:1+memberCount/2], cluster.Members[1+memberCount/2:]
			replacement.Kill()
			oldMachine := detachMachine(t, cluster, replacement)
			cluster.StartMembers(replacement)
			killMembers(lagging...)
			putKey(t, cluster, "second", current...)
			cluster.Kill()

			outdated := append([]*harness.Member{oldMachine}, lagging...)
			startWithoutWaiting(t, outdated...)
			requireNoLeader(t, cluster, outdated...)
			cluster.StartMembers(current...)
			requireKey(t, cluster, "second", slices.Concat(current, outdated)...)

			// After its promotion the old machine counts again.
			waitForVerifiedDisks(cluster, outdated...)
			killMembers(current...)
			cluster.WaitForLeader(outdated...)
			putKey(t, cluster, "third", outdated...)
		})
	}
}

func TestReplacedMachineThatKeepsRunningCannotSplitCluster(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		t.Run(fmt.Sprintf("%d members", memberCount), func(t *testing.T) {
			cluster := startClusterWithGenerations(t, memberCount)
			replacement, oldPeers, newPeers := cluster.Members[0], cluster.Members[1:1+memberCount/2], cluster.Members[1+memberCount/2:]
			replacement.Kill()
			oldMachine := detachMachine(t, cluster, replacement)
			cluster.StartMembers(oldMachine)
			cluster.SetFault(oldMachine, harness.NewIsolation())
			cluster.StartMembers(replacement)

			oldSide, newSide := append([]*harness.Member{oldMachine}, oldPeers...), append([]*harness.Member{replacement}, newPeers...)
			sessionCount := cluster.CountInLog(oldMachine, "established TCP streaming connection")
			for _, member := range newSide {
				blockPeers(cluster, member, oldPeers...)
			}
			for _, member := range oldSide {
				blockPeers(cluster, member, newPeers...)
			}
			harness.WaitUntil(t, "the old machine reaches its side", func() bool {
				return cluster.CountInLog(oldMachine, "established TCP streaming connection") >= sessionCount+len(oldPeers)
			})
			cluster.WaitForLeader(newSide...)
			putKey(t, cluster, "second", newSide...)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if _, err := cluster.NewClient(oldSide...).Put(ctx, "split", "acknowledged"); err == nil {
				t.Fatal("both sides of the partition acknowledged a write")
			}
			requireNoLeader(t, cluster, oldSide...)

			oldMachine.Kill()
			members := cluster.ListOthers(oldMachine)
			for _, member := range members {
				cluster.SetFault(member, harness.Fault{})
			}
			requireKey(t, cluster, "second", members...)
		})
	}
}

func TestStatusNamesMemberThatRunsOnTwoMachines(t *testing.T) {
	cluster := startClusterWithGenerations(t, 3)
	replacement, peer := cluster.Members[0], cluster.Members[1]
	replacement.Kill()
	oldMachine := detachMachine(t, cluster, replacement)
	cluster.StartMembers(replacement)
	startWithoutWaiting(t, oldMachine)
	cluster.WaitForStatus(peer, "names the duplicate", func(status harness.Status) bool {
		return strings.Contains(strings.Join(status.Errors, "\n"), fmt.Sprintf("two machines run member %q", replacement.Name))
	})
}
