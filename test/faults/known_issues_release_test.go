package faults

import (
	"os/exec"
	"strings"
	"testing"

	"steadykv/internal/raft"
	"steadykv/internal/version"
	"steadykv/test/harness"
)

func TestRecoveryBesideEarlierReleaseRepeatsNoTerm(t *testing.T) {
	t.Parallel()
	for _, release := range harness.Releases {
		t.Run(release.Name, func(t *testing.T) { recoverBesideEarlierRelease(t, release) })
	}
}

// recoverBesideEarlierRelease runs release on the member with the unverified copy. Only current has the entries of lostTerm.
func recoverBesideEarlierRelease(t *testing.T, release harness.Release) {
	cluster := harness.NewCluster(t, harness.NewFaultOptions(3))
	restored, lagging, current := cluster.Members[0], cluster.Members[1], cluster.Members[2]
	restored.Binary = release.Build(t)
	cluster.StartMembers(cluster.Members...)
	putKey(t, cluster, "first", cluster.Members...)
	if release.MaxCluster > version.Cluster1 {
		waitForGenerations(cluster)
	}
	cluster.Kill()
	cluster.CopyData(restored)
	cluster.StartMembers(restored, current)
	// The log records a commit along with a later write.
	for _, key := range []string{"lost", "later"} {
		putKey(t, cluster, key, current)
	}
	lostTerm := readTerm(t, cluster)
	cluster.Kill()
	cluster.RollBackData(restored)
	cluster.DeleteMarkers(restored)

	startWithoutWaiting(t, restored, lagging)
	cluster.WaitForStatus(lagging, "names the operator's command", harness.NeedsOperator)
	endpoints := strings.Join(harness.ListEndpoints([]*harness.Member{restored, lagging}), ",")
	harness.RunCommand(t, exec.Command(lagging.Binary, "member", "accept-unverified-disks", "--endpoints="+endpoints))
	putKey(t, cluster, "recovered", restored, lagging)
	if term := readTerm(t, cluster); term <= lostTerm {
		t.Fatalf("the recovery repeated a term: term=%d, expected more than lostTerm=%d", term, lostTerm)
	}
	startWithoutWaiting(t, current)
	harness.WaitUntil(t, "the member with the lost writes exits", func() bool { return !current.IsRunning() })
	if cluster.CountInLog(current, "conflicts with a committed entry") == 0 {
		t.Error("the member did not fail with an error that names the conflict")
	}
}

func TestRecoveryElectsEarlierReleaseWithLongestLog(t *testing.T) {
	t.Parallel()
	for _, release := range harness.Releases {
		t.Run(release.Name, func(t *testing.T) {
			cluster := harness.NewCluster(t, harness.NewFaultOptions(3))
			upgraded, earlier, recovered := cluster.Members[0], cluster.Members[1], cluster.Members[:2]
			earlier.Binary = release.Build(t)
			cluster.StartMembers(cluster.Members...)
			putKey(t, cluster, "first", cluster.Members...)
			if release.MaxCluster > version.Cluster1 {
				waitForGenerations(cluster)
			}
			upgraded.Kill()
			cluster.WaitForLeader(cluster.Members[1:]...)
			putKey(t, cluster, "second", earlier)
			cluster.Kill()
			cluster.DeleteMarkers(upgraded)
			cluster.DeleteMarkers(earlier)

			startWithoutWaiting(t, recovered...)
			cluster.WaitForStatus(upgraded, "names the operator's command", harness.NeedsOperator)
			cluster.WaitForStatus(earlier, "has loaded its data", func(status harness.Status) bool { return status.DiskStatus != "" })
			harness.RunCommand(t, newAcceptCommand(recovered, "--leader-timeout=30s"))
			requireRecovery(t, cluster, recovered...)
			if term := readTerm(t, cluster); !raft.MaySpanRecovery(0, term) {
				t.Fatalf("term=%d, expected the recovery to skip terms", term)
			}
		})
	}
}
