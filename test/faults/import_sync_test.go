package faults

import (
	"crypto/rand"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/test/harness"
)

// The leader counts a member's durable index, so a power loss must not lower it.
func TestImportCountsAsDurableOnlyAfterItsSync(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(3, "--election-timeout=1000"))
	receiver := cluster.ListOthers(cluster.WaitForLeader())[0]
	sources := cluster.ListOthers(receiver)
	cluster.SetFault(receiver, harness.NewIsolation())
	// The transport delivers the 16 MiB that were in flight when the partition ends.
	client, ctx, value := cluster.NewClient(sources...), harness.NewContext(t), make([]byte, 1<<20)
	rand.Read(value)
	for range 20 {
		_, err := client.Put(ctx, "key", string(value))
		harness.RequireNoError(t, err)
	}
	_, err := client.Put(ctx, "key", "last")
	harness.RequireNoError(t, err)
	lastIndex := cluster.WaitForStatus(cluster.WaitForLeader(sources...), "answers", func(harness.Status) bool { return true }).CommitIndex

	cluster.SetFault(receiver, harness.Fault{Disk: vfs.DiskFault{SyncDelay: 200 * time.Millisecond}})
	reported := cluster.WaitForStatus(receiver, "reports the import as durable", func(status harness.Status) bool { return status.DurableIndex >= lastIndex })
	cluster.Kill()
	startWithoutWaiting(t, receiver)
	recovered := cluster.WaitForStatus(receiver, "has opened its directory", func(harness.Status) bool { return true })
	if recovered.DurableIndex < reported.DurableIndex {
		t.Fatalf("the member reported index %d as durable, and recovered index %d", reported.DurableIndex, recovered.DurableIndex)
	}
	if cluster.CountInLog(receiver, "importing state from a peer") == 0 {
		t.Fatal("the member needed no import")
	}
}
