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
func startGrownCluster(t *testing.T) (cluster *harness.Cluster, initialMember *harness.Member, joiners []*harness.Member) {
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

func TestErasedSingleInitialMemberStopsWhenItsPreviousClusterReturns(t *testing.T) {
	for name, restartCount := range map[string]int{"in its first run": 0, "after a reboot": 1} {
		t.Run(name, func(t *testing.T) {
			const advice = "--initial-cluster-state=existing"
			cluster, initialMember, joiners := startGrownCluster(t)
			harness.RequireNoError(t, initialMember.Erase())
			cluster.ReinstallMachine(initialMember)
			cluster.StartMembers(initialMember)
			putKey(t, cluster, "new", initialMember)
			for range restartCount {
				initialMember.Kill()
				cluster.DeleteMarkers(initialMember)
				cluster.StartMembers(initialMember)
			}
			startWithoutWaiting(t, joiners[0])
			harness.WaitUntil(t, "the founder exits", func() bool { return !initialMember.IsRunning() })
			if initialMember.Wait() == nil || cluster.CountInLog(initialMember, advice) != 1 {
				t.Fatalf("the founder did not fail with an error that contains %q", advice)
			}

			joiners[0].Kill()
			electionCount := cluster.CountInLog(initialMember, "became leader")
			startWithoutWaiting(t, initialMember)
			err := initialMember.WaitReady(harness.NewContext(t))
			if !errors.Is(err, localcluster.ErrNotRunning) || cluster.CountInLog(initialMember, advice) != 2 || cluster.CountInLog(initialMember, "became leader") != electionCount {
				t.Fatalf("a restart while the previous cluster is down was not refused: %v", err)
			}

			cluster.StartMembers(joiners...)
			harness.RequireNoError(t, initialMember.Erase())
			initialMember.InitialCluster, initialMember.InitialClusterState = localcluster.FormatInitialCluster(cluster.Members), "existing"
			cluster.StartMembers(initialMember)
			requireKey(t, cluster, "old", cluster.Members...)
		})
	}
}

func TestOperatorKeepsNewClusterOfErasedSingleInitialMember(t *testing.T) {
	cluster, initialMember, joiners := startGrownCluster(t)
	harness.RequireNoError(t, initialMember.Erase())
	cluster.ReinstallMachine(initialMember)
	cluster.StartMembers(initialMember)
	putKey(t, cluster, "new", initialMember)
	startWithoutWaiting(t, joiners[0])
	harness.WaitUntil(t, "the founder exits", func() bool { return !initialMember.IsRunning() })
	path := filepath.Join(harness.FindStateDirectory(initialMember), "previous-cluster")
	if cluster.CountInLog(initialMember, path) == 0 {
		t.Fatalf("the error does not name %q", path)
	}
	joiners[0].Kill()
	harness.RequireNoError(t, os.Remove(path))
	cluster.StartMembers(initialMember)
	requireKey(t, cluster, "new", initialMember)
}

func TestMembersOfAnotherClusterCannotStopSingleInitialMember(t *testing.T) {
	for name, formCluster := range map[string]func(*testing.T, *harness.Cluster, *harness.Member){
		"with another token": func(_ *testing.T, cluster *harness.Cluster, initialMember *harness.Member) {
			initialMember.InitialClusterToken += "-new"
			cluster.StartMembers(initialMember)
		},
		"with another member": func(t *testing.T, cluster *harness.Cluster, initialMember *harness.Member) {
			cluster.StartMembers(initialMember)
			joinAsKubeadm(t, cluster, []*harness.Member{initialMember})
		},
		"with a removed member": func(t *testing.T, cluster *harness.Cluster, initialMember *harness.Member) {
			cluster.StartMembers(initialMember)
			removeMember(t, cluster, cluster.NewClient(initialMember), joinAsKubeadm(t, cluster, []*harness.Member{initialMember}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, initialMember, joiners := startGrownCluster(t)
			harness.RequireNoError(t, initialMember.Erase())
			cluster.ReinstallMachine(initialMember)
			formCluster(t, cluster, initialMember)
			putKey(t, cluster, "new", initialMember)
			startWithoutWaiting(t, joiners...)
			for range 2 {
				rejectionCount := cluster.CountInLog(initialMember, "cluster ID mismatch")
				harness.RequireNoError(t, initialMember.Restart())
				harness.WaitUntil(t, "the founder rejects the other cluster", func() bool { return cluster.CountInLog(initialMember, "cluster ID mismatch") > rejectionCount })
				select {
				case <-initialMember.Exited():
					t.Fatalf("the founder exited: %v", initialMember.Wait())
				case <-time.After(time.Second):
				}
				requireKey(t, cluster, "new", initialMember)
			}
		})
	}
}

func TestRestartedMemberDoesNotStopNewClusterOfRemovedInitialMember(t *testing.T) {
	cluster, initialMember, joiners := startGrownCluster(t)
	cluster.StartMembers(cluster.Members...)
	removeMember(t, cluster, cluster.NewClient(joiners...), initialMember)
	putKey(t, cluster, "removed", joiners...)
	requireKey(t, cluster, "removed", joiners...)
	cluster.Kill()
	harness.RequireNoError(t, initialMember.Erase())
	cluster.StartMembers(initialMember)
	putKey(t, cluster, "new", initialMember)
	for range 2 {
		cluster.StartMembers(joiners...)
		requireKey(t, cluster, "old", joiners...)
		if !initialMember.IsRunning() {
			t.Fatalf("the founder exited: %v", initialMember.Wait())
		}
		for _, joiner := range joiners {
			harness.RequireNoError(t, joiner.Terminate(time.Minute))
		}
	}
	requireKey(t, cluster, "new", initialMember)
}

// The initial member's machine has no record, so only the exported backup tells which cluster is the later one.
func TestMembersOfReplacedClusterCannotStopRestoredSingleInitialMember(t *testing.T) {
	cluster, initialMember, joiners := startGrownCluster(t)
	harness.RequireNoError(t, initialMember.Erase())
	cluster.ReinstallMachine(initialMember)
	path := filepath.Join(t.TempDir(), "backup")
	harness.RunCommand(t, exec.Command(initialMember.Binary, "snapshot", "export", joiners[0].DataDirectory, path))
	harness.RunCommand(t, exec.Command(initialMember.Binary, "snapshot", "restore", "--data-dir="+initialMember.DataDirectory, path))
	cluster.StartMembers(initialMember)
	putKey(t, cluster, "new", initialMember)
	startWithoutWaiting(t, joiners...)
	for _, joiner := range joiners {
		harness.WaitUntil(t, joiner.Name+" exits", func() bool {
			return !joiner.IsRunning() && cluster.CountInLog(joiner, "was replaced by cluster") > 0
		})
	}
	requireKey(t, cluster, "new", initialMember)
	harness.RequireNoError(t, initialMember.Restart())
	requireKey(t, cluster, "new", initialMember)
}
