package storage

import (
	"path/filepath"
	"slices"
	"testing"

	"steadykv.example/steadykv/internal/base/vfs"
)

func TestMemberRepairsItselfWhicheverFileIsUnreadable(t *testing.T) {
	for name, unreadableNames := range map[string][]string{
		"format": {formatName}, "identity": {identityName}, "checkpoint after a quarantine": {checkpointName, checkpointName},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRunningFixture(t)
			f.writeHistory(60, 3)
			f.config.IsReplaceable = func([]byte) bool { return true }
			for index, unreadableName := range unreadableNames {
				f.requireNoError(f.storage.maintenance.writeCheckpointNow())
				f.failReads(filepath.Join(testStateDirectory, unreadableName))
				err := f.open()
				if index == len(unreadableNames)-1 && vfs.IsDeviceFailure(err) {
					t.Fatalf("the member does not repair itself although its peers serve: %v", err)
				}
				f.requireNoError(err)
				f.commitOperations()
			}
		})
	}
}

// Bug 2562. The member may have joined a restored cluster that lacks the quarantined writes.
func TestQuarantineWithTheIdentityIsKeptAfterTheRepair(t *testing.T) {
	for _, isCorrupt := range []bool{false, true} {
		f := newCheckpointedFixture(t)
		identityPath := filepath.Join(testStateDirectory, identityName)
		if isCorrupt {
			f.requireNoError(vfs.ReplaceFile(f.memory, identityPath, make([]byte, 100)))
		} else {
			f.config.IsReplaceable = func([]byte) bool { return true }
			f.failReads(identityPath)
		}
		f.requireNoError(f.open())
		f.requireNoError(f.storage.DiscardQuarantinesIfRepaired(repairedStatus))
		if names, _ := f.memory.List(filepath.Join(testStateDirectory, "before-repair-1")); !slices.Contains(names, checkpointName) {
			t.Fatalf("isCorrupt=%t: before-repair-1 has the files %q, expected the checkpoint among them", isCorrupt, names)
		}
		// Bugs 2630 and 2631: an export, a forced cluster and a restart take a quarantine for an unfinished repair.
		stored, _, err := f.storage.directory.listQuarantines()
		f.requireNoError(err)
		if quarantines := append(stored, f.storage.ListQuarantines()...); len(quarantines) > 0 {
			t.Errorf("isCorrupt=%t: quarantines=%v after the repair, expected none", isCorrupt, quarantines)
		}
	}
}
