package faults

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/test/harness"
)

// startGrownCluster returns a cluster of three, as kubeadm forms it, that has the key "old" and is stopped.
func startGrownCluster(t *testing.T) (cluster *harness.Cluster, founder *harness.Member, joiners []*harness.Member) {
	t.Helper()
	t.Parallel()
	cluster = harness.StartCluster(t, harness.Options{})
	for range 2 {
		joiners = append(joiners, joinAsKubeadm(t, cluster, cluster.Members))
	}
	putKey(t, cluster, "old", cluster.Members...)
	cluster.Kill()
	return cluster, cluster.Members[0], joiners
}

// putKey writes key through members.
func putKey(t *testing.T, cluster *harness.Cluster, key string, members ...*harness.Member) {
	t.Helper()
	cluster.WaitForMembers(members...)
	_, err := cluster.NewClient(members...).Put(harness.NewContext(t), key, "acknowledged")
	harness.RequireNoError(t, err)
}

// requireKey waits until each of members serves, and requires that it has key.
func requireKey(t *testing.T, cluster *harness.Cluster, key string, members ...*harness.Member) {
	t.Helper()
	cluster.WaitForMembers(members...)
	for _, member := range members {
		response, err := cluster.NewClient(member).Get(harness.NewContext(t), key)
		harness.RequireNoError(t, err)
		if response.Count != 1 {
			t.Fatalf("%s has lost the acknowledged key %q", member.Name, key)
		}
	}
}

func TestWipedSoleFounderStopsWhenItsPreviousClusterReturns(t *testing.T) {
	for name, restartCount := range map[string]int{"in its first run": 0, "after a reboot": 1} {
		t.Run(name, func(t *testing.T) {
			const advice = "--initial-cluster-state=existing"
			cluster, founder, joiners := startGrownCluster(t)
			harness.RequireNoError(t, founder.Wipe())
			cluster.ReinstallMachine(founder)
			cluster.StartMembers(founder)
			putKey(t, cluster, "new", founder)
			for range restartCount {
				founder.Kill()
				cluster.DeleteMarkers(founder)
				cluster.StartMembers(founder)
			}
			startWithoutWaiting(t, joiners[0])
			harness.WaitUntil(t, "the founder exits", func() bool { return !founder.IsRunning() })
			if founder.Wait() == nil || cluster.CountInLog(founder, advice) != 1 {
				t.Fatalf("the founder did not fail with an error that contains %q", advice)
			}

			joiners[0].Kill()
			electionCount := cluster.CountInLog(founder, "became leader")
			startWithoutWaiting(t, founder)
			err := founder.WaitReady(harness.NewContext(t))
			if !errors.Is(err, localcluster.ErrNotRunning) || cluster.CountInLog(founder, advice) != 2 || cluster.CountInLog(founder, "became leader") != electionCount {
				t.Fatalf("a restart while the previous cluster is down was not refused: %v", err)
			}

			cluster.StartMembers(joiners...)
			harness.RequireNoError(t, founder.Wipe())
			founder.InitialCluster, founder.InitialClusterState = localcluster.FormatInitialCluster(cluster.Members), "existing"
			cluster.StartMembers(founder)
			requireKey(t, cluster, "old", cluster.Members...)
		})
	}
}

func TestOperatorKeepsNewClusterOfWipedSoleFounder(t *testing.T) {
	cluster, founder, joiners := startGrownCluster(t)
	harness.RequireNoError(t, founder.Wipe())
	cluster.ReinstallMachine(founder)
	cluster.StartMembers(founder)
	putKey(t, cluster, "new", founder)
	startWithoutWaiting(t, joiners[0])
	harness.WaitUntil(t, "the founder exits", func() bool { return !founder.IsRunning() })
	path := filepath.Join(harness.FindStateDirectory(founder), "previous-cluster")
	if cluster.CountInLog(founder, path) == 0 {
		t.Fatalf("the error does not name %q", path)
	}
	joiners[0].Kill()
	harness.RequireNoError(t, os.Remove(path))
	cluster.StartMembers(founder)
	requireKey(t, cluster, "new", founder)
}

