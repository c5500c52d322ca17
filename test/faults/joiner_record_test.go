package faults

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/test/harness"
)

// A link fault does not affect queries. So the added member joins, but the initial member never learns its name, as when it crashes just then.
func TestErasedInitialMemberWaitsForJoinerThatHasNotPublishedItsName(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(1))
	initialMember := cluster.Members[0]
	putKey(t, cluster, "old", initialMember)
	added := addUnstartedMember(t, cluster)
	list, err := cluster.NewClient(initialMember).MemberList(harness.NewContext(t))
	harness.RequireNoError(t, err)
	addedID := list.Members[slices.IndexFunc(list.Members, func(member *pb.Member) bool { return member.Name == "" })].ID
	cluster.SetFault(initialMember, harness.NewIsolation())
	startWithoutWaiting(t, added)
	cluster.WaitForStatus(added, "has joined", func(status harness.Status) bool { return status.ID == addedID })
	cluster.Kill()
	// The next run rewrites the record.
	cluster.StartMembers(initialMember)
	putKey(t, cluster, "later", initialMember)
	initialMember.Kill()

	harness.RequireNoError(t, initialMember.Erase())
	cluster.DeleteMarkers(initialMember)
	startWithoutWaiting(t, initialMember)
	cluster.WaitForError(initialMember, "may be on "+added.PeerURL+";")
	abandonFormerCluster(t, cluster, initialMember)
}

func TestErasedInitialMemberDoesNotWaitForAddedMemberThatNeverStarted(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	initialMember := cluster.Members[0]
	addUnstartedMember(t, cluster)
	harness.WaitUntil(t, "the founder has a record", func() bool { return len(harness.ListHostRecords(initialMember, "membership")) == 1 })
	harness.RequireNoError(t, initialMember.Erase())
	cluster.StartMembers(initialMember)
}
