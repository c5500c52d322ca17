package faults

import (
	"strings"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// rollBackVoters returns three running voters that are copies from before the key "lost", and wait for the operator.
// prepareWitness runs after the copies were taken. The member that it returns has that key, and keeps running.
func rollBackVoters(t *testing.T, cluster *harness.Cluster, prepareWitness func() *harness.Member) (witness *harness.Member) {
	t.Helper()
	voters := cluster.Members[:3]
	putKey(t, cluster, "second", voters...)
	killMembers(voters...)
	for _, voter := range voters {
		cluster.CopyData(voter)
	}
	cluster.StartMembers(voters...)
	witness = prepareWitness()
	for range 20 {
		putKey(t, cluster, "lost", witness)
	}
	cluster.WaitForStatus(witness, "has synced the puts", func(status harness.Status) bool { return status.DurableIndex >= status.AppliedIndex })
	for _, voter := range voters {
		cluster.WaitForHostRecord(voter, witness)
	}
	killMembers(voters...)
	for _, voter := range voters {
		cluster.RollBackData(voter)
	}
	return witness
}

func requireRefusalThatNames(t *testing.T, cluster *harness.Cluster, witness *harness.Member) {
	t.Helper()
	voters := cluster.Members[:3]
	startWithoutWaiting(t, voters...)
	for _, voter := range voters {
		cluster.WaitForStatus(voter, "names the operator's command", harness.NeedsOperator)
	}
	ignoreFlag := "--ignore-members=" + witness.Name
	output, err := newAcceptCommand(voters, "--leader-timeout=1s").CombinedOutput()
	if err == nil || !strings.Contains(string(output), "no disk was accepted") || !strings.Contains(string(output), ignoreFlag) {
		t.Fatalf("the command returned %v, expected a refusal with %s: %s", err, ignoreFlag, output)
	}
	witness.Kill()
	if output := harness.RunCommand(t, newAcceptCommand(voters, "--leader-timeout=1m")); !strings.Contains(output, "count as stopped: "+witness.Name) {
		t.Fatalf("the output does not name the stopped member %s: %s", witness.Name, output)
	}
	requireRecovery(t, cluster, voters...)
}

func TestRecoveryFailsBesidePausedVoterThatCopiesListAsLearner(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithReplicas(t, 1)
	witness := rollBackVoters(t, cluster, func() *harness.Member {
		id, client := cluster.GetMemberID(cluster.Replicas[0]), cluster.NewClient()
		harness.WaitUntil(t, "the replica is promoted", func() bool {
			_, err := client.MemberPromote(harness.NewContext(t), id)
			return err == nil
		})
		return cluster.Replicas[0]
	})
	harness.RequireNoError(t, witness.Pause())
	requireRefusalThatNames(t, cluster, witness)
}

func TestRecoveryFailsBesidePausedMemberThatCopiesLack(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	witness := rollBackVoters(t, cluster, func() *harness.Member {
		harness.RequireNoError(t, cluster.StartReplicas(harness.NewContext(t), 1, nil))
		return cluster.Replicas[0]
	})
	harness.RequireNoError(t, witness.Pause())
	requireRefusalThatNames(t, cluster, witness)
}

func TestRecoveryFailsBesideReplicaWithLaterWrites(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithReplicas(t, 1)
	requireRefusalThatNames(t, cluster, rollBackVoters(t, cluster, func() *harness.Member { return cluster.Replicas[0] }))
}
