package faults

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/test/harness"
)

// A link fault does not affect queries. So the added member joins, but the founder never learns its name, as when it crashes just then.
func TestWipedFounderWaitsForJoinerThatHasNotPublishedItsName(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(1))
	founder := cluster.Members[0]
	putKey(t, cluster, "old", founder)
	added := addUnstartedMember(t, cluster)
	list, err := cluster.NewClient(founder).MemberList(harness.NewContext(t))
	harness.RequireNoError(t, err)
	addedID := list.Members[slices.IndexFunc(list.Members, func(member *pb.Member) bool { return member.Name == "" })].ID
	cluster.SetFault(founder, harness.NewIsolation())
	startWithoutWaiting(t, added)
	cluster.WaitForStatus(added, "has joined", func(status harness.Status) bool { return status.ID == addedID })
	cluster.Kill()
	// The next run rewrites the record.
	cluster.StartMembers(founder)
	putKey(t, cluster, "later", founder)
	founder.Kill()

	harness.RequireNoError(t, founder.Wipe())
	cluster.DeleteMarkers(founder)
	startWithoutWaiting(t, founder)
	cluster.WaitForError(founder, "may be on "+added.PeerURL+";")
	abandonFormerCluster(t, cluster, founder)
}

func TestWipedFounderDoesNotWaitForAddedMemberThatNeverStarted(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	founder := cluster.Members[0]
	addUnstartedMember(t, cluster)
	harness.WaitUntil(t, "the founder has a record", func() bool { return len(harness.ListHostRecords(founder, "membership")) == 1 })
	harness.RequireNoError(t, founder.Wipe())
	cluster.StartMembers(founder)
}
