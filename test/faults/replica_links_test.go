package faults

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

// startClusterWithNamespacedLearner requires harness.RunInPrivateNetwork. It returns a client of the three voters.
func startClusterWithNamespacedLearner(t *testing.T) (*harness.Cluster, *harness.Member, *clientv3.Client) {
	// Only an initial member has a network namespace, so one returns as a learner.
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 4, UseNamespaces: true})
	learner := cluster.Members[3]
	client, formerID := cluster.NewClient(cluster.ListOthers(learner)...), cluster.GetMemberID(learner)
	harness.RequireNoError(t, learner.Erase())
	harness.WaitUntil(t, "the member is a learner", func() bool {
		_, _ = client.MemberRemove(harness.NewContext(t), formerID) // The addition fails until this has succeeded.
		_, err := client.MemberAddAsLearner(harness.NewContext(t), []string{learner.PeerURL})
		return err == nil
	})
	learner.InitialClusterState = "existing"
	startWithoutWaiting(t, learner)
	cluster.WaitForStatus(learner, "serves", func(status harness.Status) bool { return status.Mode == "serve" && status.Source != 0 })
	return cluster, learner, client
}

func TestLearnerCatchesUpBehindALinkWithThriceTheWriteRate(t *testing.T) {
	t.Parallel()
	const valueBytes, pauseDuration, maxLag = 4000, 3 * time.Second, 4 * time.Second
	harness.RunInPrivateNetwork(t, func() {
		cluster, learner, client := startClusterWithNamespacedLearner(t)
		voters := cluster.ListOthers(learner)
		cluster.SetFault(learner, harness.Fault{Link: transport.LinkFault{BytesPerSecond: int64(3 * valueBytes / openLoopInterval.Seconds())}})
		harness.RequireNoError(t, learner.Pause())
		runOpenLoopPuts(t, client, valueBytes, pauseDuration, 0)
		harness.RequireNoError(t, learner.Resume())
		runOpenLoopPuts(t, client, valueBytes, pauseDuration, 0)
		expected := cluster.WaitForStatus(cluster.WaitForLeader(voters...), "has a revision", hasRevision).Revision
		runOpenLoopPuts(t, client, valueBytes, maxLag, 0)
		if actual := cluster.WaitForStatus(learner, "has a revision", hasRevision).Revision; actual < expected {
			t.Errorf("the learner lacks writes from %v ago: revision=%d, expected at least %d", maxLag, actual, expected)
		}
	})
}

func hasRevision(status harness.Status) bool { return status.Revision > 0 }

func TestReplicaThatReachesNoVoterWritesOrIsNotReady(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithReplicas(t, 2)
	// Only a replica with a lower ID can be the source of another.
	replica := slices.MaxFunc(cluster.Replicas, func(a, b *harness.Member) int { return cmp.Compare(cluster.GetMemberID(a), cluster.GetMemberID(b)) })
	var voterIDs []uint64
	for _, voter := range cluster.Members {
		voterIDs = append(voterIDs, cluster.GetMemberID(voter))
	}
	client := cluster.NewClient(replica)
	cluster.SetFault(replica, harness.Fault{Link: transport.LinkFault{BlockedIn: voterIDs, BlockedOut: voterIDs}})
	time.Sleep(8 * time.Second) // The replica changes its source, and its samples of the voters' clocks expire.
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, putErr := client.Put(ctx, "key", "value")
	if _, readinessErr := replica.Request(harness.NewContext(t), http.MethodGet, "/readyz", nil); putErr != nil && readinessErr == nil {
		t.Errorf("the replica is ready, and its put failed: %v", putErr)
	}
}
