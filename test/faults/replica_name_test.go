package faults

import (
	"testing"

	"steadykv.example/steadykv/test/harness"
)

func TestReplicaWithNameOfVoterGetsItsOwnID(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	voter := cluster.WaitForLeader()
	replica, err := cluster.NewReplica()
	harness.RequireNoError(t, err)
	replica.Name = voter.Name
	for range 2 {
		cluster.StartMembers(replica)
		if id := cluster.GetMemberID(replica); id == cluster.GetMemberID(voter) {
			t.Fatalf("the replica has the voter's ID %x", id)
		}
		putKey(t, cluster, "key", replica)
		replica.Kill()
	}
}
