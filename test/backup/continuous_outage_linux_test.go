package backup_test

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/storage/backup"
	"steadykv.example/steadykv/test/harness"
)

// Bug 1503.
func TestChangesThatAreCompactedWhileTheWriterIsDownCanBeRestored(t *testing.T) {
	t.Parallel()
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
	// The outage lasts until the member has freed the changes, or beyond the hold after each request if it keeps them.
	_ = wait.Until(t.Context(), backup.ChangeHoldDuration+5*time.Second, "the member frees the compacted changes", func() bool {
		_, err := requestIncrement(t, client, saved)
		return status.Code(err) == backup.CodeDiscontinuity
	})
	backups.startWriter(source)
	backups.waitForRevision(compactRevision)
	if !backups.canRestore(fmt.Sprint("--at-revision=", missedRevision)) {
		t.Errorf("revision %d, which was compacted while the writer was down, cannot be restored", missedRevision)
	}
}

func TestChangesForAStoppedWriterCauseNoAlarm(t *testing.T) {
	t.Parallel()
	const quotaBytes, valueBytes = 8 << 20, 64 << 10
	source := harness.StartCluster(t, harness.Options{Arguments: []string{fmt.Sprint("--quota-backend-bytes=", quotaBytes)}})
	backups, client := newDirectoryLocation(t), source.NewClient()
	writer := backups.startWriter(source)
	backups.waitForRevision(putKey(t, client, "saved"))
	writer.kill()
	value := make([]byte, valueBytes)
	_, _ = rand.Read(value)
	for range 4 * quotaBytes / valueBytes {
		response, err := client.Put(harness.NewContext(t), "key", string(value))
		harness.RequireNoError(t, err)
		_, err = client.Compact(harness.NewContext(t), response.Header.Revision)
		harness.RequireNoError(t, err)
	}
	harness.WaitUntil(t, "the member is within its quota", func() bool {
		response, err := client.Status(harness.NewContext(t), client.Endpoints()[0])
		return err == nil && response.DbSizeInUse <= quotaBytes
	})
}
