package backup_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/storage"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

var usualBumpFlags = []string{"--bump-revision=1000000000", "--mark-compacted"}

func readClockRevision() int64 { return time.Now().UnixMicro() - raft.RevisionClockEpoch }

// revisionHistory is a single member whose revision must rise with every step.
type revisionHistory struct {
	*harness.Cluster
	t        *testing.T
	revision int64
	steps    []string
}

func startRevisionHistory(t *testing.T, arguments ...string) *revisionHistory {
	t.Parallel()
	h := &revisionHistory{Cluster: harness.StartCluster(t, harness.Options{Arguments: arguments}), t: t}
	h.revision = putKey(t, h.NewClient(), "key")
	return h
}

// restart runs prepare while the member is stopped.
func (h *revisionHistory) restart(description string, prepare func(*harness.Member)) {
	h.t.Helper()
	member := h.Members[0]
	harness.RequireNoError(h.t, member.Terminate(time.Minute))
	prepare(member)
	h.StartMembers(member)
	previous := h.revision
	h.revision, h.steps = putKey(h.t, h.NewClient(), "key"), append(h.steps, description)
	if h.revision <= previous {
		h.t.Fatalf("the revision fell by %d after the steps %q", previous-h.revision, h.steps)
	}
}

func (h *revisionHistory) reboot() { h.restart("reboot", h.DeleteMarkers) }

func (h *revisionHistory) restore(path string, isNewMachine bool, flags ...string) {
	h.t.Helper()
	h.restart(fmt.Sprint("restore with ", flags, " on a new machine: ", isNewMachine), func(member *harness.Member) {
		h.DeleteMarkers(member)
		if isNewMachine {
			h.ReinstallMachine(member)
		}
		restoreMembers(h.t, path, h.Members, flags...)
	})
}

func TestRestoreOnANewMachineExceedsARoundTripThroughEtcd(t *testing.T) {
	h := startRevisionHistory(t)
	h.reboot()
	etcd := harness.RestoreEtcd(t, harness.Etcd37, saveSnapshot(t, h.Cluster), usualBumpFlags...)
	h.revision = putKey(t, etcd.NewClient(), "key")
	h.restore(saveSnapshot(t, etcd), true)
	path := saveSnapshot(t, h.Cluster)
	h.reboot()
	h.reboot()
	h.restore(path, true)
}

func TestEachRestoreIntoClusterVersion3RaisesTheRevision(t *testing.T) {
	h := startRevisionHistory(t, "--max-cluster-version=3")
	path := saveSnapshot(t, h.Cluster)
	for range 3 {
		h.restore(path, true)
		h.restore(path, true, usualBumpFlags...)
	}
	h.restart("return to 0.4.0", func(member *harness.Member) { member.Binary = harness.PreviousRelease.Build(t) })
}

// bumpAheadOfClock stops cluster after it has served the revision that it returns.
func bumpAheadOfClock(t *testing.T, cluster *harness.Cluster) int64 {
	t.Helper()
	// The second restore bumps the revision to which the first has jumped.
	for range 2 {
		latestPath := saveSnapshot(t, cluster)
		cluster.Kill()
		restoreMembers(t, latestPath, cluster.Members, usualBumpFlags...)
		cluster.StartMembers(cluster.Members...)
	}
	lostRevision := putKey(t, cluster.NewClient(), "key")
	harness.RequireNoError(t, cluster.Terminate(time.Minute))
	return lostRevision
}

// Bug 1556: the new machine and one with a record elect the leader.
func TestRestoreBesideANewMachineExceedsAHistoryAheadOfTheClock(t *testing.T) {
	t.Parallel()
	for _, clusterVersion := range []string{"3", "5"} {
		t.Run("version "+clusterVersion, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--max-cluster-version=" + clusterVersion}})
			path, majority := saveSnapshot(t, cluster), cluster.Members[:2]
			lostRevision := bumpAheadOfClock(t, cluster)
			cluster.ReinstallMachine(majority[0])
			restoreMembers(t, path, majority)
			cluster.StartMembers(majority...)
			if revision := putKey(t, cluster.NewClient(majority...), "key"); revision <= lostRevision {
				t.Errorf("the revision fell by %d", lostRevision-revision)
			}
		})
	}
}

