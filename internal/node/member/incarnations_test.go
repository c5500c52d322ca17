package member

import (
	"context"
	"slices"
	"testing"

	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
)

func TestCrashLoopEvictsNoRunningPeerFromTheHistory(t *testing.T) {
	const runningPeer = 2
	history := newIncarnationHistory()
	for restartCount := range uint64(3 * maxOtherIncarnations) {
		history.recordIncarnation(runningPeer)
		history.recordIncarnation(100 + restartCount)
		if listed := history.listIncarnations(); !slices.Contains(listed, runningPeer) || len(listed) > 1+maxOtherIncarnations {
			t.Fatalf("the history after %d restarts is %v, expected at most %d incarnations, including %d", restartCount, listed, 1+maxOtherIncarnations, runningPeer)
		}
	}
}

func TestHistoryPassesOnlyToTheNextProcessOnTheSameData(t *testing.T) {
	markerDirectory := t.TempDir()
	loadHistory := func(dataDirectory string, clusterID uint64, status raft.DiskStatus) *incarnationHistory {
		history := newIncarnationHistory()
		history.load(&Config{MarkerDirectory: markerDirectory, DataDirectory: dataDirectory}, formation.Identity{ClusterID: clusterID, ID: 1}, status)
		return history
	}
	first := loadHistory("original", 1, raft.DiskVerified)
	first.recordIncarnation(2)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := (&node{resources: &resources{incarnations: first}}).saveIncarnations(ctx); err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		history  *incarnationHistory
		expected []uint64
	}{
		"restart":             {loadHistory("original", 1, raft.DiskUnverified), []uint64{2, first.own}},
		"copy beside it":      {loadHistory("copy", 1, raft.DiskVerified), nil},
		"older copy in place": {loadHistory("original", 1, raft.DiskStale), nil},
		"restore in place":    {loadHistory("original", 2, raft.DiskVerified), nil},
	} {
		if !slices.Equal(test.history.others, test.expected) {
			t.Errorf("%s: the loaded incarnations are %v, expected %v", name, test.history.others, test.expected)
		}
	}
}
