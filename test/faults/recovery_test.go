package faults

import (
	"bytes"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// These tests cover the recovery table in journal/restart-rules.md.

var acceptCommandPattern = regexp.MustCompile("`steadykv (member accept-unverified-disks[^`]*)`")

// stopCleanly stops one member after the other.
func stopCleanly(t *testing.T, members ...*harness.Member) {
	t.Helper()
	for _, member := range members {
		harness.RequireNoError(t, member.Terminate(harness.Timeout))
		harness.RequireNoError(t, member.Wait())
	}
}

// startAfterReboot starts stopped members without their markers.
func startAfterReboot(t *testing.T, cluster *harness.Cluster, members ...*harness.Member) {
	t.Helper()
	for _, member := range members {
		cluster.DeleteMarkers(member)
	}
	startWithoutWaiting(t, members...)
}

// killMinority leaves a bare majority, and only that has the key "second".
func killMinority(t *testing.T, cluster *harness.Cluster) (majority, minority []*harness.Member) {
	t.Helper()
	majorityCount := len(cluster.Members)/2 + 1
	majority, minority = slices.Clone(cluster.Members[:majorityCount]), slices.Clone(cluster.Members[majorityCount:])
	killMembers(minority...)
	cluster.WaitForLeader(majority...)
	putKey(t, cluster, "second", majority...)
	return majority, minority
}

// requireRecovery requires that members get a leader, have the key "second" and commit a write.
func requireRecovery(t *testing.T, cluster *harness.Cluster, members ...*harness.Member) {
	t.Helper()
	cluster.WaitForLeader(members...)
	waitForVerifiedDisks(cluster, members...)
	requireKey(t, cluster, "second", members...)
	putKey(t, cluster, "third", members...)
}

// runOperatorCommand requires that members have no leader and that each asks for the operator. It runs the command that they name.
func runOperatorCommand(t *testing.T, cluster *harness.Cluster, members ...*harness.Member) {
	t.Helper()
	var match []string
	for _, member := range members {
		cluster.WaitForStatus(member, "names the operator's command", func(status harness.Status) bool {
			match = acceptCommandPattern.FindStringSubmatch(strings.Join(status.Errors, "\n"))
			return match != nil && reportsNeedsOperator(cluster, member)
		})
	}
	harness.WaitUntil(t, "the members agree on whether the command can lose writes", func() bool {
		recovery := cluster.ReadStatus(members[0]).Recovery
		return !slices.ContainsFunc(members, func(member *harness.Member) bool { return cluster.ReadStatus(member).Recovery != recovery })
	})
	requireNoLeader(t, cluster, members...)
	arguments := append(strings.Fields(match[1]), "--endpoints="+strings.Join(harness.ListEndpoints(members), ","))
	harness.RunCommand(t, exec.Command(members[0].Binary, arguments...))
}

func reportsNeedsOperator(cluster *harness.Cluster, member *harness.Member) bool {
	return bytes.Contains(cluster.GetHTTP(member, "/metrics"), []byte("\nsteadykv_needs_operator 1\n"))
}

// recoveryCase has a fault that leaves the key "second" on at least one of the members that it returns, which are running.
type recoveryCase struct {
	name         string
	memberCounts []int
	injectFault  func(*testing.T, *harness.Cluster) []*harness.Member
}

func runRecoveryCases(t *testing.T, needsOperator bool, cases []recoveryCase) {
	t.Parallel()
	for _, test := range cases {
		for _, memberCount := range test.memberCounts {
			t.Run(fmt.Sprintf("%s, %d members", test.name, memberCount), func(t *testing.T) {
				cluster := startClusterWithGenerations(t, memberCount)
				running := test.injectFault(t, cluster)
				if needsOperator {
					runOperatorCommand(t, cluster, running...)
				}
				requireRecovery(t, cluster, running...)
				for _, member := range cluster.Members {
					if !slices.ContainsFunc(running, func(other *harness.Member) bool { return other.Name == member.Name }) {
						cluster.StartMembers(member)
						requireKey(t, cluster, "third", member)
					}
				}
			})
		}
	}
}

func TestClusterRecoversByItself(t *testing.T) {
	runRecoveryCases(t, false, []recoveryCase{
		{"rolling unclean reboot", []int{2, 3, 5}, rebootEachUncleanly},
		{"power loss", []int{1, 2, 3, 5}, losePowerAndStartAll},
		{"power loss with one disk copy", []int{1, 2, 3, 5}, withDiskCopies("1", losePower)},
		{"unclean reboot in a bare majority with no disk copies", []int{3, 5}, withDiskCopies("0", crashOneOfBareMajority)},
		{"bare majority after all rebooted with no disk copies", []int{3, 5}, withDiskCopies("0", rebootAllAndStartBareMajority)},
		{"volumes return from other hosts", []int{1, 2, 3, 5}, moveVolumesAndReturn},
		{"clean reboots in a bare majority", []int{3, 5}, rebootEachOfBareMajority},
		{"overlapping clean reboots in a bare majority", []int{5}, rebootAllButOneOfBareMajority},
		{"clean process restart in a bare majority", []int{3}, restartOneOfBareMajority},
		{"wipe while there is no leader", []int{3}, eraseOneWithoutLeader},
	})
}

func TestStatusNamesCommandThatRecoversCluster(t *testing.T) {
	runRecoveryCases(t, true, []recoveryCase{
		{"unclean reboot in a bare majority", []int{3, 5}, crashOneOfBareMajority},
		{"unclean reboot in a bare majority with one disk copy", []int{5}, withDiskCopies("1", crashOneOfBareMajority)},
		{"power loss beside a dead machine", []int{5}, losePower},
		{"wipe of one of two voters", []int{2}, eraseOneWithoutLeader},
		{"wipe of one of two voters beside its leader", []int{2}, eraseFollower},
		{"bare majority after all stopped and rebooted", []int{3, 5}, rebootAllAndStartBareMajority},
		{"the others fail during a clean reboot", []int{3, 5}, killMinorityDuringReboot},
		{"bare majority without the token's holder", []int{3}, killTokenHolder},
		{"all restored from one cold copy", []int{1, 2, 3, 5}, restoreAllFromColdCopy},
		{"stale majority beside the only current disk", []int{3, 5}, rollBackAllButOne},
		{"bare majority with an old copy and no marker", []int{2, 3}, rollBackAndRebootOneOfBareMajority},
		{"power loss of all, one with a copy from before its last reboot", []int{3}, losePowerWithMismatchedCopy},
		{"bare majority with a replaced machine", []int{3, 5}, returnReplacedMachineToBareMajority},
	})
}

func rebootEachUncleanly(t *testing.T, cluster *harness.Cluster) []*harness.Member {
	putKey(t, cluster, "second", cluster.Members...)
	for _, member := range cluster.Members {
		member.Kill()
		startAfterReboot(t, cluster, member)
		requireRecovery(t, cluster, cluster.Members...)
	}
	return cluster.Members
}

// losePower starts one more than a majority, without one of the members that have the last write.
func losePower(t *testing.T, cluster *harness.Cluster) []*harness.Member {
	_, minority := killMinority(t, cluster)
	cluster.Kill()
	running := cluster.Members[max(0, len(minority)-1):]
	startAfterReboot(t, cluster, running...)
	return running
}

func losePowerAndStartAll(t *testing.T, cluster *harness.Cluster) []*harness.Member {
	killMinority(t, cluster)
	cluster.Kill()
	startAfterReboot(t, cluster, cluster.Members...)
	return cluster.Members
}

// moveVolumesAndReturn leaves every member with an intact disk that is ahead of its marker.
func moveVolumesAndReturn(t *testing.T, cluster *harness.Cluster) []*harness.Member {
	cluster.Kill()
	for _, member := range cluster.Members {
		member.Arguments = append(member.Arguments, "--marker-dir="+t.TempDir())
	}
	cluster.StartMembers(cluster.Members...)
	waitForVerifiedDisks(cluster, cluster.Members...)
	putKey(t, cluster, "second", cluster.Members...)
	cluster.Kill()
	for _, member := range cluster.Members {
		member.Arguments = member.Arguments[:len(member.Arguments)-1]
	}
	startWithoutWaiting(t, cluster.Members...)
	return cluster.Members
}

// rebootEachOfBareMajority reboots the leader, and then each member.
func rebootEachOfBareMajority(t *testing.T, cluster *harness.Cluster) []*harness.Member {
	majority, _ := killMinority(t, cluster)
	for _, member := range append([]*harness.Member{cluster.WaitForLeader(majority...)}, majority...) {
		stopCleanly(t, member)
		startAfterReboot(t, cluster, member)
		requireRecovery(t, cluster, majority...)
	}
	return majority
}

func rebootAllButOneOfBareMajority(t *testing.T, cluster *harness.Cluster) []*harness.Member {
	majority, _ := killMinority(t, cluster)
	stopCleanly(t, majority[1:]...)
	startAfterReboot(t, cluster, majority[1:]...)
	return majority
}

// restartOneOfBareMajority also kills the holder, which must keep the token.
func restartOneOfBareMajority(t *testing.T, cluster *harness.Cluster) []*harness.Member {
	majority, _ := killMinority(t, cluster)
	stopCleanly(t, majority[0])
	cluster.Kill()
	startWithoutWaiting(t, majority...)
	return majority
}

func eraseOneWithoutLeader(t *testing.T, cluster *harness.Cluster) []*harness.Member {
	putKey(t, cluster, "second", cluster.Members...)
	cluster.Kill()
	harness.RequireNoError(t, cluster.Members[0].Erase())
	startWithoutWaiting(t, cluster.Members...)
	return cluster.Members
}

func eraseFollower(t *testing.T, cluster *harness.Cluster) []*harness.Member {
	putKey(t, cluster, "second", cluster.Members...)
	follower := cluster.ListOthers(cluster.WaitForLeader())[0]
	follower.Kill()
	harness.RequireNoError(t, follower.Erase())
	startWithoutWaiting(t, follower)
	return cluster.Members
}

func crashOneOfBareMajority(t *testing.T, cluster *harness.Cluster) []*harness.Member {
	majority, _ := killMinority(t, cluster)
	majority[0].Kill()
	startAfterReboot(t, cluster, majority[0])
	return majority
}

func rebootAllAndStartBareMajority(t *testing.T, cluster *harness.Cluster) []*harness.Member {
	majority, _ := killMinority(t, cluster)
	stopCleanly(t, majority...)
	startAfterReboot(t, cluster, majority...)
	return majority
}

func killMinorityDuringReboot(t *testing.T, cluster *harness.Cluster) []*harness.Member {
	putKey(t, cluster, "second", cluster.Members...)
	majority := cluster.Members[:len(cluster.Members)/2+1]
	stopCleanly(t, majority[0])
	killMembers(cluster.ListOthers(majority...)...)
	startAfterReboot(t, cluster, majority[0])
	return majority
}

func killTokenHolder(t *testing.T, cluster *harness.Cluster) []*harness.Member {
	majority, minority := killMinority(t, cluster)
	stopCleanly(t, majority[0])
	cluster.Kill()
	running := append(minority, majority[0])
	startWithoutWaiting(t, running...)
	return running
}

// takeColdCopy copies every data directory while the cluster is stopped.
func takeColdCopy(cluster *harness.Cluster) {
	cluster.Kill()
	for _, member := range cluster.Members {
		cluster.CopyData(member)
	}
	cluster.StartMembers(cluster.Members...)
	waitForVerifiedDisks(cluster, cluster.Members...)
}

// restartWithColdCopy restarts the cluster, with members rolled back behind their markers.
func restartWithColdCopy(t *testing.T, cluster *harness.Cluster, members ...*harness.Member) {
	cluster.Kill()
	for _, member := range members {
		cluster.RollBackData(member)
	}
	startWithoutWaiting(t, cluster.Members...)
}

func restoreAllFromColdCopy(t *testing.T, cluster *harness.Cluster) []*harness.Member {
	putKey(t, cluster, "second", cluster.Members...)
	takeColdCopy(cluster)
	putKey(t, cluster, "lost", cluster.Members...)
	restartWithColdCopy(t, cluster, cluster.Members...)
	return cluster.Members
}

// rollBackAllButOne requires the election to compare every log, since the old ones are a majority.
func rollBackAllButOne(t *testing.T, cluster *harness.Cluster) []*harness.Member {
	takeColdCopy(cluster)
	majority, _ := killMinority(t, cluster)
	restartWithColdCopy(t, cluster, cluster.ListOthers(majority[1])...)
	return cluster.Members
}

func copyDataBeforeReboot(t *testing.T, cluster *harness.Cluster, member *harness.Member) {
	member.Kill()
	cluster.CopyData(member)
	startAfterReboot(t, cluster, member)
	waitForVerifiedDisks(cluster, member)
}

func losePowerWithMismatchedCopy(t *testing.T, cluster *harness.Cluster) []*harness.Member {
	copyDataBeforeReboot(t, cluster, cluster.Members[0])
	killMinority(t, cluster)
	cluster.Kill()
	cluster.RollBackData(cluster.Members[0])
	startAfterReboot(t, cluster, cluster.Members...)
	return cluster.Members
}

// rollBackAndRebootOneOfBareMajority leaves a disk that only its peers know to be mismatched.
func rollBackAndRebootOneOfBareMajority(t *testing.T, cluster *harness.Cluster) []*harness.Member {
	member := cluster.Members[0]
	copyDataBeforeReboot(t, cluster, member)
	majority, _ := killMinority(t, cluster)
	cluster.Kill()
	cluster.RollBackData(member)
	cluster.DeleteMarkers(member)
	startWithoutWaiting(t, majority...)
	return majority
}

func returnReplacedMachineToBareMajority(t *testing.T, cluster *harness.Cluster) []*harness.Member {
	replacement, peers := cluster.Members[0], cluster.Members[1:1+len(cluster.Members)/2]
	replacement.Kill()
	oldMachine := detachMachine(t, cluster, replacement)
	cluster.StartMembers(replacement)
	majority := append([]*harness.Member{replacement}, peers...)
	killMembers(cluster.ListOthers(majority...)...)
	cluster.WaitForLeader(majority...)
	putKey(t, cluster, "second", majority...)
	// Without a leader, nothing tells the old machine that it is mismatched.
	cluster.Kill()
	running := append([]*harness.Member{oldMachine}, peers...)
	startWithoutWaiting(t, running...)
	return running
}

func TestStatusNamesExportWhenMajorityIsEmpty(t *testing.T) {
	cluster := startClusterWithGenerations(t, 3)
	majority, _ := killMinority(t, cluster)
	remainingMember, erased := majority[0], cluster.ListOthers(majority[0])
	// A leader that is still in office would send its data to the empty disks.
	cluster.Kill()
	for _, member := range erased {
		harness.RequireNoError(t, member.Erase())
	}
	startWithoutWaiting(t, cluster.Members...)
	cluster.WaitForStatus(remainingMember, "names snapshot export", func(status harness.Status) bool {
		return strings.Contains(strings.Join(status.Errors, "\n"), "snapshot export") && !harness.NeedsOperator(status) && reportsNeedsOperator(cluster, remainingMember)
	})
	requireNoLeader(t, cluster, cluster.Members...)

	stopCleanly(t, cluster.Members...)
	restoreClusterFrom(t, cluster, remainingMember)
	requireRecovery(t, cluster, cluster.Members...)
}

func TestMemberWithWritesThatOperatorGaveUpStopsAndKeepsThem(t *testing.T) {
	t.Run("within the leader's log", func(t *testing.T) { returnMemberWithLostWrites(t, 0) })
	t.Run("before the leader's log", func(t *testing.T) { returnMemberWithLostWrites(t, 30) })
}

// returnMemberWithLostWrites starts that member after largeWriteCount writes of 64 KiB.
func returnMemberWithLostWrites(t *testing.T, largeWriteCount int) {
	cluster := startClusterWithGenerations(t, 3)
	putKey(t, cluster, "second", cluster.Members...)
	takeColdCopy(cluster)
	current, rolledBack := cluster.Members[0], cluster.Members[1:]
	// The log records a commit along with a later write.
	for _, key := range []string{"lost", "later"} {
		putKey(t, cluster, key, current)
	}
	stopCleanly(t, current)
	cluster.Kill()
	for _, member := range rolledBack {
		cluster.RollBackData(member)
	}
	startWithoutWaiting(t, rolledBack...)
	runOperatorCommand(t, cluster, rolledBack...)
	requireRecovery(t, cluster, rolledBack...)
	client := cluster.NewClient(rolledBack...)
	for range largeWriteCount {
		_, err := client.Put(harness.NewContext(t), "large", harness.NewRandomValue(64<<10))
		harness.RequireNoError(t, err)
	}

	startWithoutWaiting(t, current)
	harness.WaitUntil(t, "the member with the lost writes exits", func() bool { return !current.IsRunning() })
	if current.Wait() == nil || cluster.CountInLog(current, "conflicts with a committed entry") == 0 {
		t.Fatal("the member did not fail with an error that names the conflict")
	}
	requireKey(t, cluster, "third", rolledBack...)
	cluster.Kill()
	restoreClusterFrom(t, cluster, current)
	requireKey(t, cluster, "lost", cluster.Members...)
}

// restoreClusterFrom starts a stopped cluster from the export of remaining member.
func restoreClusterFrom(t *testing.T, cluster *harness.Cluster, remainingMember *harness.Member) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "backup")
	harness.RunCommand(t, exec.Command(remainingMember.Binary, "snapshot", "export", remainingMember.DataDirectory, path))
	for _, member := range cluster.Members {
		harness.RequireNoError(t, member.Erase())
		harness.RunCommand(t, exec.Command(member.Binary, "snapshot", "restore", "--data-dir="+member.DataDirectory, path))
	}
	startWithoutWaiting(t, cluster.Members...)
}
