package faults

import (
	"slices"
	"testing"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/test/harness"
)

func TestErasedMembersRejoinAfterAllPeerURLsHaveChanged(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	members := slices.Clone(cluster.Members)
	putKey(t, cluster, "old", members...)
	for _, member := range members {
		spare, err := cluster.NewMember()
		harness.RequireNoError(t, err)
		id, client := cluster.GetMemberID(member), cluster.NewClient(members...)
		harness.WaitUntil(t, member.Name+" is updated", func() bool {
			_, err := client.MemberUpdate(harness.NewContext(t), id, []string{spare.PeerURL})
			return err == nil
		})
		harness.RequireNoError(t, member.Terminate(harness.Timeout))
		member.PeerURL = spare.PeerURL
		member.InitialCluster = localcluster.FormatInitialCluster(members)
		cluster.StartMembers(member)
	}
	for _, member := range members {
		member.InitialCluster = localcluster.FormatInitialCluster(members)
		harness.RequireNoError(t, member.Erase())
		cluster.StartMembers(member)
		// What it learned from its peers must survive a restart.
		harness.RequireNoError(t, member.Terminate(harness.Timeout))
		cluster.StartMembers(member)
	}
	requireKey(t, cluster, "old", members...)
}
