package formation

import "testing"

func TestServingQuorumCountsOtherVotersOfTheOwnClusterOnce(t *testing.T) {
	var members []Identity
	for index := range 3 {
		member := createIdentity(t, listPeers(3), index, uint64(index+1), 0)
		member.IsFormed, member.ClusterID, member.IsServing = true, 7, true
		members = append(members, member)
	}
	idle, mismatched := members[2], members[2]
	idle.IsServing, mismatched.ClusterID = false, 9
	for _, third := range []Identity{members[0], members[1], idle, mismatched} {
		if members[0].HasServingQuorum([]Identity{members[1], third}) {
			t.Errorf("the answer %+v completes a quorum", third)
		}
	}
	if !members[0].HasServingQuorum(members[1:]) || members[0].HasServingQuorum(nil) {
		t.Error("expected a quorum of both other voters, and none without answers")
	}
}
