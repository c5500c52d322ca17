package faults

import (
	"testing"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// The marker's name has only the cluster and member IDs.
func TestCopyOfSingleVoterOnItsMachineLeavesItsMarker(t *testing.T) {
	knownbug.ExpectFailure(t, 1440, "takes its intact disk for stale")
	cluster := harness.StartCluster(t, harness.Options{})
	original := cluster.Members[0]
	putKey(t, cluster, "kept", original)
	original.Kill()
	copied := copyMember(t, cluster, original)
	copied.Arguments = original.Arguments
	cluster.StartMembers(copied)
	putKey(t, cluster, "other", copied)
	copied.Kill()
	startWithoutWaiting(t, original)
	if status := cluster.WaitForStatus(original, "has loaded its data", func(status harness.Status) bool { return status.DiskStatus != "" }); status.DiskStatus == "stale" {
		t.Fatal("the original takes its intact disk for stale")
	}
}
