package faults

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
	"steadykv.example/steadykv/test/workload"
)

// joinAsKubeadm adds a learner to voters, starts it and polls its promotion.
func joinAsKubeadm(t *testing.T, cluster *harness.Cluster, voters []*harness.Member) *harness.Member {
	t.Helper()
	client := cluster.NewClient(voters...)
	member, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	member.InitialCluster = localcluster.FormatInitialCluster(append(slices.Clone(voters), member))
	added, err := client.MemberAddAsLearner(harness.NewContext(t), []string{member.PeerURL})
	harness.RequireNoError(t, err)
	startWithoutWaiting(t, member)
	harness.WaitUntil(t, member.Name+" is promoted", func() bool {
		_, err := client.MemberPromote(harness.NewContext(t), added.Member.ID)
		if !errors.Is(err, rpctypes.ErrMemberLearnerNotReady) {
			harness.RequireNoError(t, err)
		}
		return err == nil
	})
	cluster.WaitForMembers(member)
	return member
}

// removeMember requires that the removed member exits.
func removeMember(t *testing.T, cluster *harness.Cluster, client *clientv3.Client, member *harness.Member) {
	t.Helper()
	id := cluster.GetMemberID(member)
	harness.WaitUntil(t, member.Name+" is removed", func() bool {
		// The leader rejects while it has not heard from a busy member.
		_, err := client.MemberRemove(harness.NewContext(t), id)
		if !isQuorumRejection(err) {
			harness.RequireNoError(t, err)
		}
		return err == nil
	})
	harness.WaitUntil(t, member.Name+" exits", func() bool { return !member.IsRunning() })
}

func isQuorumRejection(err error) bool {
	return err != nil && strings.Contains(err.Error(), "would lose the active quorum")
}

func TestClusterGrowsToFiveAndShrinksToOne(t *testing.T) {
	cluster, load := startLoadedCluster(t, 1, workload.Options{RequiresEveryWrite: true}, largeLogFlag)
	for len(cluster.Members) < 5 {
		joinAsKubeadm(t, cluster, cluster.Members)
		load.WaitForWrites(progressWrites)
	}
	load.Check()
	remainingMember := cluster.Members[4]
	load.Resume(remainingMember)
	// The initial member is removed first, and is normally still the leader.
	for _, member := range cluster.Members[:4] {
		removeMember(t, cluster, cluster.NewClient(remainingMember), member)
		load.WaitForWrites(progressWrites)
	}
	load.Check(remainingMember)
	remainingMember.Kill()
	cluster.DeleteMarkers(remainingMember)
	cluster.StartMembers(remainingMember)
	load.Resume(remainingMember)
	load.Finish(remainingMember)
}

func TestUnsafeMembershipChangesAreRejected(t *testing.T) {
	cluster, load := startLoadedCluster(t, 3, workload.Options{})
	running, stopped := cluster.Members[:2], cluster.Members[2]
	client, ctx := cluster.NewClient(running...), harness.NewContext(t)
	runningID := cluster.GetMemberID(running[0])
	// The peer URLs of these members are reserved, and nothing listens on them.
	unstarted := harness.NewCluster(t, harness.Options{MemberCount: 2}).Members
	requireError := func(err, expected error) {
		t.Helper()
		if !errors.Is(err, expected) {
			t.Fatalf("got error %v, expected %v", err, expected)
		}
	}

	learner, err := client.MemberAddAsLearner(ctx, []string{unstarted[0].PeerURL})
	harness.RequireNoError(t, err)
	_, err = client.MemberAddAsLearner(ctx, []string{unstarted[1].PeerURL})
	requireError(err, rpctypes.ErrTooManyLearners)
	_, err = client.MemberAdd(ctx, []string{stopped.PeerURL})
	requireError(err, rpctypes.ErrPeerURLExist)
	_, err = client.MemberPromote(ctx, learner.Member.ID)
	requireError(err, rpctypes.ErrMemberLearnerNotReady)
	_, err = client.MemberPromote(ctx, runningID)
	requireError(err, rpctypes.ErrMemberNotLearner)
	// https://github.com/etcd-io/etcd/issues/21736
	updated, err := client.MemberUpdate(ctx, learner.Member.ID, []string{unstarted[1].PeerURL})
	harness.RequireNoError(t, err)
	for _, member := range updated.Members {
		if member.IsLearner != (member.ID == learner.Member.ID) {
			t.Fatalf("after MemberUpdate the members are %v", updated.Members)
		}
	}
	_, err = client.MemberRemove(ctx, learner.Member.ID)
	harness.RequireNoError(t, err)
	_, err = client.MemberRemove(ctx, learner.Member.ID)
	requireError(err, rpctypes.ErrMemberNotFound)

	// After the restart, no leader has heard from the stopped member.
	cluster.Kill()
	cluster.StartMembers(running...)
	_, err = client.MemberAdd(ctx, []string{unstarted[0].PeerURL})
	if !isQuorumRejection(err) {
		t.Fatalf("adding a fourth voter to two active ones returned %v", err)
	}
	_, err = client.MemberRemove(ctx, runningID)
	if !isQuorumRejection(err) {
		t.Fatalf("removing one of two active voters returned %v", err)
	}
	load.WaitForWrites(progressWrites)
	cluster.StartMembers(stopped)
	load.Finish()
}

