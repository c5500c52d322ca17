package storage

import (
	"testing"

	"steadykv.example/steadykv/internal/base/version"
)

// An operator can stop the member for the previous release before maintenance has run.
func TestCloseLowersFormatVersionAfterAnOverwrittenRise(t *testing.T) {
	f := newRunningFixture(t)
	f.commitConfiguration(version.Cluster3)
	f.appendConfiguration(version.Cluster4)
	f.requireNoError(f.storage.flushLog())
	f.term++
	f.applyEntry(f.appendOperations(f.newPut("key", 10))[0])
	f.expectFormatVersion(version.Cluster4)

	f.requireNoError(f.storage.Close())
	f.expectFormatVersion(version.Cluster3)
}
