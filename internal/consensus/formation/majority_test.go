package formation

import (
	"math/rand/v2"
	"testing"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/testing/require"
)

// Each member gets delayed answers from a random subset of its peers, and allows a majority at random times.
func TestMajoritiesOfRestoredMembersFormOneCluster(t *testing.T) {
	partialCount := 0
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		peers := listPeers(2 + int(seed%4))
		histories := make([][]Identity, len(peers))
		for i := range histories {
			histories[i] = []Identity{createIdentity(t, peers, i, random.Uint64()|1, 7)}
		}
		lossRate := random.Float64()
		for step := range 300 {
			isFaulty, index := step < 200, random.IntN(len(peers))
			own := histories[index][len(histories[index])-1]
			if own.IsFormed {
				continue
			}
			var responses []Identity
			for i, history := range histories {
				if i != index && !isFaulty {
					responses = append(responses, history[len(history)-1])
				} else if i != index && random.Float64() > lossRate {
					responses = append(responses, history[len(history)-1-random.IntN(min(len(history), 3))])
				}
			}
			next, err := AdvanceWithMinCount(own, responses, false, []int{len(peers), len(peers)/2 + 1}[random.IntN(2)])
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			histories[index] = append(histories[index], next)
		}
		first, initialMemberCount := histories[0][len(histories[0])-1], 0
		for i, history := range histories {
			member := history[len(history)-1]
			if !member.IsFormed || member.ClusterID != first.ClusterID {
				t.Fatalf("seed %d: member %d is %+v, expected cluster %x", seed, i, member, first.ClusterID)
			}
			if member.IsInitialMember() {
				initialMemberCount++
			}
		}
		if initialMemberCount <= len(peers)/2 {
			t.Fatalf("seed %d: founderCount=%d, expected a majority of %d", seed, initialMemberCount, len(peers))
		}
		if initialMemberCount < len(peers) {
			partialCount++
		}
	}
	if partialCount < 100 {
		t.Errorf("only %d clusters formed without all members, expected at least 100", partialCount)
	}
}

// Bug 1510.
func TestRestoredMajorityFormsAfterAnInitialMemberDiesDuringFormation(t *testing.T) {
	const minInitialMemberCount, roundCount = 2, 3
	advance := func(own Identity, responses ...Identity) Identity {
		if own.IsFormed {
			return own
		}
		return require.Value(AdvanceWithMinCount(own, responses, false, minInitialMemberCount))
	}
	for _, isSeenByBoth := range []bool{true, false} {
		peers := listPeers(3)
		first, second, dying := createIdentity(t, peers, 0, 1, 7), createIdentity(t, peers, 1, 3, 7), createIdentity(t, peers, 2, 5, 7)
		dying.MaxVersion = version.MinCluster
		if first = advance(first, second, dying); isSeenByBoth {
			second = advance(second, first, dying)
		}
		for range roundCount {
			first, second = advance(first, second), advance(second, first)
		}
		for _, member := range []Identity{first, second, advance(dying, first, second)} {
			if !member.IsFormed || member.ClusterID != first.ClusterID || !member.IsInitialMember() || member.Position.Configuration.GetVersion() != version.MinCluster {
				t.Errorf("isSeenByBoth=%t: the member is %+v, expected an initial member of cluster %x in version %d", isSeenByBoth, member, first.ClusterID, version.MinCluster)
			}
		}
	}
}
