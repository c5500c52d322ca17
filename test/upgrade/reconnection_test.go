package upgrade_test

import (
	"net/http"
	"strings"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// A member of release 0.5.0 does not delay its stop for the clients of a restarted peer.
func TestUpgradedMemberAwaitsTheReturnOfAFleet(t *testing.T) {
	t.Parallel()
	u := startRelease(t, harness.LatestRelease, harness.Options{MemberCount: 3})
	upgraded := u.Members[0]
	for range 80 {
		u.NewClient(u.Members[:2]...).ActiveConnection().Connect()
	}
	u.stopForBinary(upgraded, u.current)
	harness.RequireNoError(t, upgraded.Start())
	harness.WaitUntil(t, "the readiness probe names the clients", func() bool {
		_, err := upgraded.Request(harness.NewContext(t), http.MethodGet, "/readyz", nil)
		if err == nil {
			t.Fatal("the member is ready without waiting for its clients")
		}
		return strings.Contains(err.Error(), "clients are still reconnecting")
	})
	u.WaitForMembers(upgraded)
}
