package backup_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/test/harness"
)

const forceFlag = "--force-new-cluster"

func addForceFlag(members ...*harness.Member) {
	for _, member := range members {
		member.Arguments = append(slices.Clip(member.Arguments), forceFlag)
	}
}

func requireKeys(t *testing.T, client *clientv3.Client, expected ...string) {
	t.Helper()
	var actual []string
	for _, keyValue := range readKeys(t, client, 0).Kvs {
		actual = append(actual, string(keyValue.Key))
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("keys are %q, expected %q", actual, expected)
	}
}

// putOnAll returns once every running member has applied the put.
func putOnAll(t *testing.T, cluster *harness.Cluster, key string) (revision int64) {
	t.Helper()
	running := slices.DeleteFunc(slices.Clone(cluster.Members), func(member *harness.Member) bool { return !member.IsRunning() })
	revision = putKey(t, cluster.NewClient(running...), key)
	for _, member := range running {
		cluster.WaitForStatus(member, "has synced the put", func(status harness.Status) bool {
			return status.Revision >= revision && status.DurableIndex >= status.AppliedIndex
		})
	}
	return revision
}

func waitForStatusError(t *testing.T, cluster *harness.Cluster, member *harness.Member, text string) {
	t.Helper()
	harness.WaitUntil(t, member.Name+" reports "+text, func() bool {
		return strings.Contains(strings.Join(cluster.ReadStatus(member).Errors, "\n"), text)
	})
}

func TestForcedClusterServesGrowsAndIgnoresLeftoverFlag(t *testing.T) {
	t.Parallel()
	for _, clusterVersion := range []string{"3", "4", "5"} {
		t.Run("version "+clusterVersion, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{MemberCount: 5, Arguments: []string{"--max-cluster-version=" + clusterVersion}})
			remainingMember, second, lost := cluster.Members[0], cluster.Members[1], cluster.Members[2:]
			putOnAll(t, cluster, "kept")
			remainingMember.Kill()
			lostRevision := putOnAll(t, cluster, "lost")
			cluster.Kill()

			addForceFlag(remainingMember, second)
			cluster.StartMembers(remainingMember)
			client := cluster.NewClient(remainingMember)
			requireKeys(t, client, "kept")
			if revision := putKey(t, client, "new"); revision <= lostRevision {
				t.Fatalf("revision is %d, expected more than the lost %d", revision, lostRevision)
			}
			response := <-client.Watch(harness.NewContext(t), "lost", clientv3.WithRev(lostRevision+1))
			if err := response.Err(); !errors.Is(err, rpctypes.ErrCompacted) {
				t.Fatalf("a watch that has seen the lost write ends with %v, expected %v", err, rpctypes.ErrCompacted)
			}
			requireRejectedStart(t, cluster, replacedText, lost...)

			// The second member has the flag from its first start on an empty directory.
			members := []*harness.Member{remainingMember, second}
			_, err := client.MemberAdd(harness.NewContext(t), []string{second.PeerURL})
			harness.RequireNoError(t, errors.Join(err, second.Erase()))
			second.InitialCluster, second.InitialClusterState = localcluster.FormatInitialCluster(members), "existing"
			cluster.StartMembers(second)
			clusterID := cluster.ReadStatus(remainingMember).ClusterID
			cluster.Kill()
			cluster.StartMembers(members...)
			for _, member := range members {
				requireKeys(t, cluster.NewClient(member), "kept", "new")
				if status := cluster.ReadStatus(member); status.ClusterID != clusterID || len(status.Members) != 2 {
					t.Fatalf("%s has cluster %x with %d members, expected %x with 2", member.Name, status.ClusterID, len(status.Members), clusterID)
				}
			}

			// A start without the flag enables it again.
			remainingMember.Kill()
			remainingMember.Arguments = remainingMember.Arguments[:len(remainingMember.Arguments)-1]
			cluster.StartMembers(remainingMember)
			cluster.Kill()
			addForceFlag(remainingMember)
			cluster.StartMembers(remainingMember)
			remainingMember.Kill()
			cluster.DeleteMarkers(remainingMember)
			cluster.StartMembers(remainingMember)
			requireKeys(t, cluster.NewClient(remainingMember), "kept", "new")
		})
	}
}

func TestForcedMemberStopsBesideServingClusterAndKeepsItsState(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	forced, others := cluster.Members[0], cluster.Members[1:]
	putOnAll(t, cluster, "kept")
	forced.Kill()
	cluster.WaitForLeader(others...)
	addForceFlag(forced)
	requireRejectedStart(t, cluster, "which still serves", forced)
	requireServing(t, cluster, others...)
	paths, err := filepath.Glob(filepath.Join(forced.DataDirectory, "before-force-*"))
	if err != nil || len(paths) != 1 {
		t.Fatalf("the earlier states are %q with error %v, expected one", paths, err)
	}
	requireExportedKeys(t, paths[0], []string{"kept"})
}

func TestTwoForcedMembersFormOneCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 5})
	first, second, delaying := cluster.Members[0], cluster.Members[1], cluster.Members[2]
	first.Kill()
	second.Kill()
	putOnAll(t, cluster, "later")
	cluster.Members[3].Kill()
	cluster.Members[4].Kill()
	waitForStatusError(t, cluster, delaying, forceFlag)
	addForceFlag(first, second)
	startMembers(t, first, second)
	waitForStatusError(t, cluster, first, "loses the writes that only it has")
	waitForStatusError(t, cluster, first, "is about to form a new cluster too")
	delaying.Kill()
	waitForStatusError(t, cluster, second, "is about to form a new cluster too")
	second.Kill()
	cluster.WaitForMembers(first)
	requireRejectedStart(t, cluster, "already runs the new cluster", second)
	requireServing(t, cluster, first)
}

