package upgrade_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/test/harness"
)

func TestFollowerWithDefaultTimeoutsIsHealthyBesidePreviousRelease(t *testing.T) {
	checkHealthWithDefaultTimeouts(t, harness.PreviousRelease.Build(t))
}

func TestFollowerWithDefaultTimeoutsIsHealthyBesideThisRelease(t *testing.T) {
	checkHealthWithDefaultTimeouts(t, harness.BuildSteadykv(t))
}

// checkHealthWithDefaultTimeouts requires a series of successful /health checks within harness.Timeout,
// from a follower whose peers run peerBinary with raised timeouts.
func checkHealthWithDefaultTimeouts(t *testing.T, peerBinary string) {
	const (
		// Each check is a read, which causes heartbeats, so a short checkInterval would hide the leader's interval.
		checkInterval        = 430 * time.Millisecond
		requiredSuccessCount = 10
	)
	raisedFlags := []string{"--heartbeat-interval=500", "--election-timeout=5000"}
	cluster := harness.StartCluster(t, harness.Options{
		MemberCount: 3, Arguments: raisedFlags, ConfigureMember: func(member *harness.Member) { member.Binary = peerBinary },
	})
	follower := cluster.ListOthers(cluster.WaitForLeader())[0]
	harness.RequireNoError(t, follower.Terminate(harness.Timeout))
	follower.Binary = harness.BuildSteadykv(t)
	follower.Arguments = slices.DeleteFunc(follower.Arguments, func(flag string) bool { return slices.Contains(raisedFlags, flag) })
	cluster.StartMembers(follower)

	deadline := time.Now().Add(harness.Timeout)
	for checkCount, successCount, noLeaderCount := 1, 0, 0; successCount < requiredSuccessCount; checkCount++ {
		time.Sleep(checkInterval)
		_, err := follower.Request(harness.NewContext(t), http.MethodGet, "/health", nil)
		if err == nil {
			successCount++
			continue
		}
		successCount = 0
		if strings.Contains(err.Error(), "RAFT NO LEADER") {
			noLeaderCount++
		}
		if time.Now().After(deadline) {
			if noLeaderCount > 0 {
				t.Errorf("the follower reported no leader in %d of %d checks", noLeaderCount, checkCount)
			}
			t.Fatalf("/health did not pass %d consecutive checks within %v: %v", requiredSuccessCount, harness.Timeout, err)
		}
	}
}
