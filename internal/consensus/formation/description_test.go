package formation

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"steadykv.example/steadykv/internal/base/version"
)

func TestClusterFormsAtVersionThatAllInitialMembersAllow(t *testing.T) {
	for lowest := version.MinCluster; lowest <= version.MaxCluster; lowest++ {
		var members []Identity
		for i, maxVersion := range []version.Cluster{version.MaxCluster, lowest, version.MaxCluster} {
			members = append(members, createIdentity(t, listPeers(3), i, uint64(i+1), 0))
			members[i].MaxVersion = maxVersion
		}
		for step := range 6 {
			if i := step % 3; !members[i].IsFormed {
				members[i], _ = Advance(members[i], slices.Concat(members[:i], members[i+1:]), false)
			}
		}
		for _, member := range members {
			configuration := member.Position.Configuration
			namesDisk := configuration.FindMember(member.ID).Generation == member.Nonce
			if !member.IsFormed || configuration.GetVersion() != lowest || !namesDisk {
				t.Errorf("lowest version %d: isFormed=%t, configuration %+v", lowest, member.IsFormed, configuration)
			}
		}
	}
}

func TestMemberWithURLsOfTwoMembersTakesNeitherID(t *testing.T) {
	peers := listPeers(3)
	own := createIdentity(t, []Peer{peers[0], {"m1", slices.Concat(peers[1].PeerURLs, peers[2].PeerURLs)}}, 1, 1, 0)
	for _, knownCount := range []int{2, 3} {
		formed := createIdentity(t, peers[:knownCount], 0, 2, 0)
		formed.IsFormed = true
		if _, err := Advance(own, []Identity{formed}, true); !errors.Is(err, ErrNotAdded) {
			t.Errorf("an answer with %d members: the error is %v, expected ErrNotAdded", knownCount, err)
		}
	}
}

func TestDescriptionNeedsNoTokenDigest(t *testing.T) {
	encoded := AppendDescription(nil, createDescription(t, listPeers(3), 0, 7))
	if identity, err := DecodeDescription(encoded[:len(encoded)-8]); err != nil || identity.ClusterID != 7 || identity.TokenDigest != 0 {
		t.Errorf("identity=%+v, err=%v; expected cluster 7 without a token digest", identity, err)
	}
}

func FuzzDecodeDescription(f *testing.F) {
	seed := createIdentity(f, listPeers(3), 0, 1, 2)
	seed.FirstConfiguration = seed.Position.Configuration
	f.Add(AppendIdentity(nil, seed))
	f.Add(AppendDescription(nil, seed))
	f.Fuzz(func(t *testing.T, data []byte) {
		identity, err := DecodeDescription(data)
		if err != nil {
			return
		}
		encoded := AppendDescription(nil, identity)
		if again, err := DecodeDescription(encoded); err != nil || !bytes.Equal(AppendDescription(nil, again), encoded) {
			t.Fatalf("round trip of %+v: %+v, %v", identity, again, err)
		}
	})
}