func TestMemberReturnsToLeaderThatJoinedInItsAbsence(t *testing.T) {
	cluster, load := startLoadedCluster(t, 3, workload.Options{})
	absent := cluster.Members[0]
	absent.Kill()
	joined := joinAsKubeadm(t, cluster, cluster.Members)
	cluster.MoveLeader(joined)
	cluster.StartMembers(absent)
	load.Finish()
}

func TestMemberRemovedInItsAbsenceCannotRejoin(t *testing.T) {
	cluster, load := startLoadedCluster(t, 3, workload.Options{})
	removed, remaining := cluster.Members[0], cluster.Members[1:]
	id := cluster.GetMemberID(removed)
	removed.Kill()
	harness.WaitUntil(t, "the member is removed", func() bool {
		_, err := cluster.NewClient(remaining...).MemberRemove(harness.NewContext(t), id)
		return err == nil
	})
	startWithoutWaiting(t, removed)
	harness.WaitUntil(t, "the removed member exits", func() bool { return !removed.IsRunning() })
	harness.RequireNoError(t, removed.Wait())
	if cluster.CountInLog(removed, "permanently removed") == 0 {
		t.Fatalf("the log does not explain the exit:\n%s", removed.ReadLogTail(2000))
	}
	load.Finish(remaining...)
}

func TestMemberCatchesUpAfterAllItsPeersWereReplaced(t *testing.T) {
	cluster, load := startLoadedCluster(t, 3, workload.Options{})
	absent, replaced := cluster.Members[0], cluster.Members[1:3]
	absent.Kill()
	for range replaced {
		joinAsKubeadm(t, cluster, cluster.Members)
	}
	load.Check(cluster.Members[1:]...)
	remaining := cluster.ListOthers(replaced...)
	load.Resume(remaining...)
	for _, member := range replaced {
		removeMember(t, cluster, cluster.NewClient(cluster.Members[3:]...), member)
	}
	load.Fill(16, 32<<10)
	cluster.StartMembers(absent)
	load.Finish(remaining...)
}

// kubeadm's first member keeps an --initial-cluster that names only itself.
func TestErasedSingleInitialMemberDoesNotFormSecondCluster(t *testing.T) {
	cluster, load := startLoadedCluster(t, 1, workload.Options{})
	initialMember := cluster.Members[0]
	for range 2 {
		joinAsKubeadm(t, cluster, cluster.Members)
	}
	load.Check()
	harness.RequireNoError(t, initialMember.Erase())
	load.Resume(cluster.Members...)
	load.WaitForWrites(progressWrites)
	// Its host record has the peers.
	cluster.StartMembers(initialMember)
	load.WaitForWrites(progressWrites)
	harness.RequireNoError(t, initialMember.Erase())
	cluster.ReinstallMachine(initialMember)
	load.WaitForWrites(progressWrites)
	startWithoutWaiting(t, initialMember)
	if err := initialMember.WaitReady(harness.NewContext(t)); !errors.Is(err, localcluster.ErrNotRunning) || cluster.CountInLog(initialMember, "--initial-cluster-state=existing") == 0 {
		t.Fatalf("the wiped founder did not refuse to start: %v", err)
	}
	initialMember.InitialCluster, initialMember.InitialClusterState = localcluster.FormatInitialCluster(cluster.Members), "existing"
	cluster.StartMembers(initialMember)
	load.Finish()
}

// The member sends no probes to a leader that it does not know, so the leader
// takes their link for cut and relays through a peer.
func TestMemberAcceptsRelayedFramesOfUnknownLeader(t *testing.T) {
	cluster, load := startLoadedCluster(t, 3, workload.Options{})
	absent := cluster.Members[0]
	absentID := cluster.GetMemberID(absent)
	absent.Kill()
	joined := joinAsKubeadm(t, cluster, cluster.Members)
	cluster.MoveLeader(joined)
	blocked := []uint64{absentID}
	cluster.SetFault(joined, harness.Fault{Link: transport.LinkFault{BlockedIn: blocked, BlockedOut: blocked}})
	startWithoutWaiting(t, absent)
	harness.WaitUntil(t, "the leader relays", func() bool { return cluster.CountInLog(joined, "route to a peer changed") > 0 })
	cluster.SetFault(joined, harness.Fault{})
	cluster.WaitForMembers(absent)
	load.Finish()
}
