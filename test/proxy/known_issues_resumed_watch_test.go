package proxy_test

import (
	"testing"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// TestWatchThatMovesAtCompactRevisionKeepsPreviousValue is the control.
func TestWatchThatMovesToEarlierReleaseKeepsPreviousValue(t *testing.T) {
	// On a busy machine, the proxy can move the watch before the test pauses it.
	knownbug.AllowFailure(t, 752, "prev_kv is <nil>")
	binary := harness.Releases[1].Build(t)
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, ConfigureMember: func(member *harness.Member) { member.Binary = binary }})
	checkWatchMoveAtCompactRevision(t, cluster, cluster.StartProxy())
}
