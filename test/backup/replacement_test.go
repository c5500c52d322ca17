package backup_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

const (
	replacedText = "was replaced by cluster"
	mistakeText  = "which still serves"
)

func startMembers(t *testing.T, members ...*harness.Member) {
	t.Helper()
	for _, member := range members {
		harness.RequireNoError(t, member.Start())
	}
}

// restoreAsCluster restores members from path as a cluster of their own, without starting it.
func restoreAsCluster(t *testing.T, path string, members ...*harness.Member) {
	t.Helper()
	for _, member := range members {
		member.InitialCluster = localcluster.FormatInitialCluster(members)
	}
	restoreMembers(t, path, members)
}

func waitForExit(t *testing.T, cluster *harness.Cluster, expectedText string, members ...*harness.Member) {
	t.Helper()
	for _, member := range members {
		harness.WaitUntil(t, member.Name+" exits", func() bool { return !member.IsRunning() })
		if tail := member.ReadLogTail(2048); member.Wait() == nil || !strings.Contains(tail, expectedText) {
			t.Fatalf("%s did not fail with %q: %s", member.Name, expectedText, tail)
		}
	}
}

// requireRejectedStart starts members, and requires that each exits with expectedText before it has a leader.
func requireRejectedStart(t *testing.T, cluster *harness.Cluster, expectedText string, members ...*harness.Member) {
	t.Helper()
	countLeaders := func() (count int) {
		for _, member := range members {
			count += cluster.CountInLog(member, "became leader") + cluster.CountInLog(member, "following leader")
		}
		return count
	}
	leaderCount := countLeaders()
	startMembers(t, members...)
	waitForExit(t, cluster, expectedText, members...)
	if countLeaders() != leaderCount {
		t.Fatal("the members had a leader before they exited")
	}
}

// requireServing requires that members keep running for 3 s, and then accept a write.
func requireServing(t *testing.T, cluster *harness.Cluster, members ...*harness.Member) {
	t.Helper()
	time.Sleep(3 * time.Second)
	cluster.WaitForMembers(members...)
	putKey(t, cluster.NewClient(members...), "served")
}

// deleteConflictFile takes the step that the last error of member names.
func deleteConflictFile(t *testing.T, member *harness.Member) {
	t.Helper()
	tail := member.ReadLogTail(2048)
	path := strings.Trim(strings.TrimSpace(tail[strings.LastIndex(tail, "and delete ")+len("and delete "):]), `\"}`)
	if filepath.Base(path) != "conflict" {
		t.Fatalf("the error names no file: %s", tail)
	}
	harness.RequireNoError(t, os.Remove(path))
}

func pauseMembers(t *testing.T, members ...*harness.Member) (resume func()) {
	for _, member := range members {
		harness.RequireNoError(t, member.Pause())
	}
	return func() {
		for _, member := range members {
			harness.RequireNoError(t, member.Resume())
		}
	}
}

func TestReturningQuorumStopsBeforeItServes(t *testing.T) {
	t.Parallel()
	cluster, restored, lost := restoreRemainingMembers(t)
	requireRejectedStart(t, cluster, replacedText, lost...)
	requireServing(t, cluster, restored...)
	cluster.Kill()
	requireRejectedStart(t, cluster, replacedText, lost...)
	runSnapshotCommand(t, "export", lost[0].DataDirectory, filepath.Join(t.TempDir(), "kept.db"))
}

func TestQuorumThatReturnedUnnoticedStopsWhenRestoredClusterAnswers(t *testing.T) {
	t.Parallel()
	cluster, restored, lost := restoreRemainingMembers(t)
	resume := pauseMembers(t, restored...)
	cluster.StartMembers(lost...)
	resume()
	waitForExit(t, cluster, replacedText, lost...)
	requireServing(t, cluster, restored...)
}

func TestPausedQuorumStopsBesideSingleRestoredMember(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	path, remainingMember, paused := saveSnapshot(t, cluster), cluster.Members[0], cluster.Members[1:]
	resume := pauseMembers(t, paused...)
	restoreAsCluster(t, path, remainingMember)
	cluster.StartMembers(remainingMember)
	resume()
	waitForExit(t, cluster, replacedText, paused...)
	requireServing(t, cluster, remainingMember)
}

