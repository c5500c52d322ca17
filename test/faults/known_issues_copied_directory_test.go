package faults

import (
	"testing"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// The copy has the files and messages of a member that has moved to a machine which its peers cannot dial.
func TestCopyThatReachesItselfGetsNoSessionWhileTheOriginalIsDown(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1200, "the copy has a session")
	harness.RunInPrivateNetwork(t, func() {
		cluster, _, copied := prepareCopyAtListedURL(t)
		requireNoSession(t, cluster, copied, "kept")
	})
}
