package backup_test

import (
	"os"
	"path/filepath"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// Bug 2220.
func TestLatestTimelineWithoutItsFullBackupIsNotSkipped(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{}), newDirectoryLocation(t)
	member, client, writer := source.Members[0], source.NewClient(), backups.startWriter(source)
	backups.waitForRevision(putKey(t, client, "earlier"))
	// A reboot begins a timeline.
	member.Kill()
	source.DeleteMarkers(member)
	source.StartMembers(member)
	timelines := backups.waitForRevision(putKey(t, client, "later"))
	backups.waitForRevision(putKey(t, client, "in an increment"))
	writer.kill()
	harness.RequireNoError(t, os.RemoveAll(filepath.Join(backups.path, timelines[1].Name, "full")))
	backups.requireFailure("its full backup is missing", "verify")
	backups.requireFailure("add --timeline "+timelines[0].Name, "extract", "unused", "--dry-run")
	backups.run("extract", "unused", "--dry-run", "--timeline", timelines[0].Name)
}
