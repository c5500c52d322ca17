package backup_test

import (
	"testing"

	"steadykv.example/steadykv/test/harness"
)

func TestReplicasOfLostVotersDoNotStopForcedMember(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	harness.RequireNoError(t, cluster.StartReplicas(harness.NewContext(t), 2, nil))
	forced := cluster.Members[0]
	resume := pauseMembers(t, cluster.Replicas...)
	// The replicas' logs then end no later than that of the forced member.
	putOnAll(t, cluster, "kept")
	for _, member := range cluster.Members {
		member.Kill()
	}
	addForceFlag(forced)
	startMembers(t, forced)
	waitForStatusError(t, cluster, forced, "is loading or paused")
	resume()
	cluster.WaitForMembers(forced)
	requireKeys(t, cluster.NewClient(forced), "kept")
	waitForExit(t, cluster, replacedText, cluster.Replicas...)
}

func TestReplicasOfStoppedVotersDoNotStopRestoredMembers(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	harness.RequireNoError(t, cluster.StartReplicas(harness.NewContext(t), 4, nil))
	putOnAll(t, cluster, "kept")
	path := saveSnapshot(t, cluster)
	resume := pauseMembers(t, cluster.Replicas...)
	for _, member := range cluster.Members {
		member.Kill()
	}
	restoreMembers(t, path, cluster.Members)
	startMembers(t, cluster.Members...)
	// The resumed replicas report that they serve, as running ones do just after the stop of the voters.
	waitForStatusError(t, cluster, cluster.Members[0], "waiting for a running cluster")
	resume()
	cluster.WaitForMembers(cluster.Members...)
	requireKeys(t, cluster.NewClient(), "kept")
	waitForExit(t, cluster, replacedText, cluster.Replicas...)
}
