package sim

import (
	"testing"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

// Any change of the schedule can hide the bug in this seed, so a pass is no error.
func TestMembersServeAgainWithSmallUnsyncedBuffer(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 1016, "does not serve or lacks history")
	if violation := Run(965835, newTestOptions()).Violation; violation != nil {
		t.Fatal(violation)
	}
}
