package backup_test

import (
	"fmt"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

func TestRestoreExceedsAHistoryThatOnlyAnEarlierReleaseServed(t *testing.T) {
	knownbug.ExpectFailure(t, 1203, `"restore of the older backup"]`)
	h := startRevisionHistory(t)
	path, binary := saveSnapshot(t, h.Cluster), h.Members[0].Binary
	h.restart("restore by 0.4.0", func(member *harness.Member) {
		member.Binary = harness.PreviousRelease.Build(t)
		restoreWithProgram(t, member.Binary, path, member, fmt.Sprint("--bump-revision=", readClockRevision()+time.Hour.Microseconds()), "--mark-compacted")
	})
	h.restart("restore of the older backup", func(member *harness.Member) {
		member.Binary = binary
		restoreMembers(t, path, h.Members)
	})
}

func TestRestoreExceedsAHistoryThatOnlyEtcdServed(t *testing.T) {
	knownbug.ExpectFailure(t, 1203, "the revision fell by")
	h := startRevisionHistory(t)
	h.reboot()
	path := saveSnapshot(t, h.Cluster)
	h.revision = putKey(t, harness.RestoreEtcd(t, harness.Etcd37, path, usualBumpFlags...).NewClient(), "key")
	h.restore(path, false)
}

// The only machine with a record starts after the others have elected a leader.
func TestRestoreExceedsTheRecordOfALateVoter(t *testing.T) {
	knownbug.ExpectFailure(t, 1203, "the revision fell by")
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	path, majority := saveSnapshot(t, cluster), cluster.Members[:2]
	lostRevision := bumpAheadOfClock(t, cluster)
	for _, member := range majority {
		cluster.ReinstallMachine(member)
	}
	restoreMembers(t, path, cluster.Members)
	cluster.StartMembers(majority...)
	putKey(t, cluster.NewClient(majority...), "key")
	cluster.StartMembers(cluster.Members[2])
	if revision := putKey(t, cluster.NewClient(cluster.Members[2]), "key"); revision <= lostRevision {
		t.Errorf("the revision fell by %d", lostRevision-revision)
	}
}

func TestRestoreOnANewMachineExceedsAClusterThatFollowedAnUnrelatedBump(t *testing.T) {
	knownbug.ExpectFailure(t, 1891, "the revision fell by")
	h := startAfterBumpedCluster(t, false)
	path := saveSnapshot(t, h.Cluster)
	h.restore(path, false)
	h.restore(path, true)
}

func TestRestoreIgnoresTheRecordOfAnUnrelatedClusterAtAnotherPeerURL(t *testing.T) {
	knownbug.ExpectFailure(t, 1891, "the revision is ahead of the clock")
	h := startAfterBumpedCluster(t, true)
	h.restore(saveSnapshot(t, h.Cluster), false)
	if lead := h.revision - readClockRevision(); lead > time.Minute.Microseconds() {
		t.Errorf("the revision is ahead of the clock by %d", lead)
	}
}

func TestRestoreOnANewMachineExceedsAClusterThatFollowedABumpedDrill(t *testing.T) {
	knownbug.ExpectFailure(t, 1953, "the revision fell by")
	h := startRevisionHistory(t)
	h.reboot()
	path, productionURL := saveSnapshot(t, h.Cluster), h.Members[0].PeerURL
	h.restart("drill at another peer URL", func(member *harness.Member) {
		h.changePeerURL(member)
		restoreMembers(t, path, h.Members, usualBumpFlags...)
	})
	h.revision = 0
	h.restart("restore of production", func(member *harness.Member) {
		member.PeerURL = productionURL
		member.InitialCluster = localcluster.FormatInitialCluster(h.Members)
		restoreMembers(t, path, h.Members)
	})
	h.restore(path, true)
}

// A single member has no host record, so it has the files of a reboot at the time of the copy.
func TestRollbackInAHeldClusterVersion3WithoutAHostRecordRaisesTheRevision(t *testing.T) {
	knownbug.ExpectFailure(t, 2120, "the revision fell by")
	h := startRevisionHistory(t, "--max-cluster-version=3")
	h.restart("copy of the volume", h.CopyData)
	h.restart("return to the copy", func(member *harness.Member) {
		h.RollBackData(member)
		h.DeleteMarkers(member)
	})
}
