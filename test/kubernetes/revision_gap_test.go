package kubernetes

import (
	"errors"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"k8s.io/apiserver/pkg/storage/etcd3"

	"steadykv.example/steadykv/test/harness"
)

// The compactor compacts at the revision of its previous round, which can precede a gap or lie in it.
func TestCompactorContinuesAcrossRevisionGaps(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{})
	member, client, ctx := cluster.Members[0], cluster.NewClient(), harness.NewContext(t)
	var markerVersion, revision int64
	runRound := func() {
		var err error
		markerVersion, revision, _, err = etcd3.Compact(ctx, client, markerVersion, revision)
		harness.RequireNoError(t, err)
	}
	requireRead := func(readRevision int64, expected error) {
		t.Helper()
		if _, err := client.Get(ctx, "key", clientv3.WithRev(readRevision)); !errors.Is(err, expected) {
			t.Fatalf("a read at revision %d returned %v, expected %v", readRevision, err, expected)
		}
	}
	reboot := func() {
		cluster.DeleteMarkers(member)
		cluster.StartMembers(member)
	}
	runRound()
	revisionBeforeGap := revision
	member.Kill()
	reboot()
	runRound()
	requireRead(revisionBeforeGap, nil)
	requireRead(revisionBeforeGap-1, rpctypes.ErrCompacted)

	member.Kill()
	cluster.CopyData(member)
	cluster.StartMembers(member)
	// A round that loses its compare to another API server returns the current revision.
	keptRevision := revision
	lost, err := client.Put(ctx, "key", "lost")
	harness.RequireNoError(t, err)
	revision = lost.Header.Revision
	member.Kill()
	cluster.RollBackData(member)
	reboot()
	runRound()
	requireRead(keptRevision, rpctypes.ErrCompacted)
	requireRead(revision-1, nil)
	runRound()
}
