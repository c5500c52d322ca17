package formation

import "testing"

func TestMemberOfTwoClustersJoinsOnlyTheServingOne(t *testing.T) {
	peers := listPeers(3)
	own := createIdentity(t, peers, 0, 1, 0)
	for servingCount, expectedID := range []uint64{0, 1, 0} {
		var answers []Identity
		for index := 1; index <= 2; index++ {
			answer := createIdentity(t, peers, index, 2, 0)
			answer.IsFormed, answer.ClusterID, answer.Position.Index, answer.IsServing = true, uint64(index), uint64(index), index <= servingCount
			answers = append(answers, answer)
		}
		selected, err := SelectCluster(own, answers)
		if joined, _ := Advance(own, selected, false); joined.ClusterID != expectedID || (err == nil) != joined.IsFormed {
			t.Errorf("servingCount=%d: joined cluster %d with err=%v, expected cluster %d", servingCount, joined.ClusterID, err, expectedID)
		}
	}
}