func (h *revisionHistory) changePeerURL(member *harness.Member) {
	spare, err := h.NewMember()
	harness.RequireNoError(h.t, err)
	member.PeerURL, h.Members = spare.PeerURL, h.Members[:1]
	member.InitialCluster = localcluster.FormatInitialCluster(h.Members)
}

func restoreWithProgram(t *testing.T, program, path string, member *harness.Member, flags ...string) {
	t.Helper()
	harness.RequireNoError(t, member.Erase())
	harness.RunCommand(t, exec.Command(program, append([]string{"snapshot", "restore", path, "--data-dir", member.DataDirectory,
		"--name", member.Name, "--initial-cluster", member.InitialCluster, "--initial-advertise-peer-urls", member.PeerURL}, flags...)...))
}

// Bugs 1556 and 1892.
func TestRestoreAtANewPeerURLExceedsAHistoryAheadOfTheClock(t *testing.T) {
	t.Parallel()
	for name, bump := range map[string]string{"12 days": "1000000000000", "35 days": "3000000000000"} {
		t.Run(name, func(t *testing.T) {
			h := startRevisionHistory(t, "--max-cluster-version=4")
			h.reboot()
			path := saveSnapshot(t, h.Cluster)
			h.restart("bump by the latest release", func(member *harness.Member) {
				restoreWithProgram(t, harness.LatestRelease.Build(t), path, member, "--bump-revision="+bump, "--mark-compacted")
			})
			h.restart("restore at a new peer URL", func(member *harness.Member) {
				h.changePeerURL(member)
				restoreMembers(t, path, h.Members)
			})
		})
	}
}

// Bug 1892.
func TestRestoreByTheLatestReleaseAtANewPeerURLExceedsAHistoryAheadOfTheClock(t *testing.T) {
	h := startRevisionHistory(t, "--max-cluster-version=4")
	h.reboot()
	path := saveSnapshot(t, h.Cluster)
	h.restore(path, false, usualBumpFlags...)
	h.restart("restore by the latest release at a new peer URL", func(member *harness.Member) {
		h.changePeerURL(member)
		restoreWithProgram(t, harness.LatestRelease.Build(t), path, member)
	})
}

// Bugs 1203, 1891 and 1953: each needed a revision that is days ahead of the clock.
func TestRestoreRejectsLargeBumpAheadOfTheClock(t *testing.T) {
	h := startRevisionHistory(t)
	h.restore(saveSnapshot(t, h.Cluster), true, "--bump-revision=1000000000000")
	directory := filepath.Join(t.TempDir(), "data")
	output, err := exec.Command(harness.BuildSteadykv(t), "snapshot", "restore", saveSnapshot(t, h.Cluster), "--data-dir", directory, "--bump-revision=1000000000000").CombinedOutput()
	if err == nil || !strings.Contains(string(output), "expected at most 1000000000,") {
		t.Errorf("the restore printed %q with error %v, expected a refusal", output, err)
	}
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("os.Stat of the data directory returned %v, expected that it does not exist", err)
	}
}

// startAfterBumpedCluster returns a new cluster on a machine that has the record of a deleted one.
func startAfterBumpedCluster(t *testing.T, hasNewPeerURL bool) *revisionHistory {
	h := startRevisionHistory(t)
	h.reboot()
	h.restore(saveSnapshot(t, h.Cluster), false, usualBumpFlags...)
	h.revision = 0
	h.restart("new cluster", func(member *harness.Member) {
		harness.RequireNoError(t, member.Erase())
		if hasNewPeerURL {
			h.changePeerURL(member)
		}
	})
	return h
}

// Bug 1891.
func TestRebootIgnoresTheRecordOfAnUnrelatedCluster(t *testing.T) {
	h := startAfterBumpedCluster(t, false)
	path := saveSnapshot(t, h.Cluster)
	h.reboot()
	h.restore(path, true)
}

