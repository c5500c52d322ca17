package faults

import (
	"slices"
	"testing"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// The copy has the original's host record and marker, as a clone of its whole machine does. It has the files and messages of a restarted member that its peers cannot dial.
func TestCloneOfAMachineGetsNoSessionWhileTheOriginalIsDown(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1200, "the copy has a session")
	harness.RunInPrivateNetwork(t, func() {
		cluster, original, copied := prepareCopyAtListedURL(t)
		copied.HostRecordDirectory = original.HostRecordDirectory
		copied.Arguments = append(slices.Clone(original.Arguments), copied.Arguments[len(copied.Arguments)-1])
		requireNoSession(t, cluster, copied, "kept")
	})
}
