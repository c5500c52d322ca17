package backup_test

import (
	"fmt"
	"testing"

	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/storage/backup"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// A member holds compacted changes for only 15 s after a writer's last request.
func TestChangesThatAreCompactedWhileTheWriterIsDownCanBeRestored(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1503, "cannot be restored")
	source, backups := harness.StartCluster(t, harness.Options{}), newDirectoryLocation(t)
	client, writer := source.NewClient(), backups.startWriter(source)
	backups.waitForRevision(putKey(t, client, "saved"))
	writer.kill()
	saved, err := requestIncrement(t, client, backup.SegmentHeader{})
	harness.RequireNoError(t, err)
	missedRevision := putKey(t, client, "key")
	putKey(t, client, "key")
	compactRevision := putKey(t, client, "key")
	_, err = client.Compact(harness.NewContext(t), compactRevision)
	harness.RequireNoError(t, err)
	// The outage lasts until the member has freed the changes, or for harness.Timeout if it keeps them.
	_ = wait.Until(t.Context(), harness.Timeout, "the member frees the compacted changes", func() bool {
		_, err := requestIncrement(t, client, saved)
		return status.Code(err) == backup.CodeDiscontinuity
	})
	backups.startWriter(source)
	backups.waitForRevision(compactRevision)
	if !backups.canRestore(fmt.Sprint("--at-revision=", missedRevision)) {
		t.Errorf("revision %d, which was compacted while the writer was down, cannot be restored", missedRevision)
	}
}
