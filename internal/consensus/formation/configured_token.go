package formation

import (
	"fmt"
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

// DropOtherTokens removes the answers of clusters that are not founder's, and describes them in the error. A cluster
// is founder's if it was formed with its token, or if record shows that this peer URL last ran in it with that token.
func DropOtherTokens(founder Founder, record HostRecord, answers []Identity) (kept []Identity, err error) {
	for _, answer := range answers {
		isRecorded := answer.ClusterID == record.ClusterID && record.TokenDigest == ComputeTokenDigest(founder.Token)
		if !answer.IsFormed || isRecorded || answer.HasToken(founder.Token, founder.Listed) || answer.IsConfiguredWithToken(founder.Token, answers) {
			kept = append(kept, answer)
		} else {
			err = fmt.Errorf("member %q runs cluster %x, which knows no founder with --initial-cluster-token=%q; "+
				"join that cluster with --initial-cluster-state=existing, or, to discard its data for a new cluster, empty that member", answer.Name, answer.ClusterID, founder.Token)
		}
	}
	return kept, err
}
