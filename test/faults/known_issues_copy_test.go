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
	if startAndGetDiskStatus(t, cluster, original) == "stale" {
		t.Fatal("the original takes its intact disk for stale")
	}
}

// The copy finds its original serving, and writes after that has stopped.
func TestCopyOfSingleVoterThatOutlastsItsOriginalLeavesItsMarker(t *testing.T) {
	knownbug.ExpectFailure(t, 1440, "takes its intact disk for stale")
	cluster, original, copied := copyPausedSingleVoter(t)
	harness.RequireNoError(t, original.Resume())
	requireKey(t, cluster, "kept", original)
	cluster.StartMembers(copied)
	original.Kill()
	for range 10 {
		putKey(t, cluster, "other", copied)
	}
	copied.Kill()
	if startAndGetDiskStatus(t, cluster, original) == "stale" {
		t.Fatal("the original takes its intact disk for stale")
	}
}
