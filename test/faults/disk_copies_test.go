package faults

import (
	"bytes"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/test/harness"
)

const needsCommandSample = `steadykv_needs_command{command="steadykv member accept-unverified-disks"}`

func runDiskCopies(members []*harness.Member, arguments ...string) (string, error) {
	arguments = append([]string{"member", "disk-copies", "--endpoints=" + strings.Join(harness.ListEndpoints(members), ",")}, arguments...)
	output, err := exec.Command(members[0].Binary, arguments...).CombinedOutput()
	return string(output), err
}

// withDiskCopies returns injectFault for a cluster with that setting.
func withDiskCopies(count string, injectFault func(*testing.T, *harness.Cluster) []*harness.Member) func(*testing.T, *harness.Cluster) []*harness.Member {
	return func(t *testing.T, cluster *harness.Cluster) []*harness.Member {
		cluster.SetDiskCopies(count)
		return injectFault(t, cluster)
	}
}

// The four members that start first have the disks of a power loss before the write.
func TestCopiesOfSeveralDisksLoseNoWrite(t *testing.T) {
	t.Parallel()
	for _, copyCount := range []int{2, 4} {
		t.Run(fmt.Sprint(copyCount, " copies"), func(t *testing.T) {
			cluster := startClusterWithGenerations(t, 5)
			takeColdCopy(cluster)
			current, others := cluster.Members[0], cluster.Members[1:]
			killMembers(others[copyCount:]...)
			cluster.WaitForLeader(cluster.Members[:1+copyCount]...)
			putKey(t, cluster, "second", current)
			cluster.WaitForStatus(current, "has synced the write", func(status harness.Status) bool { return status.DurableIndex >= status.CommitIndex })
			cluster.Kill()
			for _, member := range others[:copyCount] {
				cluster.RollBackData(member)
			}
			startAfterReboot(t, cluster, others...)
			requireNoLeader(t, cluster, others...)
			startAfterReboot(t, cluster, current)
			requireRecovery(t, cluster, cluster.Members...)
		})
	}
}

func TestUncleanRebootsBesideDeadMachineNameCommandAtOnce(t *testing.T) {
	cluster := startClusterWithGenerations(t, 5)
	running := cluster.Members[:4]
	cluster.Members[4].Kill()
	cluster.WaitForLeader(running...)
	putKey(t, cluster, "second", running...)
	if !bytes.Contains(cluster.GetHTTP(running[0], "/metrics"), []byte(needsCommandSample+" 0\n")) {
		t.Errorf("%s is not 0 in a cluster with a quorum", needsCommandSample)
	}
	killMembers(running[:2]...)
	startAfterReboot(t, cluster, running[:2]...)
	startTime := time.Now()
	for _, member := range running {
		cluster.WaitForStatus(member, "names the command in its metric", func(status harness.Status) bool {
			return status.Phase == "running" && bytes.Contains(cluster.GetHTTP(member, "/metrics"), []byte(needsCommandSample+" 1\n"))
		})
	}
	t.Logf("every member named the command after %v", time.Since(startTime))
	runOperatorCommand(t, cluster, running...)
	requireRecovery(t, cluster, running...)
}

func TestEmptyDiskCompletesNoQuorumWithoutCopies(t *testing.T) {
	cluster := startClusterWithGenerations(t, 3)
	cluster.SetDiskCopies("0")
	majority, minority := killMinority(t, cluster)
	cluster.Kill()
	harness.RequireNoError(t, majority[0].Erase())
	startAfterReboot(t, cluster, majority[0], minority[0])
	requireNoLeader(t, cluster, majority[0], minority[0])
	startAfterReboot(t, cluster, majority[1])
	requireRecovery(t, cluster, cluster.Members...)
}