// The transport reports a rejection once, and the session with the replaced peer can still count as connected then.
func TestQuorumStopsAfterRejectionByPeerThatCountsAsConnected(t *testing.T) {
	t.Parallel()
	// In this build every peer counts as connected, except in the first of each five seconds.
	const condition = "n.transport.GetLinkStats(member.ID).Mode == transport.ModeDown"
	binary := harness.BuildPatched(t, "steadykv-lingering-sessions", "../../internal/node/member/replacement.go", condition, condition+" && time.Now().Unix()%5 == 0")
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, ConfigureMember: func(member *harness.Member) { member.Binary = binary }})
	path, remainingMember, paused := saveSnapshot(t, cluster), cluster.Members[0], cluster.Members[1:]
	resume := pauseMembers(t, paused...)
	restoreAsCluster(t, path, remainingMember)
	cluster.StartMembers(remainingMember)
	harness.WaitUntil(t, "the peers count as connected", func() bool { return time.Now().Unix()%5 == 1 })
	resume()
	waitForExit(t, cluster, replacedText, paused...)
}

// The remaining member was added, so it has another ID than an initial member at its peer URL, and its machine has no record.
func TestBackupOfEachReleaseIdentifiesTheReplacedCluster(t *testing.T) {
	t.Parallel()
	for name, binary := range map[string]string{"current": harness.BuildSteadykv(t), "previous": harness.PreviousRelease.Build(t)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{MemberCount: 2, ConfigureMember: func(member *harness.Member) { member.Binary = binary }})
			remainingMember, err := cluster.NewMember()
			harness.RequireNoError(t, err)
			harness.WaitUntil(t, "the member is added", func() bool {
				_, err := cluster.NewClient(cluster.Members[0]).MemberAdd(harness.NewContext(t), []string{remainingMember.PeerURL})
				return err == nil
			})
			cluster.StartMembers(remainingMember)
			path := saveSnapshot(t, cluster)
			cluster.Kill()
			for _, member := range cluster.Members {
				member.Binary = harness.BuildSteadykv(t)
			}
			cluster.ReinstallMachine(remainingMember)
			restoreAsCluster(t, path, remainingMember)
			cluster.StartMembers(remainingMember)
			requireRejectedStart(t, cluster, replacedText, cluster.Members[:2]...)
		})
	}
}

func TestSecondRestoreStopsBothEarlierClusters(t *testing.T) {
	t.Parallel()
	for name, isReinstalled := range map[string]bool{"same machine": false, "reinstalled machine": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{MemberCount: 5})
			path, members := saveSnapshot(t, cluster), cluster.Members
			cluster.Kill()
			restoreAsCluster(t, path, members[:3]...)
			cluster.StartMembers(members[:3]...)
			cluster.Kill()
			if isReinstalled {
				cluster.ReinstallMachine(members[0])
			}
			restoreAsCluster(t, path, members[0])
			cluster.StartMembers(members[0])
			requireRejectedStart(t, cluster, replacedText, members[1:]...)
			requireServing(t, cluster, members[0])
		})
	}
}

func TestOperatorReturnsToReplacedCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	former, formerList, proxied := slices.Clone(cluster.Members), cluster.Members[0].InitialCluster, cluster.NewClient(cluster.StartProxy())
	path := saveSnapshot(t, cluster)
	putKey(t, proxied, "after the backup")
	for _, member := range former {
		member.Kill()
	}
	restored := former[:1]
	cluster.CopyData(former[0])
	for range 2 {
		added, err := cluster.NewMember()
		harness.RequireNoError(t, err)
		restored = append(slices.Clip(restored), added)
	}
	restoreAsCluster(t, path, restored...)
	cluster.StartMembers(restored...)
	waitForKeyCount(t, proxied, 0)
	requireRejectedStart(t, cluster, replacedText, former[1:]...)
	deleteConflictFile(t, former[1])
	requireRejectedStart(t, cluster, replacedText, former[1])

	for _, member := range restored {
		member.Kill()
	}
	cluster.RollBackData(former[0])
	cluster.DeleteMarkers(former[0])
	former[0].InitialCluster = formerList
	// Only its host record shows the restore.
	requireRejectedStart(t, cluster, replacedText, former[0])
	for _, member := range former {
		deleteConflictFile(t, member)
	}
	cluster.StartMembers(former...)
	requireRejectedStart(t, cluster, replacedText, restored[1:]...)
	requireServing(t, cluster, former...)
	waitForKeyCount(t, proxied, 2)
}

