package faults

import (
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// startWithPreviousRelease starts three members, of which the one at index runs the previous release.
func startWithPreviousRelease(t *testing.T, index int) *harness.Cluster {
	t.Parallel()
	cluster := harness.NewCluster(t, harness.NewFaultOptions(3))
	cluster.Members[index].Binary = harness.PreviousRelease.Build(t)
	cluster.StartMembers(cluster.Members...)
	putKey(t, cluster, "first", cluster.Members...)
	waitForVerifiedDisks(cluster, cluster.Members...)
	return cluster
}

// Only current has the entries of lostTerm. The release of restored runs the command.
func TestRecoveryBesidePreviousReleaseRepeatsNoTerm(t *testing.T) {
	for name, index := range map[string]int{"on the copy": 0, "on the lagging member": 1} {
		t.Run(name, func(t *testing.T) {
			cluster := startWithPreviousRelease(t, index)
			restored, lagging, current := cluster.Members[0], cluster.Members[1], cluster.Members[2]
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
			runOperatorCommand(t, cluster, restored, lagging)
			putKey(t, cluster, "recovered", restored, lagging)
			if term := readTerm(t, cluster); term <= lostTerm {
				t.Fatalf("the recovery repeated a term: term=%d, expected more than lostTerm=%d", term, lostTerm)
			}
			startWithoutWaiting(t, current)
			harness.WaitUntil(t, "the member with the lost writes exits", func() bool { return !current.IsRunning() })
			if cluster.CountInLog(current, "conflicts with a committed entry") == 0 {
				t.Error("the member did not fail with an error that names the conflict")
			}
		})
	}
}

func TestRecoveryElectsPreviousReleaseWithLongestLog(t *testing.T) {
	cluster := startWithPreviousRelease(t, 1)
	upgraded, previous := cluster.Members[0], cluster.Members[1]
	upgraded.Kill()
	cluster.WaitForLeader(cluster.Members[1:]...)
	putKey(t, cluster, "second", previous)
	cluster.Kill()
	startAfterReboot(t, cluster, upgraded, previous)
	runOperatorCommand(t, cluster, upgraded, previous)
	requireRecovery(t, cluster, upgraded, previous)
}
