package backup_test

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

var (
	usualBumpFlags = []string{"--bump-revision=1000000000", "--mark-compacted"}
	// largeBumpFlags add what release 0.4.0 does by default, which is 11 days of the clock.
	largeBumpFlags = []string{"--bump-revision=1000000000000", "--mark-compacted"}
)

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

func TestRandomRestoresAndRebootsNeverLowerTheRevision(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			h, random := startRevisionHistory(t), rand.New(rand.NewPCG(seed, 0))
			// Only a bump needs the host record.
			allowsBump := seed%2 == 0
			paths := []string{saveSnapshot(t, h.Cluster)}
			for range 10 {
				paths = append(paths, saveSnapshot(t, h.Cluster))
				switch path := paths[random.IntN(len(paths))]; random.IntN(4) {
				case 0:
					h.reboot()
				case 1:
					h.restore(path, !allowsBump)
				default:
					if allowsBump {
						h.restore(path, false, [][]string{usualBumpFlags, largeBumpFlags}[random.IntN(2)]...)
					}
				}
			}
		})
	}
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

// Bug 1556: the new machine and one with a record elect the leader.
func TestRestoreBesideANewMachineExceedsAHistoryAheadOfTheClock(t *testing.T) {
	t.Parallel()
	for _, clusterVersion := range []string{"3", "5"} {
		t.Run("version "+clusterVersion, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--max-cluster-version=" + clusterVersion}})
			path, majority := saveSnapshot(t, cluster), cluster.Members[:2]
			cluster.Kill()
			restoreMembers(t, path, cluster.Members, fmt.Sprint("--bump-revision=", time.Now().Add(time.Hour).UnixMicro()-raft.RevisionClockEpoch))
			cluster.StartMembers(cluster.Members...)
			lostRevision := putKey(t, cluster.NewClient(), "key")
			harness.RequireNoError(t, cluster.Terminate(time.Minute))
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

// Bugs 1556 and 1892.
func TestRestoreAtANewPeerURLExceedsAHistoryAheadOfTheClock(t *testing.T) {
	t.Parallel()
	for name, bump := range map[string]string{"12 days": "1000000000000", "35 days": "3000000000000"} {
		t.Run(name, func(t *testing.T) {
			h := startRevisionHistory(t)
			h.reboot()
			path := saveSnapshot(t, h.Cluster)
			h.restore(path, false, "--bump-revision="+bump, "--mark-compacted")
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
	h.restore(path, false, largeBumpFlags...)
	h.restart("restore by the latest release at a new peer URL", func(member *harness.Member) {
		h.changePeerURL(member)
		harness.RequireNoError(t, member.Erase())
		harness.RunCommand(t, exec.Command(harness.LatestRelease.Build(t), "snapshot", "restore", path, "--data-dir", member.DataDirectory,
			"--name", member.Name, "--initial-cluster", member.InitialCluster, "--initial-advertise-peer-urls", member.PeerURL))
	})
}

// startAfterBumpedCluster returns a new cluster on a machine that has the record of a deleted one.
func startAfterBumpedCluster(t *testing.T, hasNewPeerURL bool) *revisionHistory {
	h := startRevisionHistory(t)
	h.reboot()
	h.restore(saveSnapshot(t, h.Cluster), false, largeBumpFlags...)
	h.revision = 0
	h.restart("new cluster", func(member *harness.Member) {
		harness.RequireNoError(t, member.Erase())
		if hasNewPeerURL {
			h.changePeerURL(member)
		}
	})
	return h
}

func (h *revisionHistory) requireNoLead() {
	h.t.Helper()
	if lead := h.revision - (time.Now().UnixMicro() - raft.RevisionClockEpoch); lead > time.Minute.Microseconds() {
		h.t.Errorf("the revision is ahead of the clock by %d", lead)
	}
}

// Bug 1891.
func TestRebootIgnoresTheRecordOfAnUnrelatedCluster(t *testing.T) {
	h := startAfterBumpedCluster(t, false)
	h.reboot()
	h.requireNoLead()
}

// Bug 1891.
func TestRestoreIgnoresTheRecordOfAnUnrelatedClusterAtAnotherPeerURL(t *testing.T) {
	h := startAfterBumpedCluster(t, true)
	h.restore(saveSnapshot(t, h.Cluster), false)
	h.requireNoLead()
}

func TestRestoreIgnoresTheRecordOfAnUnrelatedClusterAtItsPeerURL(t *testing.T) {
	knownbug.ExpectFailure(t, 1891, "the revision is ahead of the clock")
	h := startAfterBumpedCluster(t, false)
	h.restore(saveSnapshot(t, h.Cluster), false)
	h.requireNoLead()
}

func TestRestoreIgnoresTheRecordOfADrillAtAnotherPeerURL(t *testing.T) {
	knownbug.ExpectFailure(t, 1953, "the revision is ahead of the clock")
	h := startRevisionHistory(t)
	h.reboot()
	path, productionURL := saveSnapshot(t, h.Cluster), h.Members[0].PeerURL
	h.restart("drill at another peer URL", func(member *harness.Member) {
		h.changePeerURL(member)
		restoreMembers(t, path, h.Members, largeBumpFlags...)
	})
	h.revision = 0
	h.restart("restore of production", func(member *harness.Member) {
		member.PeerURL = productionURL
		member.InitialCluster = localcluster.FormatInitialCluster(h.Members)
		restoreMembers(t, path, h.Members)
	})
	h.requireNoLead()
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

func TestRestoreOfAnOlderMembershipAtANewPeerURLExceedsAHistoryAheadOfTheClock(t *testing.T) {
	knownbug.ExpectFailure(t, 1952, "restore of the older backup")
	h := startRevisionHistory(t)
	h.reboot()
	olderPath := saveSnapshot(t, h.Cluster)
	h.replaceMember()
	h.restore(saveSnapshot(t, h.Cluster), false, largeBumpFlags...)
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
	h.restore(path, false, largeBumpFlags...)
	h.restore(path, true)
}

func TestRestoredClusterWithLimitsAtVersion3OpensInPreviousRelease(t *testing.T) {
	knownbug.ExpectFailure(t, 1309, "process is not running")
	h := startRevisionHistory(t)
	harness.RunCommand(t, exec.Command(harness.BuildSteadykv(t), "limit", "set", "--prefix=/limited/", "--max-keys=1", "--endpoints="+h.Members[0].ClientURL))
	path := filepath.Join(t.TempDir(), "compact.db")
	runSnapshotCommand(t, "save", path, "--endpoints="+h.Members[0].ClientURL)
	h.Members[0].Arguments = append(h.Members[0].Arguments, "--max-cluster-version=3")
	h.restore(path, true)
	h.restart("return to 0.4.0", func(member *harness.Member) { member.Binary = harness.PreviousRelease.Build(t) })
}

func TestExplicitBumpIsAddedAndAtMostDoubled(t *testing.T) {
	const bump = 30_000_000
	h := startRevisionHistory(t)
	h.reboot()
	minRevision := h.revision + bump
	h.restore(saveSnapshot(t, h.Cluster), true, fmt.Sprint("--bump-revision=", bump), "--mark-compacted")
	if maxRevision := time.Now().UnixMicro() - raft.RevisionClockEpoch + 2*bump; h.revision <= minRevision || h.revision > maxRevision {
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