func TestMistakenRestoreStopsForGood(t *testing.T) {
	t.Parallel()
	for name, restoredCount := range map[string]int{"one member": 1, "two members": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{MemberCount: 5})
			path, restored := saveSnapshot(t, cluster), cluster.ListOthers(cluster.WaitForLeader())[:restoredCount]
			production := cluster.ListOthers(restored...)
			restoreAsCluster(t, path, restored...)
			startMembers(t, restored...)
			var rejected *harness.Member
			harness.WaitUntil(t, "a restored member exits", func() bool {
				index := slices.IndexFunc(restored, func(member *harness.Member) bool { return !member.IsRunning() })
				rejected = restored[max(index, 0)]
				return index >= 0
			})
			waitForExit(t, cluster, mistakeText, rejected)
			requireServing(t, cluster, production...)

			// A supervisor restarts it during an outage.
			cluster.Kill()
			requireRejectedStart(t, cluster, mistakeText, rejected)
			cluster.StartMembers(production...)
			harness.RequireNoError(t, rejected.Erase())
			rejected.InitialCluster = production[0].InitialCluster
			cluster.StartMembers(rejected)
		})
	}
}

func TestSingleMemberRestoredDuringPartitionYieldsToServingCluster(t *testing.T) {
	harness.RunInPrivateNetwork(t, func() {
		cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, UseNamespaces: true})
		mistaken := cluster.ListOthers(cluster.WaitForLeader())[0]
		path, production := saveSnapshot(t, cluster), cluster.ListOthers(mistaken)
		cluster.SetFault(mistaken, harness.NewIsolation())
		restoreAsCluster(t, path, mistaken)
		cluster.StartMembers(mistaken)
		cluster.SetFault(mistaken, harness.Fault{})
		waitForExit(t, cluster, mistakeText, mistaken)
		requireServing(t, cluster, production...)
	})
}

func TestRestoreWaitsWhileMajorityOfFormerClusterRuns(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	path, restored, former := saveSnapshot(t, cluster), cluster.Members[0], cluster.Members[1:]
	cluster.Kill()
	for _, member := range former {
		// Two rebooted members of three cannot elect a leader.
		cluster.DeleteMarkers(member)
	}
	startMembers(t, former...)
	restoreAsCluster(t, path, restored)
	startMembers(t, restored)
	cluster.WaitForError(restored, "a majority still runs; stop "+localcluster.FormatInitialCluster(former))
	former[0].Kill()
	cluster.WaitForMembers(restored)
	waitForExit(t, cluster, replacedText, former[1])
}

// The drill has production's backup, certificates, token and names, and its flags list production's members.
func TestRestoreDrillCannotStopProduction(t *testing.T) {
	t.Parallel()
	options := harness.Options{MemberCount: 3, Authority: testcert.NewAuthority(t)}
	production, drill := harness.StartCluster(t, options), harness.NewCluster(t, options)
	restoreMembers(t, saveSnapshot(t, production), drill.Members)
	for _, member := range drill.Members {
		member.InitialClusterToken = production.Members[0].InitialClusterToken
	}
	drill.StartMembers(drill.Members...)

	// Production's configuration and flags then lead to the drill, and the drill dials production.
	moved, remaining := production.Members[2], production.Members[:2]
	movedID := production.GetMemberID(moved)
	moved.Kill()
	production.WaitForLeader(remaining...)
	_, addErr := drill.NewClient().MemberAddAsLearner(harness.NewContext(t), []string{remaining[0].PeerURL})
	requireServing(t, production, remaining...)
	_, updateErr := production.NewClient(remaining...).MemberUpdate(harness.NewContext(t), movedID, []string{drill.Members[2].PeerURL})
	harness.RequireNoError(t, errors.Join(updateErr, addErr))
	waitForExit(t, drill, mistakeText, drill.Members...)
	requireServing(t, production, remaining...)
	production.Kill()
	production.StartMembers(remaining...)
	requireServing(t, production, remaining...)
}

