package faults

import (
	"bytes"
	"crypto/rand"
	"os"
	"testing"
	"time"

	"steadykv.example/steadykv/test/harness"
)

// While no peer answers, the damaged directory may be the last copy of its intact data.
func TestDamagedDirectoryOutlivesAStartWithoutPeers(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	damaged, key := cluster.Members[0], rand.Text()
	_, err := cluster.NewClient(damaged).Put(harness.NewContext(t), key, "value")
	harness.RequireNoError(t, err)
	cluster.WaitForStatus(damaged, "has synced the put", func(status harness.Status) bool { return status.DurableIndex >= status.AppliedIndex })
	cluster.Kill()
	corruptText(t, cluster, damaged, "format", "steadykv")
	startWithoutWaiting(t, damaged)
	cluster.WaitForStatus(damaged, "has found the damage", func(status harness.Status) bool { return status.DiskStatus == "stale" })
	time.Sleep(time.Second) // Ten rounds of housekeeping.
	damaged.Kill()
	for path := range harness.ListDataFiles(damaged) {
		content, err := os.ReadFile(path)
		harness.RequireNoError(t, err)
		if bytes.Contains(content, []byte(key)) {
			return
		}
	}
	t.Fatal("no file of the member holds the key any more")
}