func TestMembersOfAnotherClusterCannotStopSoleFounder(t *testing.T) {
	for name, formCluster := range map[string]func(*testing.T, *harness.Cluster, *harness.Member){
		"with another token": func(_ *testing.T, cluster *harness.Cluster, founder *harness.Member) {
			founder.InitialClusterToken += "-new"
			cluster.StartMembers(founder)
		},
		"with another member": func(t *testing.T, cluster *harness.Cluster, founder *harness.Member) {
			cluster.StartMembers(founder)
			joinAsKubeadm(t, cluster, []*harness.Member{founder})
		},
		"with a removed member": func(t *testing.T, cluster *harness.Cluster, founder *harness.Member) {
			cluster.StartMembers(founder)
			removeMember(t, cluster, cluster.NewClient(founder), joinAsKubeadm(t, cluster, []*harness.Member{founder}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, founder, joiners := startGrownCluster(t)
			harness.RequireNoError(t, founder.Wipe())
			cluster.ReinstallMachine(founder)
			formCluster(t, cluster, founder)
			putKey(t, cluster, "new", founder)
			startWithoutWaiting(t, joiners...)
			for range 2 {
				rejectionCount := cluster.CountInLog(founder, "cluster ID mismatch")
				harness.RequireNoError(t, founder.Restart())
				harness.WaitUntil(t, "the founder rejects the other cluster", func() bool { return cluster.CountInLog(founder, "cluster ID mismatch") > rejectionCount })
				select {
				case <-founder.Exited():
					t.Fatalf("the founder exited: %v", founder.Wait())
				case <-time.After(time.Second):
				}
				requireKey(t, cluster, "new", founder)
			}
		})
	}
}

func TestRestartedMemberDoesNotStopNewClusterOfRemovedFounder(t *testing.T) {
	cluster, founder, joiners := startGrownCluster(t)
	cluster.StartMembers(cluster.Members...)
	removeMember(t, cluster, cluster.NewClient(joiners...), founder)
	putKey(t, cluster, "removed", joiners...)
	requireKey(t, cluster, "removed", joiners...)
	cluster.Kill()
	harness.RequireNoError(t, founder.Wipe())
	cluster.StartMembers(founder)
	putKey(t, cluster, "new", founder)
	for range 2 {
		cluster.StartMembers(joiners...)
		requireKey(t, cluster, "old", joiners...)
		if !founder.IsRunning() {
			t.Fatalf("the founder exited: %v", founder.Wait())
		}
		for _, joiner := range joiners {
			harness.RequireNoError(t, joiner.Terminate(time.Minute))
		}
	}
	requireKey(t, cluster, "new", founder)
}

// The founder's machine has no record, so only the exported backup tells which cluster is the later one.
func TestMembersOfReplacedClusterCannotStopRestoredSoleFounder(t *testing.T) {
	cluster, founder, joiners := startGrownCluster(t)
	harness.RequireNoError(t, founder.Wipe())
	cluster.ReinstallMachine(founder)
	path := filepath.Join(t.TempDir(), "backup")
	harness.RunCommand(t, exec.Command(founder.Binary, "snapshot", "export", joiners[0].DataDirectory, path))
	harness.RunCommand(t, exec.Command(founder.Binary, "snapshot", "restore", "--data-dir="+founder.DataDirectory, path))
	cluster.StartMembers(founder)
	putKey(t, cluster, "new", founder)
	startWithoutWaiting(t, joiners...)
	for _, joiner := range joiners {
		harness.WaitUntil(t, joiner.Name+" exits", func() bool {
			return !joiner.IsRunning() && cluster.CountInLog(joiner, "was replaced by cluster") > 0
		})
	}
	requireKey(t, cluster, "new", founder)
	harness.RequireNoError(t, founder.Restart())
	requireKey(t, cluster, "new", founder)
}