func countKeys(t *testing.T, client *clientv3.Client) (int64, error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	response, err := client.Get(ctx, "", clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err != nil {
		return 0, err
	}
	return response.Count, nil
}

func waitForKeyCount(t *testing.T, client *clientv3.Client, expected int64) {
	t.Helper()
	harness.WaitUntil(t, "the proxy serves the expected cluster", func() bool {
		count, err := countKeys(t, client)
		return err == nil && count == expected
	})
}

// requireProxyRejection requires that proxy finds another cluster, and serves no read from it.
func requireProxyRejection(t *testing.T, cluster *harness.Cluster, proxy *harness.Member) {
	t.Helper()
	client := cluster.NewClient(proxy)
	for deadline := time.Now().Add(8 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if count, err := countKeys(t, client); err == nil {
			t.Fatalf("the proxy serves another cluster, which has %d keys", count)
		}
	}
	harness.WaitUntil(t, "the proxy names the cause", func() bool { return cluster.CountInLog(proxy, "follows only a restore") > 0 })
}

func TestProxyDoesNotUseNewEmptyCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	initialMember, proxy := cluster.Members[0], cluster.StartProxy()
	putKey(t, cluster.NewClient(proxy), "key")
	path := saveSnapshot(t, cluster)
	harness.RequireNoError(t, initialMember.Erase())
	cluster.StartMembers(initialMember)
	requireProxyRejection(t, cluster, proxy)
	restoreMembers(t, path, cluster.Members, "--bump-revision=0")
	cluster.StartMembers(initialMember)
	waitForKeyCount(t, cluster.NewClient(proxy), 1)
}

// No member can tell that the image of the machine is from before the restore.
func TestProxyDoesNotReturnToReplacedCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	member, proxy := cluster.Members[0], cluster.StartProxy()
	path, proxied := saveSnapshot(t, cluster), cluster.NewClient(proxy)
	putKey(t, proxied, "after the backup")
	member.Kill()
	cluster.CopyData(member)
	restoreMembers(t, path, cluster.Members)
	cluster.StartMembers(member)
	waitForKeyCount(t, proxied, 0)
	member.Kill()
	cluster.RollBackData(member)
	cluster.ReinstallMachine(member)
	cluster.StartMembers(member)
	requireProxyRejection(t, cluster, proxy)
}

// Bug 852: no member of either cluster runs at the one peer URL that they share. The old machines have rebooted, which changes their disks' generations.
func TestRestoredMembersAtNewPeerURLsStopAfterReturnToOldCluster(t *testing.T) {
	t.Parallel()
	for name, isRunning := range map[string]bool{"started after the return": false, "running during the return": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
			path, former, restored := saveSnapshot(t, cluster), cluster.Members[1:3], []*harness.Member{cluster.Members[0]}
			for _, member := range slices.Clone(cluster.Members) {
				member.Kill()
				cluster.DeleteMarkers(member)
				cluster.StartMembers(member)
				cluster.WaitForStatus(member, "is promoted", func(status harness.Status) bool { return status.DiskStatus == "verified" })
			}
			cluster.Kill()
			for range 2 {
				added, err := cluster.NewMember()
				harness.RequireNoError(t, err)
				restored = append(restored, added)
			}
			restoreAsCluster(t, path, restored...)
			cluster.StartMembers(restored...)
			requireRejectedStart(t, cluster, replacedText, former...)
			restored[0].Kill()
			if !isRunning {
				cluster.Kill()
			}
			for _, member := range former {
				deleteConflictFile(t, member)
			}
			cluster.StartMembers(former...)
			if isRunning {
				waitForExit(t, cluster, replacedText, restored[1:]...)
			} else {
				requireServing(t, cluster, former...)
				requireRejectedStart(t, cluster, replacedText, restored[1:]...)
			}
			requireServing(t, cluster, former...)
		})
	}
}

// Bug 1505: the machine of the second restore has no host record, and its clock is an hour behind.
func TestTwoRestoresOfOneFileDoNotBothServeWithALateClock(t *testing.T) {
	t.Parallel()
	lateBinary := harness.BuildPatched(t, "steadykv-late-epoch", "../../internal/consensus/formation/succession.go", "now.UnixMilli(), 1)", "now.UnixMilli()-3600_000, 1)")
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	path, second, first := saveSnapshot(t, cluster), cluster.Members[0], cluster.Members[1:]
	cluster.Kill()
	restoreAsCluster(t, path, cluster.Members...)
	cluster.StartMembers(cluster.Members...)
	cluster.Kill()
	cluster.ReinstallMachine(second)
	second.Binary = lateBinary
	restoreAsCluster(t, path, second)
	cluster.StartMembers(second)
	cluster.StartMembers(first...)
	waitForExit(t, cluster, replacedText, second)

	cluster.Kill()
	deleteConflictFile(t, second)
	cluster.StartMembers(second)
	requireRejectedStart(t, cluster, replacedText, first...)
}
