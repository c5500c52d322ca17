package faults

import (
	"os/exec"
	"strings"
	"testing"

	"steadykv/internal/knownbug"
	"steadykv/test/harness"
)

// The member with the unverified copy runs the earlier release. Only current has the entries of lostTerm.
func TestRecoveryBesideEarlierReleaseRepeatsNoTerm(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 101, "the recovery repeated a term")
	cluster := harness.NewCluster(t, harness.NewFaultOptions(3))
	restored, lagging, current := cluster.Members[0], cluster.Members[1], cluster.Members[2]
	restored.Binary = harness.Releases[1].Build(t)
	cluster.StartMembers(cluster.Members...)
	putKey(t, cluster, "first", cluster.Members...)
	waitForGenerations(cluster)
	cluster.Kill()
	cluster.CopyData(restored)
	cluster.StartMembers(restored, current)
	putKey(t, cluster, "lost", current)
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
		t.Errorf("the recovery repeated a term: term=%d, expected more than lostTerm=%d", term, lostTerm)
	}
}