// The forced cluster continues one that began empty, and is later than the record.
func TestForcedRecoveryOfAnOlderVolumeExceedsABumpedRestore(t *testing.T) {
	h := startRevisionHistory(t)
	h.reboot()
	h.restart("copy of the volume", h.CopyData)
	h.restore(saveSnapshot(t, h.Cluster), false, usualBumpFlags...)
	h.restart("forced recovery", func(member *harness.Member) {
		h.RollBackData(member)
		addForceFlag(member)
	})
}

// Bug 2420: the epoch of a cluster that 0.4.0 formed is unknown.
func TestOlderVolumeExceedsAnUpgradedRestoreOfAnEarlierRelease(t *testing.T) {
	h := startRevisionHistory(t)
	h.reboot()
	h.restart("copy of the volume", h.CopyData)
	path, binary := saveSnapshot(t, h.Cluster), h.Members[0].Binary
	h.restart("restore by 0.4.0", func(member *harness.Member) {
		h.DeleteMarkers(member)
		member.Binary = harness.PreviousRelease.Build(t)
		restoreWithProgram(t, member.Binary, path, member, usualBumpFlags...)
	})
	h.restart("upgrade", func(member *harness.Member) { member.Binary = binary })
	h.restart("return to the copy", func(member *harness.Member) {
		h.DeleteMarkers(member)
		h.RollBackData(member)
	})
}

// Bug 2312.
func TestRepeatedBumpsDoNotDoubleTheLead(t *testing.T) {
	h := startRevisionHistory(t)
	h.reboot()
	for range 2 {
		h.restore(saveSnapshot(t, h.Cluster), true, usualBumpFlags...)
	}
	path := saveSnapshot(t, h.Cluster)
	arguments := append([]string{"snapshot", "restore", path, "--data-dir", filepath.Join(t.TempDir(), "data")}, usualBumpFlags...)
	if output, err := exec.Command(harness.BuildSteadykv(t), arguments...).CombinedOutput(); err == nil || !strings.Contains(string(output), "omit the flag on every member") {
		t.Errorf("the third bump printed %q with error %v, expected a refusal", output, err)
	}
	h.restore(path, true)
	if lead, maxLead := h.revision-readClockRevision(), 36*time.Minute.Microseconds(); lead > maxLead {
		t.Errorf("the revision is ahead of the clock by %d, expected at most %d", lead, maxLead)
	}
}

// replaceMember adds a voter, and removes the only other one.
func (h *revisionHistory) replaceMember() {
	removed := h.Members[0]
	removedID := h.GetMemberID(removed)
	added, err := h.NewMember()
	harness.RequireNoError(h.t, err)
	_, err = h.NewClient(removed).MemberAdd(harness.NewContext(h.t), []string{added.PeerURL})
	harness.RequireNoError(h.t, err)
	added.InitialCluster, added.InitialClusterState = localcluster.FormatInitialCluster(h.Members), "existing"
	h.StartMembers(added)
	client := h.NewClient(added)
	harness.WaitUntil(h.t, "the first member is removed", func() bool {
		_, _ = client.MemberRemove(harness.NewContext(h.t), removedID)
		members, err := client.MemberList(harness.NewContext(h.t))
		return err == nil && len(members.Members) == 1
	})
	removed.Kill()
	h.Members = h.Members[1:]
	added.InitialCluster, added.InitialClusterState = localcluster.FormatInitialCluster(h.Members), "new"
}

// Bug 1952.
func TestRestoreOfAnOlderMembershipAtANewPeerURLExceedsAHistoryAheadOfTheClock(t *testing.T) {
	h := startRevisionHistory(t)
	h.reboot()
	olderPath := saveSnapshot(t, h.Cluster)
	h.replaceMember()
	h.restore(saveSnapshot(t, h.Cluster), false, usualBumpFlags...)
	h.restart("restore of the older backup", func(member *harness.Member) {
		h.changePeerURL(member)
		restoreMembers(t, olderPath, h.Members)
	})
}

func TestRestoreOnANewMachineExceedsAHistoryAheadOfTheClock(t *testing.T) {
	knownbug.ExpectFailure(t, 1203, "the revision fell by")
	h := startRevisionHistory(t)
	h.reboot()
	path := saveSnapshot(t, h.Cluster)
	h.restore(path, false, usualBumpFlags...)
	h.restore(path, true)
}

