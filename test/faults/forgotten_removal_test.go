package faults

import (
	"fmt"
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/test/harness"
)

// maxRemovedIDs is the number of removals that a configuration lists.
const maxRemovedIDs = 1024

// This is a test of bug 2202.
func TestRemovalsTakeEffectAfterTheListOfRemovedMembersIsFull(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	voter, client := cluster.Members[0], cluster.NewClient()
	learner, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	addLearner := func() uint64 {
		response, err := client.MemberAddAsLearner(harness.NewContext(t), []string{learner.PeerURL})
		harness.RequireNoError(t, err)
		return response.Member.ID
	}
	removeMember := func(id uint64) {
		_, err := client.MemberRemove(harness.NewContext(t), id)
		harness.RequireNoError(t, err)
	}
	waitForPeerMetrics := func(id uint64, isExpected bool) {
		harness.WaitUntil(t, fmt.Sprintf("the presence of peer %x in the metrics is %t", id, isExpected), func() bool {
			return strings.Contains(string(cluster.GetHTTP(voter, "/metrics")), fmt.Sprintf(`"%x"`, id)) == isExpected
		})
	}

	id := addLearner()
	learner.InitialCluster, learner.InitialClusterState = localcluster.FormatInitialCluster(cluster.Members), "existing"
	cluster.StartMembers(learner)
	learner.Kill()
	for range maxRemovedIDs + 2 {
		removeMember(id)
		id = addLearner()
	}
	removeMember(id)
	// The voter has seen the full list once it has closed this session, so the next removal leaves the length unchanged.
	waitForPeerMetrics(id, false)
	id = addLearner()
	waitForPeerMetrics(id, true)
	removeMember(id)
	waitForPeerMetrics(id, false)

	harness.RequireNoError(t, voter.Terminate(harness.Timeout))
	cluster.StartMembers(voter)
	startWithoutWaiting(t, learner)
	harness.WaitUntil(t, "the removed learner exits", func() bool { return !learner.IsRunning() })
	if cluster.CountInLog(learner, "permanently removed") == 0 {
		t.Error("the learner has exited without the error of a removed member")
	}
	putKey(t, cluster, "key", voter)
}
