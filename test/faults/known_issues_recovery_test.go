package faults

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"steadykv/internal/knownbug"
	"steadykv/test/harness"
)

func TestRecoveryFailsWhileAnUnlistedMemberIsPaused(t *testing.T) {
	knownbug.AllowFailure(t, 102, "gave up the writes of a paused member")
	cluster, _ := stopWithUnverifiedCopy(t)
	recovered, current := cluster.Members[:2], cluster.Members[2]
	startWithoutWaiting(t, current)
	cluster.WaitForStatus(current, "has loaded its data", func(status harness.Status) bool { return status.DiskStatus != "" })
	harness.RequireNoError(t, current.Pause())
	startWithoutWaiting(t, recovered...)
	cluster.WaitForStatus(recovered[1], "names the operator's command", harness.NeedsOperator)
	if exec.Command(current.Binary, "member", "accept-unverified-disks", "--endpoints="+strings.Join(harness.ListEndpoints(recovered), ",")).Run() == nil {
		t.Error("the command gave up the writes of a paused member")
	}
}

func TestRepeatedRecoveriesFromOneCopyRaiseTheRevision(t *testing.T) {
	knownbug.AllowFailure(t, 104, "do not rise")
	cluster, _ := stopWithUnverifiedCopy(t)
	recovered := cluster.Members[:2]
	for _, member := range recovered {
		cluster.CopyData(member)
	}
	var revisions []int64
	for range 4 {
		startWithoutWaiting(t, recovered...)
		runOperatorCommand(t, cluster, recovered...)
		requireRecovery(t, cluster, recovered...)
		revisions = append(revisions, cluster.ReadStatus(recovered[0]).Revision)
		cluster.Kill()
		for _, member := range recovered {
			cluster.RollBackData(member)
			cluster.DeleteMarkers(member)
		}
	}
	if !slices.IsSorted(revisions) || revisions[0] == revisions[1] {
		t.Errorf("revisions %v do not rise", revisions)
	}
}
