package archive

import (
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
)

// verifyTimelines returns the faults of timelines that start at startIndexes and have 90 entries each. That at omittedIndex has 10, and no full backup.
func verifyTimelines(t *testing.T, omittedIndex int, startIndexes ...uint64) (faults []string) {
	store := Directory(t.TempDir())
	for index, startIndex := range startIndexes {
		parent := timeline{startTime: testTime.Add(time.Duration(startIndex) * time.Second), clusterID: testTimeline.clusterID}
		endIndex := startIndex + 10
		if index != omittedIndex {
			endIndex = startIndex + 90
			putObject(t, store, newObject(parent, 0, startIndex))
		}
		putObject(t, store, newObject(parent, startIndex, endIndex))
	}
	require.Value(Verify(t.Context(), store, ignoreProgress, func(fault error) { faults = append(faults, fault.Error()) }))
	return faults
}

func requireMissingFullFault(t *testing.T, faults []string) {
	t.Helper()
	if len(faults) != 1 || !strings.Contains(faults[0], errMissingFullBackup.Error()) {
		t.Errorf("the faults are %q, expected one missing full backup", faults)
	}
}

// Bug 2561.
func TestVerifyReportsALaterTimelineWithoutAFullBackup(t *testing.T) {
	requireMissingFullFault(t, verifyTimelines(t, 1, 100, 200, 300))
	requireMissingFullFault(t, verifyTimelines(t, 2, 100, 200, 300))
}

func TestVerifyIgnoresTheTimelineOfASecondWriterWithoutAFullBackup(t *testing.T) {
	for _, omittedIndex := range []int{1, 2} {
		if faults := verifyTimelines(t, omittedIndex, 100, 200, 201, 300); len(faults) > 0 {
			t.Errorf("omittedIndex=%d: the faults are %q, expected none", omittedIndex, faults)
		}
	}
}

func TestVerifyReportsTheOldestTimelineWithoutAFullBackup(t *testing.T) {
	knownbug.ExpectFailure(t, 2561, "expected one missing full backup")
	requireMissingFullFault(t, verifyTimelines(t, 0, 100, 200, 300))
}
