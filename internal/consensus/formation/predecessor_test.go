package formation

import (
	"testing"

	"steadykv.example/steadykv/internal/base/version"
)

// createDescription returns the answer of a member of a formed cluster of peers.
func createDescription(t *testing.T, peers []Peer, index int, clusterID uint64) Identity {
	identity := createIdentity(t, peers, index, 2, 0)
	identity.IsFormed, identity.ClusterID, identity.MaxVersion = true, clusterID, version.MaxCluster
	identity.FirstConfiguration, identity.TokenDigest = identity.Position.Configuration, ComputeTokenDigest("token")
	return identity
}

func TestEmptyMemberOfRestoredClusterDropsOnlyIdleOtherClusters(t *testing.T) {
	peers := listPeers(3)
	own := createIdentity(t, peers, 0, 1, 0)
	for name, modify := range map[string]func(predecessor, answer *Identity){
		"dropped":      func(_, _ *Identity) {},
		"not restored": func(predecessor, _ *Identity) { predecessor.StateDigest = 0 },
		"same cluster": func(predecessor, answer *Identity) { answer.ClusterID = predecessor.ClusterID },
		"serving":      func(_, answer *Identity) { answer.IsServing = true },
		"not formed":   func(_, answer *Identity) { answer.IsFormed = false },
		"founder":      func(_, answer *Identity) { answer.FounderNonces = []uint64{own.Nonce} },
		"added":        func(_, answer *Identity) { answer.Position.Configuration.FindMember(own.ID).Name = "" },
	} {
		predecessor, answer := createDescription(t, peers, 0, 7), createDescription(t, peers, 1, 9)
		predecessor.StateDigest = 1
		modify(&predecessor, &answer)
		if kept, err := DropReplacedClusters(own, predecessor, []Identity{answer}); (len(kept) == 0) != (name == "dropped") || (err != nil) != (name == "dropped") {
			t.Errorf("%s: %d answers remain, and the error is %v", name, len(kept), err)
		}
	}
}

func TestConfiguredTokenCountsOnlyForServingQuorumWithoutFounders(t *testing.T) {
	peers := listPeers(3)
	for name, modify := range map[string]func(answer *Identity){
		"accepted":        func(*Identity) {},
		"another token":   func(answer *Identity) { answer.TokenDigest = ComputeTokenDigest("old token") },
		"earlier release": func(answer *Identity) { answer.TokenDigest = 0 },
		"not serving":     func(answer *Identity) { answer.IsServing = false },
		"emptied":         func(answer *Identity) { answer.IsFormed, answer.IsServing = false, false },
		"knows founders":  func(answer *Identity) { answer.FirstConfiguration.Members[0].Incarnation = 0 },
	} {
		answers := []Identity{createDescription(t, peers, 1, 7), createDescription(t, peers, 2, 7)}
		for _, answer := range answers {
			answer.FirstConfiguration.Members[0].Incarnation = 1
		}
		answers[0].IsServing, answers[1].IsServing = true, true
		modify(&answers[1])
		if actual := answers[0].IsConfiguredWithToken("token", answers); actual != (name == "accepted") {
			t.Errorf("%s: IsConfiguredWithToken returned %t", name, actual)
		}
	}
}
