package upgrade_test

import (
	"context"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// upgradeProgress describes a cluster before one of its upgraded voters is wiped.
type upgradeProgress struct{ voterCount, upgradedCount int }

func runWithoutUpgradedQuorum(t *testing.T, test func(*testing.T, upgradeProgress)) {
	t.Run("two voters", func(t *testing.T) { test(t, upgradeProgress{voterCount: 2, upgradedCount: 2}) })
	t.Run("peers of an earlier release", func(t *testing.T) { test(t, upgradeProgress{voterCount: 3, upgradedCount: 1}) })
}

func TestWipedMemberRejoinsWithoutUpgradedQuorum(t *testing.T) {
	runWithoutUpgradedQuorum(t, func(t *testing.T, progress upgradeProgress) {
		knownbug.AllowFailure(t, 687, "the wiped member is still forming")
		checkWipedMemberRejoins(t, progress, "new", 15*time.Second)
	})
}

func TestWipedMemberWithStateExistingRejoinsWithoutUpgradedQuorum(t *testing.T) {
	runWithoutUpgradedQuorum(t, func(t *testing.T, progress upgradeProgress) {
		checkWipedMemberRejoins(t, progress, "existing", harness.Timeout)
	})
}

func checkWipedMemberRejoins(t *testing.T, progress upgradeProgress, initialClusterState string, timeout time.Duration) {
	u, members := replaceFounderUnderEarlierRelease(t, progress.voterCount)
	for _, member := range members[:progress.upgradedCount] {
		u.restartWithBinary(member, u.current)
	}
	if progress.upgradedCount == progress.voterCount {
		// One of two voters may lose its data only while no change of the configuration is in progress.
		u.waitForRise(members...)
	}
	wiped := members[0]
	harness.RequireNoError(t, wiped.Wipe())
	wiped.InitialClusterState = initialClusterState
	harness.RequireNoError(t, wiped.Start())
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	err := wiped.WaitReady(ctx)
	const remedyFlag = "--initial-cluster-state=existing"
	if err != nil && u.ReadStatus(wiped).Phase == "forming" && u.CountInLog(wiped, remedyFlag) > 0 {
		t.Fatalf("the wiped member is still forming after %v, and its log asks for %s", timeout, remedyFlag)
	}
	harness.RequireNoError(t, err)
}