func TestDiskCopiesAreShownAndSurviveCatchUp(t *testing.T) {
	cluster := startClusterWithGenerations(t, 3)
	requireCount := func(expected string) {
		t.Helper()
		for _, member := range cluster.Members {
			cluster.WaitForStatus(member, "has the setting", func(status harness.Status) bool { return status.DiskCopies == expected })
		}
		if output, err := runDiskCopies(cluster.Members); err != nil || strings.Count(output, ": "+expected+"\n") != len(cluster.Members) {
			t.Errorf("the command printed %q with error %v, expected %s for each member", output, err, expected)
		}
		output := harness.RunCommand(t, exec.Command(cluster.Members[0].Binary, "status", "--endpoints="+harness.ListEndpoints(cluster.Members)[0]))
		if !strings.Contains(output, "\ndisk copies: "+expected+"\n") {
			t.Errorf("status printed %q, expected %s disk copies", output, expected)
		}
	}
	requireCount("any")
	if output, err := runDiskCopies(cluster.Members, "all"); err == nil || !strings.Contains(output, `expected "any" or 0 to 64`) {
		t.Errorf("an invalid count gave %q with error %v", output, err)
	}

	// The first endpoint is down, and the second is a follower.
	leader := cluster.WaitForLeader()
	followers := cluster.ListOthers(leader)
	followers[0].Kill()
	if output, err := runDiskCopies(followers, "2"); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	client := cluster.NewClient(leader)
	for range 30 {
		_, err := client.Put(harness.NewContext(t), "large", harness.NewRandomValue(64<<10))
		harness.RequireNoError(t, err)
	}
	harness.RequireNoError(t, followers[0].Erase())
	cluster.StartMembers(followers[0])
	requireCount("2")
	cluster.Kill()
	cluster.StartMembers(cluster.Members...)
	requireCount("2")

	killMembers(followers...)
	if output, err := runDiskCopies(cluster.Members, "0"); err == nil || cluster.ReadStatus(leader).DiskCopies != "2" {
		t.Errorf("without a quorum, the command printed %q with error %v, and status has %q", output, err, cluster.ReadStatus(leader).DiskCopies)
	}
}

func TestClusterVersion3RejectsOtherDiskCopies(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Arguments: []string{"--max-cluster-version=3"}})
	if output, err := runDiskCopies(cluster.Members, "0"); err == nil || !strings.Contains(output, "is 1 until the cluster version rises") {
		t.Errorf("the command printed %q with error %v, expected a refusal that names the version", output, err)
	}
	if actual := cluster.ReadStatus(cluster.Members[0]).DiskCopies; actual != "1" {
		t.Errorf("status has %q disk copies, expected 1", actual)
	}
}

func TestNewAndRestoredClustersTakeInitialDiskCopies(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--initial-disk-copies=0"}})
	waitForVerifiedDisks(cluster, cluster.Members...)
	requireRecovery(t, cluster, crashOneOfBareMajority(t, cluster)...)

	// The flag has no effect on an existing cluster, and a backup does not have the setting.
	cluster.Kill()
	for _, member := range cluster.Members {
		member.Arguments = append(member.Arguments, "--initial-disk-copies=1")
	}
	for _, expected := range []string{"0", "1"} {
		if expected == "0" {
			cluster.StartMembers(cluster.Members...)
		} else {
			cluster.Kill()
			restoreClusterFrom(t, cluster, cluster.Members[0])
		}
		requireRecovery(t, cluster, cluster.Members...)
		for _, member := range cluster.Members {
			if actual := cluster.ReadStatus(member).DiskCopies; actual != expected {
				t.Errorf("%s has %q disk copies, expected %q", member.Name, actual, expected)
			}
		}
	}
}

// No write follows the change, so only the members' own records show after the power loss that it has committed.
func TestPowerLossAfterChangeOfIdleClusterNeedsNoOperator(t *testing.T) {
	for name, change := range map[string]func(*testing.T, *harness.Cluster){
		"removal of the third voter": func(t *testing.T, cluster *harness.Cluster) {
			removedID := cluster.GetMemberID(cluster.Members[2])
			harness.WaitUntil(t, "the voter is removed", func() bool {
				_, err := cluster.NewClient(cluster.Members[:2]...).MemberRemove(harness.NewContext(t), removedID)
				return err == nil || errors.Is(err, rpctypes.ErrMemberNotFound)
			})
		},
		"lower number of disk copies": func(_ *testing.T, cluster *harness.Cluster) { cluster.SetDiskCopies("0") },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startClusterWithGenerations(t, 3)
			running := cluster.Members[:2]
			putKey(t, cluster, "second", running...)
			change(t, cluster)
			// A linearizable read waits until its member has applied the change.
			requireKey(t, cluster, "second", running...)
			time.Sleep(time.Second)
			for _, member := range running {
				harness.WaitUntil(t, member.Name+" has synced its log", func() bool { return cluster.ReadMetric(member, "steadykv_sync_pending_seconds") == 0 })
			}
			cluster.Kill()
			startAfterReboot(t, cluster, running...)
			requireRecovery(t, cluster, running...)
		})
	}
}