// Bug 1309: release 0.4.0 could not open that cluster's directories.
func TestBackupWithLimitsFormsNoClusterAtVersion3(t *testing.T) {
	h := startRevisionHistory(t)
	harness.RunCommand(t, exec.Command(harness.BuildSteadykv(t), "limit", "set", "--prefix=/limited/", "--max-keys=1", "--endpoints="+h.Members[0].ClientURL))
	path := filepath.Join(t.TempDir(), "compact.db")
	runSnapshotCommand(t, "save", path, "--endpoints="+h.Members[0].ClientURL)
	etcdPath := saveSnapshot(t, h.Cluster)
	h.restart("restore into version 4", func(member *harness.Member) {
		restoreMembers(t, path, h.Members)
		member.Arguments = append(member.Arguments, "--max-cluster-version=3")
		requireRejectedStart(t, h.Cluster, "the restored backup has limits", member)
		member.Arguments[len(member.Arguments)-1] = "--max-cluster-version=4"
	})
	h.revision = 0
	h.restart("return to 0.4.0", func(member *harness.Member) {
		member.Binary, member.Arguments = harness.PreviousRelease.Build(t), member.Arguments[:len(member.Arguments)-1]
		restoreWithProgram(t, member.Binary, etcdPath, member)
	})
}

func TestExplicitBumpIsAddedAndAtMostDoubled(t *testing.T) {
	const bump = 30_000_000
	h := startRevisionHistory(t)
	h.reboot()
	minRevision := h.revision + bump
	h.restore(saveSnapshot(t, h.Cluster), true, fmt.Sprint("--bump-revision=", bump), "--mark-compacted")
	if maxRevision := readClockRevision() + 2*bump; h.revision <= minRevision || h.revision > maxRevision {
		t.Errorf("the revision is %d, expected %d to %d", h.revision, minRevision, maxRevision)
	}
}

func TestRestoreByTheLatestReleaseKeepsItsJumpInClusterVersion3(t *testing.T) {
	t.Parallel()
	source := harness.StartCluster(t, harness.Options{Arguments: []string{"--max-cluster-version=4"}})
	expected, path := putKey(t, source.NewClient(), "key")+1e12+1, saveSnapshot(t, source)
	cluster := harness.NewCluster(t, harness.Options{Arguments: []string{"--max-cluster-version=3"}})
	harness.RunCommand(t, exec.Command(harness.LatestRelease.Build(t), "snapshot", "restore", path, "--data-dir", cluster.Members[0].DataDirectory))
	cluster.StartMembers(cluster.Members...)
	if revision := putKey(t, cluster.NewClient(), "key"); revision != expected {
		t.Errorf("the first write has revision %d, expected %d, as on a member of that release", revision, expected)
	}
}

// Bug 2120: the volume returns to a snapshot from before the upgrade, and the machine keeps this release.
func TestRollbackToClusterVersion3WithoutHoldRaisesTheRevision(t *testing.T) {
	h := startRevisionHistory(t, "--max-cluster-version=3")
	h.restart("upgrade", func(member *harness.Member) {
		h.CopyData(member)
		member.Arguments = append(member.Arguments, fmt.Sprintf("--max-cluster-version=%d", version.MaxCluster))
	})
	h.restart("rollback", func(member *harness.Member) {
		h.RollBackData(member)
		h.DeleteMarkers(member)
	})
}

