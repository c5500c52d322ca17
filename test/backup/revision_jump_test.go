package backup_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/test/harness"
)

// The lost history has a reboot and two restores. No constant bump exceeds those.
func TestEachRestoreOfOneBackupExceedsAllLostRevisions(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	member, client := cluster.Members[0], cluster.NewClient()
	savedRevision := putKey(t, client, "saved")
	path := saveSnapshot(t, cluster)
	cluster.Kill()
	cluster.DeleteMarkers(member)
	cluster.StartMembers(member)
	lostRevision := putKey(t, cluster.NewClient(), "lost")
	for _, flags := range [][]string{nil, {"--bump-revision=1000000000", "--mark-compacted"}, {"--mark-compacted=false"}} {
		cluster.Kill()
		restoreMembers(t, path, cluster.Members, flags...)
		cluster.StartMembers(member)
		client := cluster.NewClient()
		revision := putKey(t, client, "lost")
		if revision <= lostRevision {
			t.Fatalf("the restore with %v continues at revision %d, expected above %d", flags, revision, lostRevision)
		}
		keepsHistory := fmt.Sprint(flags) == "[--mark-compacted=false]"
		for startRevision, isCompacted := range map[int64]bool{savedRevision: !keepsHistory, savedRevision + 1: !keepsHistory, lostRevision + 1: true} {
			response := <-client.Watch(harness.NewContext(t), "lost", clientv3.WithRev(startRevision))
			if errors.Is(response.Err(), rpctypes.ErrCompacted) != isCompacted || !isCompacted && len(response.Events) != 1 {
				t.Errorf("after the restore with %v, a watch from revision %d got %v and error %v", flags, startRevision, response.Events, response.Err())
			}
		}
		lostRevision = revision
	}
}

func TestRestoreIntoClusterVersion3BumpsRevision(t *testing.T) {
	t.Parallel()
	for _, sourceVersion := range []string{"3", "4", "5"} {
		source := harness.StartCluster(t, harness.Options{Arguments: []string{"--max-cluster-version=" + sourceVersion}})
		putKey(t, source.NewClient(), "saved")
		cluster := harness.NewCluster(t, harness.Options{Arguments: []string{"--max-cluster-version=3"}})
		restoreMembers(t, saveSnapshot(t, source), cluster.Members)
		minRevision := time.Now().UnixMicro() - raft.RevisionClockEpoch
		cluster.StartMembers(cluster.Members...)
		revision := putKey(t, cluster.NewClient(), "new")
		if maxRevision := time.Now().UnixMicro() - raft.RevisionClockEpoch; revision <= minRevision || revision > maxRevision {
			t.Errorf("after a backup of version %s, the first write has revision %d, expected the clock's, from %d to %d", sourceVersion, revision, minRevision, maxRevision)
		}
	}
}

func TestReturnToReplacedClusterExceedsRevisionsOfRestoredOne(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	path, restored, former := saveSnapshot(t, cluster), cluster.Members[0], cluster.Members[1:]
	keptRevision := putKey(t, cluster.NewClient(), "kept")
	cluster.Kill()
	restoreAsCluster(t, path, restored)
	cluster.StartMembers(restored)
	lostRevision := putKey(t, cluster.NewClient(restored), "lost")
	requireRejectedStart(t, cluster, replacedText, former...)
	restored.Kill()
	for _, member := range former {
		deleteConflictFile(t, member)
	}
	// Their disks are verified.
	cluster.StartMembers(former...)
	client := cluster.NewClient(former...)
	if revision := putKey(t, client, "new"); revision <= lostRevision {
		t.Fatalf("the former cluster continues at revision %d, expected above %d", revision, lostRevision)
	}
	if response := <-client.Watch(harness.NewContext(t), "new", clientv3.WithRev(lostRevision+1)); !errors.Is(response.Err(), rpctypes.ErrCompacted) {
		t.Errorf("a watch of the restored cluster got %v and error %v", response.Events, response.Err())
	}
	if response := <-client.Watch(harness.NewContext(t), "kept", clientv3.WithRev(keptRevision)); len(response.Events) != 1 {
		t.Errorf("a watch of the former cluster got %v and error %v", response.Events, response.Err())
	}
}
