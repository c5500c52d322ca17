package storage

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
)

// A relative link would dangle in member, so it stays, also if a crash interrupts the attempt.
func TestRelativeLinkToSegmentsStaysInUse(t *testing.T) {
	f, parent := newFixture(t, 1), t.TempDir()
	f.config.FS, f.config.Directory = vfs.OS{}, filepath.Join(parent, "data")
	f.fillFlatState()
	linkPath := filepath.Join(f.config.Directory, segmentsName)
	f.requireNoError(errors.Join(os.Rename(linkPath, filepath.Join(parent, "other-disk")), os.Symlink("../other-disk", linkPath)))
	f.commitConfiguration(version.Cluster4)
	f.maintainUntilIdle()
	f.writeHistory(20, 10)
	f.expectWholeState()
	f.requireNoError(f.storage.location.data.beginMoveToMember())
	f.expectWholeState()
}
