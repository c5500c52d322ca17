package formation

import "testing"

func TestMemberOfTwoClustersJoinsOnlyTheServingOne(t *testing.T) {
	peers := listPeers(3)
	own := createIdentity(t, peers, 0, 1, 0)
	for servingCount, expectedID := range []uint64{0, 1, 0} {
		var responses []Identity
		for index := 1; index <= 2; index++ {
			response := createIdentity(t, peers, index, 2, 0)
			response.IsFormed, response.ClusterID, response.Position.Index, response.IsServing = true, uint64(index), uint64(index), index <= servingCount
			responses = append(responses, response)
		}
		selected, err := SelectCluster(own, responses)
		if joined, _ := Advance(own, selected, false); joined.ClusterID != expectedID || (err == nil) != joined.IsFormed {
			t.Errorf("servingCount=%d: joined cluster %d with err=%v, expected cluster %d", servingCount, joined.ClusterID, err, expectedID)
		}
	}
}
