package backup_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/test/harness"
)

var logEndPattern = regexp.MustCompile(`(?m)^(\w+): the log ends at term \d+, index (\d+)`)

// waitForLogEnds returns the output of `steadykv status` once it has a log end for each of members, and those indexes by name.
func waitForLogEnds(t *testing.T, members ...*harness.Member) (output string, indexes map[string]int) {
	t.Helper()
	harness.WaitUntil(t, "the status has every log end", func() bool {
		// The command fails until a member answers.
		text, _ := exec.Command(harness.BuildSteadykv(t), "status", "--endpoints="+strings.Join(harness.ListEndpoints(members), ",")).Output()
		output, indexes = string(text), map[string]int{}
		for _, match := range logEndPattern.FindAllStringSubmatch(output, -1) {
			indexes[match[1]], _ = strconv.Atoi(match[2])
		}
		return len(indexes) == len(members)
	})
	return output, indexes
}

func TestRemainingMembersAreRankedByTheirDisks(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 5})
	hung, intact, lost := cluster.Members[0], cluster.Members[1], cluster.Members[2:]
	cluster.MoveLeader(lost[0])
	putOnAll(t, cluster, "first")
	cluster.SetFault(hung, harness.Fault{Disk: vfs.DiskFault{Hang: true}})
	client := cluster.NewClient(lost...)
	putKey(t, client, "second")
	revision := putKey(t, client, "third")
	cluster.WaitForStatus(intact, "has synced the puts", func(status harness.Status) bool {
		return status.Revision >= revision && status.DurableIndex >= status.AppliedIndex
	})
	intact.Kill()
	revision = putKey(t, client, "only in memory")
	cluster.WaitForStatus(hung, "has applied the puts", func(status harness.Status) bool { return status.Revision >= revision })
	for _, member := range lost {
		member.Kill()
	}
	startMembers(t, intact)
	output, indexes := waitForLogEnds(t, hung, intact)
	if indexes[hung.Name] >= indexes[intact.Name] || !strings.Contains(output, "only in its memory") ||
		!strings.Contains(output, fmt.Sprintf("later writes: %s, %s, %s;", lost[0].Name, lost[1].Name, lost[2].Name)) {
		t.Fatalf("the status does not rank %s first, and name the hung disk and the unknown logs:\n%s", intact.Name, output)
	}

	// The entries in the memory of the running member are no reason to wait.
	intact.Kill()
	addForceFlag(intact)
	cluster.StartMembers(intact)
	requireKeys(t, cluster.NewClient(intact), "first", "second", "third")
}

func TestClusterContinuesFromReplicaWithLatestLog(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	harness.RequireNoError(t, cluster.StartReplicas(harness.NewContext(t), 1, nil))
	voter, replica := cluster.ListOthers(cluster.WaitForLeader())[0], cluster.Replicas[0]
	voter.Kill()
	revision := putKey(t, cluster.NewClient(cluster.ListOthers(voter)...), "kept")
	cluster.WaitForStatus(replica, "has synced the put", func(status harness.Status) bool {
		return status.Revision >= revision && status.DurableIndex >= status.AppliedIndex
	})
	for _, member := range cluster.Members {
		member.Kill()
	}
	startMembers(t, voter)
	if output, indexes := waitForLogEnds(t, voter, replica); indexes[voter.Name] >= indexes[replica.Name] {
		t.Fatalf("the status does not rank the replica first:\n%s", output)
	}
	voter.Kill()
	replica.Kill()
	addForceFlag(replica)
	cluster.StartMembers(replica)
	requireKeys(t, cluster.NewClient(replica), "kept")
}

func TestForcedMemberWaitsForPausedMember(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	forced, paused := cluster.Members[0], cluster.Members[1]
	// A member can be ready before its first sync, and cannot be forced without a state.
	putOnAll(t, cluster, "kept")
	forced.Kill()
	putOnAll(t, cluster, "later")
	cluster.Members[2].Kill()
	resume := pauseMembers(t, paused)
	addForceFlag(forced)
	startMembers(t, forced)
	waitForStatusError(t, cluster, forced, "the log of "+paused.Name+"="+paused.PeerURL+" is unknown")
	resume()
	waitForStatusError(t, cluster, forced, "stop this member and start that one")
}

func TestStatusNamesFileThatPreventsSecondForcedCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 2})
	forced, lost := cluster.Members[0], cluster.Members[1]
	putOnAll(t, cluster, "kept")
	cluster.Kill()
	addForceFlag(forced)
	cluster.StartMembers(forced)
	_, err := cluster.NewClient(forced).MemberAdd(harness.NewContext(t), []string{lost.PeerURL})
	harness.RequireNoError(t, errors.Join(err, lost.Erase()))
	lost.InitialCluster, lost.InitialClusterState = localcluster.FormatInitialCluster(cluster.Members), "existing"
	cluster.StartMembers(lost)
	cluster.WaitForStatus(lost, "votes", func(status harness.Status) bool { return !status.IsLearner })

	lost.Kill()
	path := filepath.Join(forced.DataDirectory, "force-new-cluster")
	waitForStatusError(t, cluster, forced, fmt.Sprintf("until you delete %q", path))
	forced.Kill()
	harness.RequireNoError(t, os.Remove(path))
	cluster.StartMembers(forced)
	requireKeys(t, cluster.NewClient(forced), "kept")
}

// The flags of the forced member list only itself, so only its former membership names the other one.
func TestForcedMemberAtNewURLWaitsForLaterLog(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	forced, later := cluster.Members[0], cluster.Members[1]
	putOnAll(t, cluster, "kept")
	forced.Kill()
	putOnAll(t, cluster, "later")
	cluster.Kill()
	startMembers(t, later)
	waitForLogEnds(t, later)
	spare, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	forced.PeerURL, forced.InitialCluster = spare.PeerURL, forced.Name+"="+spare.PeerURL
	addForceFlag(forced)
	startMembers(t, forced)
	waitForStatusError(t, cluster, forced, fmt.Sprintf("the log of member %q ends at", later.Name))
	later.Kill()
	cluster.WaitForMembers(forced)
	requireKeys(t, cluster.NewClient(forced), "kept")
}

// Bug 1670: a listener on 0.0.0.0 also receives the query for the member's former peer URL.
func TestForcedMemberDoesNotWaitForItselfAtItsFormerURL(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1})
	forced := cluster.Members[0]
	putOnAll(t, cluster, "kept")
	cluster.Kill()
	spare, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	forced.Arguments = append(forced.Arguments, "--listen-peer-urls="+forced.PeerURL+","+spare.PeerURL)
	forced.PeerURL, forced.InitialCluster = spare.PeerURL, forced.Name+"="+spare.PeerURL
	addForceFlag(forced)
	startMembers(t, forced)
	cluster.WaitForMembers(forced)
	requireKeys(t, cluster.NewClient(forced), "kept")
}

// Bug 1673: the first forced member serves at its former peer URL, but not the cluster of the second one's log.
func TestSecondForcedMemberAtNewURLExits(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	first, second := cluster.Members[0], cluster.Members[1]
	putOnAll(t, cluster, "kept")
	cluster.Kill()
	addForceFlag(first, second)
	cluster.StartMembers(first)
	spare, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	second.PeerURL, second.InitialCluster = spare.PeerURL, second.Name+"="+spare.PeerURL
	requireRejectedStart(t, cluster, "already runs the new cluster", second)
	requireKeys(t, cluster.NewClient(first), "kept")
}
