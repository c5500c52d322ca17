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

func TestCopyOfSoleVoterDoesNotLeadItsPromotedLearners(t *testing.T) {
	const expectedText = "was the only voter"
	t.Parallel()
	for _, learnerCount := range []int{1, 2} {
		t.Run(fmt.Sprintf("%d learners", learnerCount), func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{})
			founder := cluster.Members[0]
			for range learnerCount {
				addUnstartedMember(t, cluster)
			}
			peers := cluster.ListOthers(founder)
			founder.Kill()
			cluster.CopyData(founder)
			cluster.StartMembers(cluster.Members...)
			harness.WaitUntil(t, "all members are voters", func() bool {
				response, err := cluster.NewClient(founder).MemberList(harness.NewContext(t))
				return err == nil && !slices.ContainsFunc(response.Members, (*pb.Member).GetIsLearner)
			})
			putKey(t, cluster, "new", cluster.Members...)
			requireKey(t, cluster, "new", cluster.Members...)
			// A clean stop records the commit index.
			harness.RequireNoError(t, cluster.Terminate(time.Minute))
			restoreCopy := func() {
				cluster.Kill()
				cluster.RollBackData(founder)
				cluster.ReinstallMachine(founder)
			}

			// Its flags list no peer, so it serves until one returns. By then its log is the longer one.
			restoreCopy()
			cluster.StartMembers(founder)
			for range 50 {
				putKey(t, cluster, "diverged", founder)
			}
			followCount := cluster.CountInLog(peers[0], "following leader")
			startWithoutWaiting(t, peers[0])
			waitForExitMessage(t, cluster, founder, expectedText)
			if cluster.CountInLog(peers[0], "following leader") != followCount {
				t.Fatal("a voter followed the old copy")
			}

			restoreCopy()
			founder.InitialCluster = localcluster.FormatInitialCluster(cluster.Members)
			requireDelayedRefusal(t, cluster, founder, peers[0], expectedText)
		})
	}
}

func TestSoleVoterWithLearnerServesAfterRestartAndReboot(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	founder := cluster.Members[0]
	learner, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	_, err = cluster.NewClient(founder).MemberAddAsLearner(harness.NewContext(t), []string{learner.PeerURL})
	harness.RequireNoError(t, err)
	learner.InitialCluster, learner.InitialClusterState = localcluster.FormatInitialCluster(cluster.Members), "existing"
	requireReplication := func(key string) {
		putKey(t, cluster, key, founder)
		startWithoutWaiting(t, learner)
		harness.WaitUntil(t, "the learner has "+key, func() bool {
			response, err := cluster.NewClient(learner).Get(harness.NewContext(t), key, clientv3.WithSerializable())
			return err == nil && response.Count == 1
		})
		cluster.Kill()
	}
	for _, key := range []string{"unstarted learner", "stopped learner"} {
		cluster.Kill()
		cluster.DeleteMarkers(founder)
		cluster.StartMembers(founder)
		requireReplication(key)
	}

	founder.InitialCluster, founder.InitialClusterState = learner.InitialCluster, "existing"
	cluster.StartMembers(founder)
	requireReplication("listed learner")
	for range 2 {
		cluster.DeleteMarkers(founder)
		startWithoutWaiting(t, founder, learner)
		requireKey(t, cluster, "listed learner", founder)
		cluster.Kill()
		harness.RequireNoError(t, learner.Wipe())
	}
}

func TestStaleDiskOfFormerSoleVoterCatchesUp(t *testing.T) {
	cluster, founder := growAfterCopyOfFounder(t)
	putKey(t, cluster, "new", cluster.Members...)
	waitForVerifiedDisks(cluster, cluster.Members...)
	founder.Kill()
	cluster.RollBackData(founder)
	founder.InitialCluster, founder.InitialClusterState = localcluster.FormatInitialCluster(cluster.Members), "existing"
	cluster.StartMembers(founder)
	requireKey(t, cluster, "new", founder)
}
