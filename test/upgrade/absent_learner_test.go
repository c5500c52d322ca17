package upgrade_test

import (
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/test/harness"
)

func TestAbsentLearnerOfThePreviousReleaseStopsAfterTheRise(t *testing.T) {
	t.Parallel()
	holdFlag := formatHoldFlag(harness.PreviousRelease)
	cluster := harness.StartCluster(t, harness.Options{Arguments: []string{holdFlag}})
	voter := cluster.Members[0]
	client := cluster.NewClient(voter)
	learner, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	learner.Binary = harness.PreviousRelease.Build(t)
	_, err = client.MemberAddAsLearner(harness.NewContext(t), []string{learner.PeerURL})
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, learner.Start())
	cluster.WaitForStatus(learner, "has caught up", func(status harness.Status) bool { return status.DiskStatus == "verified" })
	learner.Kill()

	voter.Kill()
	voter.Arguments = voter.Arguments[:len(voter.Arguments)-1]
	cluster.StartMembers(voter)
	cluster.WaitForStatus(voter, "has raised the version", func(status harness.Status) bool { return status.ClusterVersion == version.MaxCluster })
	_, err = client.Put(harness.NewContext(t), "key", "value")
	harness.RequireNoError(t, err)

	harness.RequireNoError(t, learner.Start())
	harness.WaitUntil(t, "the outdated learner stops", func() bool { return !learner.IsRunning() })
	if log := learner.ReadLogTail(4096); !strings.Contains(log, "install the release of the other members") {
		t.Errorf("the learner's log does not name the cause:\n%s", log)
	}
	// Its directory is intact, and the hold no longer applies.
	learner.Binary, learner.Arguments = voter.Binary, learner.Arguments[:len(learner.Arguments)-1]
	cluster.StartMembers(learner)
	response, err := cluster.NewClient(learner).Get(harness.NewContext(t), "key")
	harness.RequireNoError(t, err)
	if response.Count != 1 {
		t.Error("the upgraded learner lacks the key")
	}
}