func TestExportOfRemainingMemberRestoresWithAMajority(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 5, Arguments: []string{"--bcrypt-cost=4"}})
	behind, remainingMember, path := cluster.Members[0], cluster.Members[1], filepath.Join(t.TempDir(), "survivor.db")
	behind.Kill()
	putOnAll(t, cluster, "kept")
	runEtcdctl := func(arguments ...string) {
		harness.RunCommand(t, cluster.NewEtcdctl(append(arguments, "--endpoints="+remainingMember.ClientURL)...))
	}
	runEtcdctl("user", "add", "root:secret")
	runEtcdctl("user", "grant-role", "root", "root")
	runEtcdctl("auth", "enable")
	for _, member := range cluster.Members[2:] {
		member.Kill()
	}
	startMembers(t, behind)
	waitForStatusError(t, cluster, remainingMember, "snapshot export")
	waitForStatusError(t, cluster, behind, "snapshot export")

	cluster.Kill()
	runSnapshotCommand(t, "export", remainingMember.DataDirectory, path)
	restoreMembers(t, path, cluster.Members[:3])
	cluster.StartMembers(cluster.Members[:3]...)
	if output := harness.RunCommand(t, cluster.NewEtcdctl("--endpoints="+behind.ClientURL, "--user=root:secret", "get", "kept")); output != "kept\nvalue\n" {
		t.Fatalf("the output is %q, expected the key and its value", output)
	}
}

func TestAbsentMembersJoinClusterThatAMajorityRestored(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 5})
	putKey(t, cluster.NewClient(), "kept")
	path, majority, restoredLate, returning := saveSnapshot(t, cluster), cluster.Members[:3], cluster.Members[3], cluster.Members[4]
	cluster.Kill()
	restoreMembers(t, path, cluster.Members[:4])
	startMembers(t, majority[:2]...)
	harness.WaitUntil(t, "a minority waits", func() bool { return cluster.CountInLog(majority[0], "every initial member") > 0 })
	startMembers(t, majority[2])
	cluster.WaitForMembers(majority...)
	putKey(t, cluster.NewClient(majority...), "new")
	requireRejectedStart(t, cluster, replacedText, returning)
	harness.RequireNoError(t, returning.Erase())
	cluster.StartMembers(restoredLate, returning)
	majority[0].Kill()
	majority[1].Kill()
	requireKeys(t, cluster.NewClient(restoredLate), "kept", "new")
}

// The first majority has a write, and its common member with the second returns to the restored state.
func TestSecondMajorityFormsNoClusterFromTheSameRestore(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	path, members := saveSnapshot(t, cluster), cluster.Members
	cluster.Kill()
	restoreMembers(t, path, members)
	cluster.StartMembers(members[:2]...)
	putKey(t, cluster.NewClient(members[:2]...), "new")
	cluster.Kill()
	restoreMembers(t, path, members[1:2])
	startMembers(t, members[1:]...)
	waitForStatusError(t, cluster, members[1], "a majority does not suffice")
	if phase := cluster.ReadStatus(members[2]).Phase; phase != "forming" {
		t.Fatalf("phase is %q, expected forming", phase)
	}
}

// The former leader's log is longer, but ends with entries that never committed.
func TestForcedMemberComparesLogsByTermBeforeIndex(t *testing.T) {
	t.Parallel()
	for _, forcesFormerLeader := range []bool{false, true} {
		t.Run(fmt.Sprint("forcesFormerLeader=", forcesFormerLeader), func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{MemberCount: 5})
			formerLeader := cluster.WaitForLeader()
			others, client := cluster.ListOthers(formerLeader), cluster.NewClient(formerLeader)
			putOnAll(t, cluster, "early")
			// The followers' heartbeats keep the leader in office, and their kill drops its entries.
			for _, member := range others {
				cluster.SetFault(member, harness.Fault{Disk: vfs.DiskFault{Hang: true}})
			}
			const minUncommittedCount = 20
			harness.WaitUntil(t, "the leader has uncommitted entries", func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
				defer cancel()
				_, _ = client.Put(ctx, "uncommitted", "value")
				status := cluster.ReadStatus(formerLeader)
				return status.DurableIndex > status.AppliedIndex+minUncommittedCount
			})
			cluster.Kill()
			cluster.StartMembers(others...)
			putOnAll(t, cluster, "acknowledged")
			cluster.Kill()

			forced, running := others[0], formerLeader
			if forcesFormerLeader {
				forced, running = running, forced
			}
			startMembers(t, running)
			waitForStatusError(t, cluster, running, forceFlag)
			addForceFlag(forced)
			startMembers(t, forced)
			harness.WaitUntil(t, "the forced member serves or waits", func() bool {
				status := cluster.ReadStatus(forced)
				isWaiting := strings.Contains(strings.Join(status.Errors, "\n"), "loses the writes that only it has")
				if isWaiting && !forcesFormerLeader || status.Leader != 0 && forcesFormerLeader {
					t.Fatalf("leader is %v with errors %q, expected that only the member without the acknowledged write waits", status.Leader, status.Errors)
				}
				return isWaiting || status.Leader != 0
			})
		})
	}
}

func TestRestoredMajorityServesAfterRestartOfWaitingMember(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	putKey(t, cluster.NewClient(), "kept")
	path, majority := saveSnapshot(t, cluster), cluster.Members[:2]
	cluster.Kill()
	restoreMembers(t, path, majority)
	startMembers(t, majority[0])
	waitForStatusError(t, cluster, majority[0], "every initial member")
	majority[0].Kill()
	cluster.StartMembers(majority...)
	requireKeys(t, cluster.NewClient(majority...), "kept")
}
