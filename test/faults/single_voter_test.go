package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/test/harness"
)

// addUnstartedMember adds a member that the leader makes a voter once it runs.
func addUnstartedMember(t *testing.T, cluster *harness.Cluster) *harness.Member {
	t.Helper()
	added, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	_, err = cluster.NewClient(cluster.Members[0]).MemberAdd(harness.NewContext(t), []string{added.PeerURL})
	harness.RequireNoError(t, err)
	added.InitialCluster, added.InitialClusterState = localcluster.FormatInitialCluster(cluster.Members), "existing"
	return added
}

func TestCopyOfSingleVoterDoesNotLeadItsPromotedLearners(t *testing.T) {
	const expectedText = "was the only voter"
	t.Parallel()
	for _, learnerCount := range []int{1, 2} {
		t.Run(fmt.Sprintf("%d learners", learnerCount), func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{})
			initialMember := cluster.Members[0]
			for range learnerCount {
				addUnstartedMember(t, cluster)
			}
			peers := cluster.ListOthers(initialMember)
			initialMember.Kill()
			cluster.CopyData(initialMember)
			cluster.StartMembers(cluster.Members...)
			harness.WaitUntil(t, "all members are voters", func() bool {
				response, err := cluster.NewClient(initialMember).MemberList(harness.NewContext(t))
				return err == nil && !slices.ContainsFunc(response.Members, (*pb.Member).GetIsLearner)
			})
			putKey(t, cluster, "new", cluster.Members...)
			requireKey(t, cluster, "new", cluster.Members...)
			// A clean stop records the commit index.
			harness.RequireNoError(t, cluster.Terminate(time.Minute))
			restoreCopy := func() {
				cluster.Kill()
				cluster.RollBackData(initialMember)
				cluster.ReinstallMachine(initialMember)
			}

			// Its flags list no peer, so it serves until one returns. By then its log is the longer one.
			restoreCopy()
			cluster.StartMembers(initialMember)
			for range 50 {
				putKey(t, cluster, "diverged", initialMember)
			}
			followCount := cluster.CountInLog(peers[0], "following leader")
			startWithoutWaiting(t, peers[0])
			waitForExitMessage(t, cluster, initialMember, expectedText)
			if cluster.CountInLog(peers[0], "following leader") != followCount {
				t.Fatal("a voter followed the old copy")
			}

			restoreCopy()
			initialMember.InitialCluster = localcluster.FormatInitialCluster(cluster.Members)
			requireDelayedRejection(t, cluster, initialMember, peers[0], expectedText)
		})
	}
}

func TestSingleVoterWithLearnerServesAfterRestartAndReboot(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	initialMember := cluster.Members[0]
	learner, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	_, err = cluster.NewClient(initialMember).MemberAddAsLearner(harness.NewContext(t), []string{learner.PeerURL})
	harness.RequireNoError(t, err)
	learner.InitialCluster, learner.InitialClusterState = localcluster.FormatInitialCluster(cluster.Members), "existing"
	requireReplication := func(key string) {
		putKey(t, cluster, key, initialMember)
		startWithoutWaiting(t, learner)
		harness.WaitUntil(t, "the learner has "+key, func() bool {
			response, err := cluster.NewClient(learner).Get(harness.NewContext(t), key, clientv3.WithSerializable())
			return err == nil && response.Count == 1
		})
		cluster.Kill()
	}
	for _, key := range []string{"unstarted learner", "stopped learner"} {
		cluster.Kill()
		cluster.DeleteMarkers(initialMember)
		cluster.StartMembers(initialMember)
		requireReplication(key)
	}

	initialMember.InitialCluster, initialMember.InitialClusterState = learner.InitialCluster, "existing"
	cluster.StartMembers(initialMember)
	requireReplication("listed learner")
	for range 2 {
		cluster.DeleteMarkers(initialMember)
		startWithoutWaiting(t, initialMember, learner)
		requireKey(t, cluster, "listed learner", initialMember)
		cluster.Kill()
		harness.RequireNoError(t, learner.Erase())
	}
}

func TestStaleDiskOfFormerSingleVoterCatchesUp(t *testing.T) {
	cluster, initialMember := growAfterCopyOfInitialMember(t)
	putKey(t, cluster, "new", cluster.Members...)
	waitForVerifiedDisks(cluster, cluster.Members...)
	initialMember.Kill()
	cluster.RollBackData(initialMember)
	initialMember.InitialCluster, initialMember.InitialClusterState = localcluster.FormatInitialCluster(cluster.Members), "existing"
	cluster.StartMembers(initialMember)
	requireKey(t, cluster, "new", initialMember)
}
