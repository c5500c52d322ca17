package faults

import (
	"bytes"
	"crypto/rand"
	"os"
	"testing"
	"time"

	"steadykv.example/steadykv/test/harness"
)

// While no peer answers, the corrupted directory may be the last copy of its intact data.
func TestCorruptedDirectoryOutlivesAStartWithoutPeers(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	corrupted, key := cluster.Members[0], rand.Text()
	_, err := cluster.NewClient(corrupted).Put(harness.NewContext(t), key, "value")
	harness.RequireNoError(t, err)
	cluster.WaitForStatus(corrupted, "has synced the put", func(status harness.Status) bool { return status.DurableIndex >= status.AppliedIndex })
	cluster.Kill()
	corruptText(t, cluster, corrupted, "format", "steadykv")
	startWithoutWaiting(t, corrupted)
	cluster.WaitForStatus(corrupted, "has found the damage", func(status harness.Status) bool { return status.DiskStatus == "stale" })
	time.Sleep(time.Second) // Ten rounds of housekeeping.
	corrupted.Kill()
	for path := range harness.ListDataFiles(corrupted) {
		content, err := os.ReadFile(path)
		harness.RequireNoError(t, err)
		if bytes.Contains(content, []byte(key)) {
			return
		}
	}
	t.Fatal("no file of the member holds the key any more")
}
