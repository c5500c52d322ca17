package faults

import (
	"os/exec"
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/test/harness"
)

func TestRecoveryBesideEarlierReleaseRepeatsNoTerm(t *testing.T) {
	t.Parallel()
	for _, release := range harness.Releases {
		t.Run(release.Name, func(t *testing.T) { recoverBesideEarlierRelease(t, release, runCommandOfEarlierRelease) })
	}
}

func TestRecoveryWaitsForUpgradeOfEarlierRelease(t *testing.T) {
	t.Parallel()
	for _, release := range harness.Releases {
		t.Run(release.Name, func(t *testing.T) { recoverBesideEarlierRelease(t, release, upgradeAndRunCommand) })
	}
}

// runCommandOfEarlierRelease uses the executable of the first member, whose command refuses no release.
func runCommandOfEarlierRelease(t *testing.T, cluster *harness.Cluster, members ...*harness.Member) {
	for _, member := range members {
		// The command of release 0.2.0 is sent only once.
		cluster.WaitForStatus(member, "names the operator's command", harness.NeedsOperator)
	}
	harness.RunCommand(t, newAcceptCommand(members, "--command-timeout=30s"))
}

// upgradeAndRunCommand runs the release of the first of two members on both, and requires a refusal until both are upgraded.
func upgradeAndRunCommand(t *testing.T, cluster *harness.Cluster, members ...*harness.Member) {
	members[1].Binary = members[0].Binary
	harness.RequireNoError(t, members[1].Restart())
	endpoints := strings.Join(harness.ListEndpoints(members), ",")
	for _, upgraded := range members {
		for _, member := range members {
			cluster.WaitForStatus(member, "names the operator's command", harness.NeedsOperator)
		}
		upgraded.Binary = harness.BuildSteadykv(t)
		output, err := exec.Command(upgraded.Binary, "member", "accept-unverified-disks", "--endpoints="+endpoints).CombinedOutput()
		if err == nil || !strings.Contains(string(output), "runs a release before 0.4.0") {
			t.Fatalf("the command returned %v, expected a refusal: %s", err, output)
		}
		harness.RequireNoError(t, upgraded.Restart())
	}
	runOperatorCommand(t, cluster, members...)
}

// recoverBesideEarlierRelease runs release on the member with the unverified copy. Only current has the entries of lostTerm.
func recoverBesideEarlierRelease(t *testing.T, release harness.Release, runCommand func(*testing.T, *harness.Cluster, ...*harness.Member)) {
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
	runCommand(t, cluster, restored, lagging)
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
			runCommandOfEarlierRelease(t, cluster, earlier, upgraded)
			requireRecovery(t, cluster, recovered...)
			if term := readTerm(t, cluster); !raft.MaySpanRecovery(0, term) {
				t.Fatalf("term=%d, expected the recovery to skip terms", term)
			}
		})
	}
}