// Bug 2120: the host records show the commits of the restart that followed the copies.
func TestRollbackThatStaysInClusterVersion3RaisesTheRevision(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--max-cluster-version=3"}})
	putKey(t, cluster.NewClient(), "key")
	cluster.Kill()
	for _, member := range cluster.Members {
		cluster.CopyData(member)
	}
	// The recorded commit is then beyond the entries of the next two elections.
	cluster.StartMembers(cluster.Members...)
	for client, count := cluster.NewClient(), 0; count < 50; count++ {
		putKey(t, client, "key")
	}
	cluster.Kill()
	for _, member := range cluster.Members {
		// Each record is then later than the copies.
		cluster.ReinstallMachine(member)
	}
	cluster.StartMembers(cluster.Members...)
	lostRevision := putKey(t, cluster.NewClient(), "key")
	for _, member := range cluster.Members {
		// No commit waits for the record.
		harness.WaitUntil(t, member.Name+" has recorded a commit", func() bool { return readRecordedCommit(member) > 0 })
	}
	lostCommit := min(readRecordedCommit(cluster.Members[0]), readRecordedCommit(cluster.Members[1]), readRecordedCommit(cluster.Members[2]))
	cluster.Kill()
	for _, member := range cluster.Members {
		cluster.RollBackData(member)
		cluster.DeleteMarkers(member)
	}
	cluster.StartMembers(cluster.Members...)
	revision := putKey(t, cluster.NewClient(), "key")
	if revision <= lostRevision {
		t.Errorf("the revision fell by %d", lostRevision-revision)
	}

	// Bug 2610: a later reboot is no rollback, also for a leader whose process has seen one.
	for _, member := range cluster.Members {
		harness.WaitUntil(t, member.Name+" has renewed its record", func() bool { return readRecordedCommit(member) < lostCommit })
	}
	for _, member := range cluster.Members[1:] {
		member.Arguments = append(member.Arguments, "--election-timeout=5000")
		member.Kill()
	}
	// A leader that outlasts the reboot would need no election.
	harness.WaitUntil(t, "the first member has no leader", func() bool {
		status, err := cluster.GetStatus(cluster.Members[0])
		return err == nil && status.Leader == 0
	})
	for _, member := range cluster.Members[1:] {
		cluster.DeleteMarkers(member)
	}
	cluster.StartMembers(cluster.Members[1:]...)
	if nextRevision := putKey(t, cluster.NewClient(), "key"); nextRevision != revision+1 {
		t.Errorf("revision %d follows %d after a reboot without a rollback", nextRevision, revision)
	}
}

// readRecordedCommit returns the highest commit index in the host records of member.
func readRecordedCommit(member *harness.Member) (commitIndex uint64) {
	for _, path := range harness.ListHostRecords(member, "membership") {
		content, _ := storage.ReadHostRecord(path)
		record, _ := formation.DecodeHostRecord(content)
		commitIndex = max(commitIndex, record.CommitIndex)
	}
	return commitIndex
}

// Bug 2421. The other voters have a longer election timeout, so the voter of 0.5.0 polls first.
func TestRollbackToClusterVersion3RaisesTheRevisionUnderALeaderOfTheLatestRelease(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--max-cluster-version=3"}})
	putKey(t, cluster.NewClient(), "key")
	harness.RequireNoError(t, cluster.Terminate(time.Minute))
	for _, member := range cluster.Members {
		cluster.CopyData(member)
		member.Arguments = append(member.Arguments, "--max-cluster-version=4")
	}
	cluster.Members[0].Binary = harness.LatestRelease.Build(t)
	cluster.StartMembers(cluster.Members...)
	lostRevision := putKey(t, cluster.NewClient(), "key")
	cluster.Kill()
	for _, member := range cluster.Members {
		cluster.RollBackData(member)
		cluster.DeleteMarkers(member)
	}
	for _, member := range cluster.Members[1:] {
		member.Arguments = append(member.Arguments, "--election-timeout=5000")
	}
	cluster.StartMembers(cluster.Members...)
	if revision := putKey(t, cluster.NewClient(), "key"); revision <= lostRevision {
		t.Errorf("the revision fell by %d", lostRevision-revision)
	}
}

// Bug 1203: the bump must take the revision beyond the clock, because etcd has served one there.
func TestUsualBumpExceedsAHistoryThatOnlyEtcdServed(t *testing.T) {
	h := startRevisionHistory(t)
	h.reboot()
	path := saveSnapshot(t, h.Cluster)
	h.revision = putKey(t, harness.RestoreEtcd(t, harness.Etcd37, path, usualBumpFlags...).NewClient(), "key")
	h.restore(path, true, usualBumpFlags...)
}
