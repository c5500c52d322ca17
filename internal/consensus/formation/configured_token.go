package formation

import (
	"fmt"
	"slices"

	"steadykv.example/steadykv/internal/consensus/raft"
)

// ComputeTokenDigest returns the Identity.TokenDigest of a member that runs with token.
func ComputeTokenDigest(token string) uint64 { return computeInitialMemberID(token, nil) }

// IsConfiguredWithToken stands in for HasToken if releases before 0.4.0 have lost the initial members' peer URLs. It reports whether no
// answer from i's cluster has the initial members' configuration, all of them run with token, and they are a serving quorum.
func (i Identity) IsConfiguredWithToken(token string, responses []Identity) bool {
	for _, response := range responses {
		if !response.IsFormed || response.ClusterID != i.ClusterID {
			continue
		}
		// Only the initial members' configuration precedes every promotion.
		knowsInitialMembers := !slices.ContainsFunc(response.FirstConfiguration.Members, func(member raft.Member) bool { return member.Incarnation != 0 })
		if knowsInitialMembers || response.TokenDigest != ComputeTokenDigest(token) {
			return false
		}
	}
	return Identity{ClusterID: i.ClusterID}.HasServingQuorum(responses)
}

// DropOtherTokens removes the responses of clusters that are not initial member's, and describes them in the error. A cluster
// is initial member's if it was formed with its token, or if record shows that this peer URL last ran in it with that token.
func DropOtherTokens(initialMember InitialMember, record HostRecord, responses []Identity) (kept []Identity, err error) {
	for _, response := range responses {
		isRecorded := response.ClusterID == record.ClusterID && record.TokenDigest == ComputeTokenDigest(initialMember.Token)
		if !response.IsFormed || isRecorded || response.HasToken(initialMember.Token, initialMember.Listed) || response.IsConfiguredWithToken(initialMember.Token, responses) {
			kept = append(kept, response)
		} else {
			err = fmt.Errorf("member %q runs cluster %x, which knows no founder with --initial-cluster-token=%q; "+
				"join that cluster with --initial-cluster-state=existing, or, to discard its data for a new cluster, empty that member", response.Name, response.ClusterID, initialMember.Token)
		}
	}
	return kept, err
}
