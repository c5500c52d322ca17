package formation

import (
	"slices"

	"steadykv.example/steadykv/internal/consensus/raft"
)

// ComputeTokenDigest returns the Identity.TokenDigest of a member that runs with token.
func ComputeTokenDigest(token string) uint64 { return computeFounderID(token, nil) }

// IsConfiguredWithToken stands in for HasToken if releases before 0.4.0 have lost the founders' peer URLs. It reports whether no
// answer from i's cluster has the founders' configuration, all of them run with token, and they are a serving quorum.
func (i Identity) IsConfiguredWithToken(token string, answers []Identity) bool {
	for _, answer := range answers {
		if !answer.IsFormed || answer.ClusterID != i.ClusterID {
			continue
		}
		// Only the founders' configuration precedes every promotion.
		knowsFounders := !slices.ContainsFunc(answer.FirstConfiguration.Members, func(member raft.Member) bool { return member.Incarnation != 0 })
		if knowsFounders || answer.TokenDigest != ComputeTokenDigest(token) {
			return false
		}
	}
	return Identity{ClusterID: i.ClusterID}.HasServingQuorum(answers)
}
