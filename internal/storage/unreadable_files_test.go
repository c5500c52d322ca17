package storage

import (
	"path/filepath"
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
