package faults

import (
	"context"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/test/harness"
)

// joinByUnsyncedAddition adds a learner to a single voter, and then starts binary as a member whose addition a kill of that voter loses.
func joinByUnsyncedAddition(t *testing.T, cluster *harness.Cluster, binary string) *harness.Member {
	voter := cluster.Members[0]
	client := cluster.NewClient(voter)
	createJoiner := func() *harness.Member {
		member, err := cluster.NewMember()
		harness.RequireNoError(t, err)
		member.InitialCluster, member.InitialClusterState = localcluster.FormatInitialCluster(cluster.Members), "existing"
		return member
	}
	learner := createJoiner()
	_, err := client.MemberAddAsLearner(harness.NewContext(t), []string{learner.PeerURL})
	harness.RequireNoError(t, err)
	startWithoutWaiting(t, learner)
	cluster.WaitForStatus(learner, "is promoted", func(status harness.Status) bool { return status.DiskStatus == "verified" })
	putKey(t, cluster, "before", voter)

	// The addition waits in memory behind the write of a put, so only the learner stores it. From cluster version 4, learners get no uncommitted entry.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	cluster.SetFault(voter, harness.Fault{Disk: vfs.DiskFault{Hang: true}})
	go func() { _, _ = client.Put(ctx, "pending", "") }()
	cluster.WaitForStatus(voter, "has an unsynced entry", func(status harness.Status) bool { return status.UnsyncedBytes > 0 })
	added := createJoiner()
	added.Binary = binary
	go func() { _, _ = client.MemberAddAsLearner(ctx, []string{added.PeerURL}) }()
	startWithoutWaiting(t, added)
	harness.WaitUntil(t, "the added member has taken its ID", func() bool { return cluster.CountInLog(added, "became a member") > 0 })
	return added
}

func TestSingleVoterServesBesideMemberWhoseAdditionWasLost(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Arguments: []string{"--max-learners=2", "--max-cluster-version=3"}})
	voter, added := cluster.Members[0], joinByUnsyncedAddition(t, cluster, harness.BuildSteadykv(t))
	for _, fault := range []string{"restart", "reboot", "pause"} {
		voter.Kill()
		if fault == "reboot" {
			cluster.DeleteMarkers(voter)
		}
		if fault == "pause" {
			// The first dial that this process gets has exceeded the handshake timeout, so it has no description.
			added.Kill()
			cluster.StartMembers(voter)
			harness.RequireNoError(t, voter.Pause())
			startWithoutWaiting(t, added)
			time.Sleep(13 * time.Second)
			harness.RequireNoError(t, voter.Resume())
		} else {
			startWithoutWaiting(t, voter)
		}
		select {
		case <-voter.Exited():
			t.Fatalf("after a %s, the only voter refused its current directory", fault)
		case <-time.After(3 * time.Second):
		}
		cluster.WaitForMembers(voter)
		requireKey(t, cluster, "before", voter)
	}
	list, err := cluster.NewClient(voter).MemberList(harness.NewContext(t))
	harness.RequireNoError(t, err)
	if len(list.Members) != 2 {
		t.Errorf("the cluster has %d members, expected 2 after the loss of the addition", len(list.Members))
	}
}

func TestPauseDuringStartDoesNotStopSingleVoterBesideLostAddition(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Arguments: []string{"--max-learners=2", "--max-cluster-version=3"}})
	added := joinByUnsyncedAddition(t, cluster, harness.BuildSteadykv(t))
	voter, learner := cluster.Members[0], cluster.Members[1]
	cluster.Kill()
	// After a reboot, the start lasts until the listed learner answers.
	cluster.DeleteMarkers(voter)
	voter.InitialCluster = learner.InitialCluster
	startWithoutWaiting(t, voter)
	harness.WaitUntil(t, "the voter waits for its learner", func() bool { return cluster.CountInLog(voter, "lacks members of --initial-cluster") > 0 })
	harness.RequireNoError(t, voter.Pause())
	startWithoutWaiting(t, added)
	// The first dial exceeds the handshake timeout, so it has no description.
	time.Sleep(13 * time.Second)
	harness.RequireNoError(t, voter.Resume())
	startWithoutWaiting(t, learner)
	requireKey(t, cluster, "before", voter)
}

func TestSingleVoterServesBesidePreviousReleaseWhoseAdditionWasLost(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Arguments: []string{"--max-learners=2", "--max-cluster-version=3"}})
	voter := cluster.Members[0]
	joinByUnsyncedAddition(t, cluster, harness.PreviousRelease.Build(t))
	voter.Kill()
	startWithoutWaiting(t, voter)
	requireNoExit(t, voter, "the only voter refused its current directory")
	requireKey(t, cluster, "before", voter)
}
