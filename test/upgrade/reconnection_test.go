package upgrade_test

import (
	"testing"
	"time"

	"steadykv.example/steadykv/test/harness"
)

// A member of release 0.5.0 does not delay its stop for the clients of a restarted peer.
func TestUpgradedMemberAwaitsTheReturnOfAFleet(t *testing.T) {
	t.Parallel()
	const clientCount, arrivalGap = 80, 2 * time.Second
	u := startRelease(t, harness.LatestRelease, harness.Options{MemberCount: 3})
	// The only member with clients is upgraded already, so it responds.
	leader := u.Members[0]
	u.restartWithBinary(leader, u.current)
	u.MoveLeader(leader)
	for range clientCount {
		_, err := u.NewClient(leader).Get(harness.NewContext(t), "key")
		harness.RequireNoError(t, err)
	}
	upgraded := u.ListOthers(leader)[0]
	u.stopForBinary(upgraded, u.current)
	startTime := time.Now()
	u.StartMembers(upgraded)
	if elapsed := time.Since(startTime); elapsed < arrivalGap {
		t.Errorf("the member was ready after %v, expected at least %v without new connections", elapsed, arrivalGap)
	}
}
