package upgrade_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/test/harness"
)

// A member of release 0.5.0 does not delay its stop for the clients of a restarted peer.
func TestUpgradedMemberAwaitsTheReturnOfAFleet(t *testing.T) {
	t.Parallel()
	const clientCount, arrivalGap = 80, 2 * time.Second
	for name, isLeaderUpgraded := range map[string]bool{"fleet on a member of the release": false, "fleet on an upgraded member": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := startRelease(t, harness.LatestRelease, harness.Options{MemberCount: 3})
			leader := u.Members[0]
			if isLeaderUpgraded {
				u.restartWithBinary(leader, u.current)
			}
			u.MoveLeader(leader)
			for range clientCount {
				_, err := u.NewClient(leader).Get(harness.NewContext(t), "key")
				harness.RequireNoError(t, err)
			}
			upgraded := u.ListOthers(leader)[0]
			u.stopForBinary(upgraded, u.current)
			startTime := time.Now()
			harness.RequireNoError(t, upgraded.Start())
			harness.WaitUntil(t, "the readiness probe names the clients", func() bool {
				// Arriving connections extend the wait, so that a slow probe cannot miss it.
				u.NewClient(upgraded).ActiveConnection().Connect()
				_, err := upgraded.Request(harness.NewContext(t), http.MethodGet, "/readyz", nil)
				if err == nil {
					t.Fatal("the member is ready without waiting for its clients")
				}
				return strings.Contains(err.Error(), "clients are still reconnecting")
			})
			u.WaitForMembers(upgraded)
			if elapsed := time.Since(startTime); elapsed < arrivalGap {
				t.Errorf("the member was ready after %v, expected at least %v without new connections", elapsed, arrivalGap)
			}
		})
	}
}
