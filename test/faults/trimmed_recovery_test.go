package faults

import (
	"os"
	"path/filepath"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// The member with the lost writes must stop before an import overwrites them.
func TestRestartedLeaderRemembersRecoveryInClusterVersion1(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(3, "--max-cluster-version=1"))
	recovered, current := cluster.Members[:2], cluster.Members[2]
	putKey(t, cluster, "second", cluster.Members...)
	takeColdCopy(cluster)
	cluster.Members[0].Kill()
	cluster.WaitForLeader(cluster.Members[1:]...)
	// The log records a commit along with a later write.
	for range 3 {
		putKey(t, cluster, "lost", current)
	}
	cluster.Kill()
	for _, member := range recovered {
		cluster.RollBackData(member)
		cluster.DeleteMarkers(member)
	}
	startWithoutWaiting(t, recovered...)
	runOperatorCommand(t, cluster, recovered...)
	requireRecovery(t, cluster, recovered...)
	client := cluster.NewClient(recovered...)
	for range 50 {
		_, err := client.Put(harness.NewContext(t), "lost", harness.NewRandomValue(30_000))
		harness.RequireNoError(t, err)
	}
	for _, member := range recovered {
		harness.WaitUntil(t, member.Name+" has recorded the recovery", func() bool {
			_, err := os.Stat(filepath.Join(member.DataDirectory, "recoveries"))
			return err == nil
		})
	}
	cluster.Kill()
	cluster.StartMembers(recovered...)

	startWithoutWaiting(t, current)
	harness.WaitUntil(t, "the member with the lost writes exits", func() bool { return !current.IsRunning() })
	if cluster.CountInLog(current, "conflicts with a committed entry") == 0 {
		t.Error("the member did not fail with an error that names the conflict")
	}
}
