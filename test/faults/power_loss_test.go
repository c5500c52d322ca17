package faults

import (
	"context"
	"fmt"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

func TestRebootsBesideLaggingVoterNeedNoCatchUp(t *testing.T) {
	t.Parallel()
	for memberCount, rebootCount := range map[int]int{3: 1, 5: 4} {
		t.Run(fmt.Sprint(memberCount, " voters"), func(t *testing.T) {
			cluster := startClusterWithGenerations(t, memberCount)
			lagging := cluster.ListOthers(cluster.WaitForLeader())[0]
			current := cluster.ListOthers(lagging)
			// The catch-up takes 40 s.
			cluster.SetFault(lagging, harness.Fault{Link: transport.LinkFault{BytesPerSecond: 500_000}})
			missedRevision := putKeys(t, cluster.NewClient(current...), "missed", 50, 4000)
			killMembers(current[:rebootCount]...)
			startAfterReboot(t, cluster, current[:rebootCount]...)
			putKey(t, cluster, "second", current...)
			if revision := cluster.ReadStatus(lagging).Revision; revision >= missedRevision {
				t.Errorf("the lagging voter has revision %d, expected less than %d", revision, missedRevision)
			}
			cluster.SetFault(lagging, harness.Fault{})
			requireRecovery(t, cluster, cluster.Members...)
		})
	}
}

func TestPowerLossBesideDistantVoterEndsWithoutOperator(t *testing.T) {
	cluster := startClusterWithGenerations(t, 5)
	distant := cluster.ListOthers(cluster.WaitForLeader())[0]
	rebooted := cluster.ListOthers(distant)
	// With a shorter log, the distant voter cannot be the leader.
	distant.Kill()
	putKey(t, cluster, "second", rebooted...)
	killMembers(rebooted...)
	startAfterReboot(t, cluster, distant)
	cluster.WaitForStatus(distant, "runs", func(status harness.Status) bool { return status.Phase == "running" })
	cluster.SetFault(distant, harness.Fault{Link: transport.LinkFault{Delay: 700 * time.Millisecond}})
	startAfterReboot(t, cluster, rebooted...)
	requireRecovery(t, cluster, rebooted...)
}

func TestStatusNamesVoterForWhichPowerLossWaits(t *testing.T) {
	cluster := startClusterWithGenerations(t, 3)
	running, absent := cluster.Members[:2], cluster.Members[2]
	cluster.Kill()
	startAfterReboot(t, cluster, running...)
	for _, member := range running {
		cluster.WaitForError(member, fmt.Sprintf("the quorum lacks voter %q", absent.Name))
	}
}

func TestReplicaAnswersNoReadFromHistoryThatRestoredVotersAbandoned(t *testing.T) {
	cluster := startClusterWithGenerations(t, 3)
	harness.RequireNoError(t, cluster.StartReplicas(harness.NewContext(t), 1, nil))
	voters, replica := cluster.Members, cluster.Replicas[0]
	killMembers(voters...)
	for _, voter := range voters {
		cluster.CopyData(voter)
	}
	cluster.StartMembers(voters...)
	putKeys(t, cluster.NewClient(voters...), "abandoned", 20, 1)
	requireKey(t, cluster, "abandoned", replica)
	abandonedTerm, client := cluster.ReadStatus(replica).Term, cluster.NewClient(replica)

	// A replica that still knows a leader would tell the voters its term.
	harness.RequireNoError(t, replica.Pause())
	killMembers(voters...)
	for _, voter := range voters {
		cluster.RollBackData(voter)
	}
	startAfterReboot(t, cluster, voters...)
	putKey(t, cluster, "second", voters...)
	if term := cluster.ReadStatus(voters[0]).Term; term <= abandonedTerm {
		t.Errorf("term %d follows the abandoned term %d", term, abandonedTerm)
	}
	harness.RequireNoError(t, replica.Resume())
	// The replica may pass the read on to a voter.
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if response, err := client.Get(ctx, "abandoned"); err == nil && response.Count != 0 {
		t.Errorf("the replica answers a linearizable read with %v", response)
	}
	waitForExitMessage(t, cluster, replica, "conflicts with a committed entry")
}

func TestPowerLossEndsBesideVoterWhoseRoundTripExceedsFirstConnectTimeout(t *testing.T) {
	t.Parallel()
	harness.RunInPrivateNetwork(t, func() {
		options := harness.NewFaultOptions(3)
		options.UseNamespaces = true
		cluster := harness.StartCluster(t, options)
		waitForGenerations(cluster)
		rebooted, distant := cluster.Members[:2], cluster.Members[2]
		killMembers(rebooted...)
		cluster.SetFault(distant, harness.Fault{Network: harness.NetworkFault{PeerDelayIn: 2100 * time.Millisecond}})
		startAfterReboot(t, cluster, rebooted...)
		harness.WaitUntil(t, "a write succeeds", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := cluster.NewClient(rebooted...).Put(ctx, "key", "value")
			return err == nil
		})
	})
}
