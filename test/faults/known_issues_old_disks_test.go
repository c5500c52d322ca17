package faults

import (
	"os/exec"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// The members have the disks of a power loss at the time of the copies.
func TestCopiesOfEveryDiskLoseNoAcknowledgedWrite(t *testing.T) {
	knownbug.ExpectFailure(t, 127, "has lost the acknowledged key")
	cluster := startClusterWithGenerations(t, 3)
	takeColdCopy(cluster)
	putKey(t, cluster, "later", cluster.Members...)
	cluster.Kill()
	for _, member := range cluster.Members {
		cluster.RollBackData(member)
	}
	startAfterReboot(t, cluster, cluster.Members...)
	if cluster.WaitReady(harness.NewContext(t)) == nil {
		requireKey(t, cluster, "later", cluster.Members...)
	}
}

// The image is from between the additions and the promotions, and the initial member's --initial-cluster lists only itself.
func TestMachineImageOfSingleVoterDoesNotServeWhileItsPromotedLearnersAreDown(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 645, "has lost the acknowledged key")
	cluster := harness.StartCluster(t, harness.Options{})
	initialMember := cluster.Members[0]
	for range 2 {
		addUnstartedMember(t, cluster)
	}
	initialMember.Kill()
	cluster.CopyData(initialMember)
	cluster.StartMembers(cluster.Members...)
	client := cluster.NewClient(initialMember)
	harness.WaitUntil(t, "all members are voters", func() bool {
		response, err := client.MemberList(harness.NewContext(t))
		return err == nil && !slices.ContainsFunc(response.Members, (*pb.Member).GetIsLearner)
	})
	putKey(t, cluster, "new", cluster.Members...)
	cluster.Kill()
	cluster.RollBackData(initialMember)
	requireKeyOrRejectionAfterReinstallation(t, cluster, initialMember, "new")
}

// The voter with the key "lost" runs in a network namespace of its own, which nobody else reaches. Its address refuses connections, like that of a stopped member.
func TestRecoveryGivesUpNoWriteOfARunningVoterThatIsUnreachable(t *testing.T) {
	knownbug.ExpectFailure(t, 102, `has lost the acknowledged key "lost"`)
	isolationPrefix := []string{"unshare", "--net", "sh", "-c", `ip link set lo up && exec "$@"`, "sh"}
	if err := exec.Command(isolationPrefix[0], append(isolationPrefix[1:], "true")...).Run(); err != nil {
		t.Skipf("no network namespace: %v", err)
	}
	cluster, _ := stopWithUnverifiedCopy(t)
	reachable, unreachable := cluster.Members[:2], cluster.Members[2]
	unreachable.CommandPrefix = isolationPrefix
	startWithoutWaiting(t, cluster.Members...)
	cluster.WaitForStatus(reachable[1], "names the operator's command", harness.NeedsOperator)
	output, err := newAcceptCommand(reachable, "--leader-timeout="+harness.Timeout.String()).CombinedOutput()
	if !unreachable.IsRunning() {
		t.Fatal("the unreachable voter has exited")
	}
	if t.Logf("the command returned %v: %s", err, output); err == nil {
		requireKey(t, cluster, "lost", reachable...)
	}
}

func TestMajorityServesWithoutTheOperatorAfterAPowerLossThatDestroysAVoter(t *testing.T) {
	knownbug.ExpectFailure(t, 1508, "waits for the operator")
	cluster := startClusterWithGenerations(t, 3)
	majority := cluster.Members[:2]
	cluster.Kill()
	startAfterReboot(t, cluster, majority...)
	status := cluster.WaitForStatus(majority[0], "has a leader or names the operator's command", func(status harness.Status) bool {
		return status.Leader != 0 || harness.NeedsOperator(status)
	})
	if status.Leader == 0 {
		t.Fatalf("a majority with intact disks waits for the operator: %q", status.Errors)
	}
	requireKey(t, cluster, "first", majority...)
}

// The new cluster has the flags and the token of the former one, of which a member has missed the removal.
func TestFormerPeerDoesNotStopNewClusterOnReinstalledInitialMember(t *testing.T) {
	knownbug.ExpectFailure(t, 646, "a former peer has stopped the new cluster")
	cluster, initialMember, joiners := startGrownCluster(t)
	cluster.StartMembers(cluster.Members...)
	joiners = append(joiners, joinAsKubeadm(t, cluster, cluster.Members))
	lagging := joinAsKubeadm(t, cluster, cluster.Members)
	lagging.Kill()
	removeMember(t, cluster, cluster.NewClient(joiners...), initialMember)
	cluster.Kill()
	harness.RequireNoError(t, initialMember.Erase())
	cluster.ReinstallMachine(initialMember)
	cluster.StartMembers(initialMember)
	putKey(t, cluster, "new", initialMember)
	startWithoutWaiting(t, lagging)
	select {
	case <-initialMember.Exited():
		t.Fatal("a former peer has stopped the new cluster")
	case <-time.After(harness.Timeout):
	}
	requireKey(t, cluster, "new", initialMember)
}
