package backup_test

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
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

// Bug 2321. Behind a proxy or a load balancer, the writer's only endpoint leads to another member after the outage.
func TestWriterContinuesThroughAMemberThatHasFreedTheChanges(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{MemberCount: 3}), newDirectoryLocation(t)
	holder, other := source.Members[2], source.Members[0]
	startWriter := func(member *harness.Member) *process {
		return startProcess(t, backups.newCommand("run", "--interval=100ms", "--listen-metrics=127.0.0.1:0", "--endpoints="+member.ClientURL))
	}
	client, writer := source.NewClient(holder), startWriter(holder)
	writer.waitForOutput("wrote and verified a full backup")
	backups.waitForRevision(putKey(t, client, "saved"))
	writer.kill()
	missedRevision := putKey(t, client, "key")
	putKey(t, client, "key")
	compactRevision := putKey(t, client, "key")
	_, err := client.Compact(harness.NewContext(t), compactRevision, clientv3.WithCompactPhysical())
	harness.RequireNoError(t, err)
	_, err = source.NewClient(other).Get(harness.NewContext(t), "key")
	harness.RequireNoError(t, err)
	// The member frees the changes in the background.
	time.Sleep(2 * time.Second)
	startWriter(other)
	if timelines := backups.waitForRevision(compactRevision); len(timelines) != 1 || !backups.canRestore(fmt.Sprint("--at-revision=", missedRevision)) {
		t.Errorf("timelines are %+v, expected one that restores revision %d", timelines, missedRevision)
	}
}
