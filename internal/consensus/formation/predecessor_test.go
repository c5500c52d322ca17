package formation

import (
	"testing"

	"steadykv.example/steadykv/internal/base/version"
)

// createDescription returns the response of a member of a formed cluster of peers.
func createDescription(t *testing.T, peers []Peer, index int, clusterID uint64) Identity {
	identity := createIdentity(t, peers, index, 2, 0)
	identity.IsFormed, identity.ClusterID, identity.MaxVersion = true, clusterID, version.MaxCluster
	identity.FirstConfiguration, identity.TokenDigest = identity.Position.Configuration, ComputeTokenDigest("token")
	return identity
}

func TestEmptyMemberOfRestoredClusterDropsOnlyIdleOtherClusters(t *testing.T) {
	peers := listPeers(3)
	own := createIdentity(t, peers, 0, 1, 0)
	for name, modify := range map[string]func(predecessor, response *Identity){
		"dropped":      func(_, _ *Identity) {},
		"not restored": func(predecessor, _ *Identity) { predecessor.StateDigest = 0 },
		"same cluster": func(predecessor, response *Identity) { response.ClusterID = predecessor.ClusterID },
		"serving":      func(_, response *Identity) { response.IsServing = true },
		"not formed":   func(_, response *Identity) { response.IsFormed = false },
		"founder":      func(_, response *Identity) { response.InitialMemberNonces = []uint64{own.Nonce} },
		"added":        func(_, response *Identity) { response.Position.Configuration.FindMember(own.ID).Name = "" },
	} {
		predecessor, response := createDescription(t, peers, 0, 7), createDescription(t, peers, 1, 9)
		predecessor.StateDigest = 1
		modify(&predecessor, &response)
		if kept, err := DropReplacedClusters(own, predecessor, []Identity{response}); (len(kept) == 0) != (name == "dropped") || (err != nil) != (name == "dropped") {
			t.Errorf("%s: %d answers remain, and the error is %v", name, len(kept), err)
		}
	}
}

func TestConfiguredTokenCountsOnlyForServingQuorumWithoutInitialMembers(t *testing.T) {
	peers := listPeers(3)
	for name, modify := range map[string]func(response *Identity){
		"accepted":        func(*Identity) {},
		"another token":   func(response *Identity) { response.TokenDigest = ComputeTokenDigest("old token") },
		"earlier release": func(response *Identity) { response.TokenDigest = 0 },
		"not serving":     func(response *Identity) { response.IsServing = false },
		"emptied":         func(response *Identity) { response.IsFormed, response.IsServing = false, false },
		"knows founders":  func(response *Identity) { response.FirstConfiguration.Members[0].Incarnation = 0 },
	} {
		responses := []Identity{createDescription(t, peers, 1, 7), createDescription(t, peers, 2, 7)}
		for _, response := range responses {
			response.FirstConfiguration.Members[0].Incarnation = 1
		}
		responses[0].IsServing, responses[1].IsServing = true, true
		modify(&responses[1])
		if actual := responses[0].IsConfiguredWithToken("token", responses); actual != (name == "accepted") {
			t.Errorf("%s: IsConfiguredWithToken returned %t", name, actual)
		}
	}
}
