package faults

import (
	"errors"
	"os/exec"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/test/harness"
)

// stopWithUnverifiedCopy returns a stopped cluster in which only the last member has the key
// "lost", and its revision. The first member has an unverified copy, and the second one was down.
func stopWithUnverifiedCopy(t *testing.T) (cluster *harness.Cluster, lostRevision int64) {
	cluster = startClusterWithGenerations(t, 3)
	restored, lagging, current := cluster.Members[0], cluster.Members[1], cluster.Members[2]
	putKey(t, cluster, "second", cluster.Members...)
	takeColdCopy(cluster)
	lagging.Kill()
	cluster.WaitForLeader(restored, current)
	for _, key := range []string{"lost", "later"} {
		putKey(t, cluster, key, current)
	}
	lostRevision = cluster.ReadStatus(current).Revision - 1
	cluster.Kill()
	cluster.RollBackData(restored)
	cluster.DeleteMarkers(restored)
	return cluster, lostRevision
}

func TestRecoveryReusesNoRevision(t *testing.T) {
	cluster, lostRevision := stopWithUnverifiedCopy(t)
	recovered, current := cluster.Members[:2], cluster.Members[2]
	startWithoutWaiting(t, recovered...)
	runOperatorCommand(t, cluster, recovered...)
	requireRecovery(t, cluster, recovered...)
	client := cluster.NewClient(recovered...)
	if _, err := client.Get(harness.NewContext(t), "lost", clientv3.WithRev(lostRevision)); !errors.Is(err, rpctypes.ErrCompacted) {
		t.Fatalf("a read at lostRevision=%d returned %v, expected %v", lostRevision, err, rpctypes.ErrCompacted)
	}
	if response := <-client.Watch(harness.NewContext(t), "third", clientv3.WithRev(lostRevision+1)); response.CompactRevision == 0 {
		t.Fatalf("a watch after lostRevision=%d returned %+v, expected a compaction", lostRevision, response)
	}
	startWithoutWaiting(t, current)
	harness.WaitUntil(t, "the member with the lost writes exits", func() bool { return !current.IsRunning() })
	requireKey(t, cluster, "third", recovered...)
}

// startWithPausedVoter starts the cluster of stopWithUnverifiedCopy, and pauses the member with the key "lost".
func startWithPausedVoter(t *testing.T) *harness.Cluster {
	cluster, _ := stopWithUnverifiedCopy(t)
	current := cluster.Members[2]
	startWithoutWaiting(t, current)
	cluster.WaitForStatus(current, "has loaded its data", func(status harness.Status) bool { return status.DiskStatus != "" })
	harness.RequireNoError(t, current.Pause())
	startWithoutWaiting(t, cluster.Members[:2]...)
	cluster.WaitForStatus(cluster.Members[1], "names the operator's command", harness.NeedsOperator)
	return cluster
}

func newAcceptCommand(listed []*harness.Member, flag string) *exec.Cmd {
	return exec.Command(listed[0].Binary, "member", "accept-unverified-disks", flag, "--endpoints="+strings.Join(harness.ListEndpoints(listed), ","))
}

func TestRecoveryFailsWhileLogOfRunningMemberIsUnknown(t *testing.T) {
	cluster := startWithPausedVoter(t)
	for _, listed := range [][]*harness.Member{cluster.Members, cluster.Members[:2]} {
		output, err := newAcceptCommand(listed, "--leader-timeout=3s").CombinedOutput()
		if err == nil || !strings.Contains(string(output), "no disk was accepted") {
			t.Fatalf("with %d endpoints, the command returned %v, expected a refusal: %s", len(listed), err, output)
		}
	}
	harness.RequireNoError(t, cluster.Members[2].Resume())
	requireRecovery(t, cluster, cluster.Members...)
	requireKey(t, cluster, "lost", cluster.Members...)
}

func TestRecoveryProceedsWithoutIgnoredMember(t *testing.T) {
	cluster := startWithPausedVoter(t)
	recovered := cluster.Members[:2]
	harness.RunCommand(t, newAcceptCommand(recovered, "--ignore-members="+cluster.Members[2].Name))
	requireRecovery(t, cluster, recovered...)
}
