package formation

import (
	"math/rand/v2"
	"testing"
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
