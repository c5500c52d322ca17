package formation

import (
	"fmt"
	"slices"
)

// SelectCluster returns the answers of the one cluster that the unformed member own may join. The machines of a cluster
// that a restore has replaced can answer too. If several clusters list own and not exactly one serves, it returns no answer.
func SelectCluster(own Identity, answers []Identity) ([]Identity, error) {
	peerURLs := own.Position.Configuration.FindMember(own.ID).PeerURLs
	listsOwn := func(answer Identity) bool { return FindByPeerURLs(answer.Position.Configuration, peerURLs) != nil }
	ids := listClusterIDs(answers, listsOwn)
	if len(ids) <= 1 {
		return answers, nil
	}
	servingIDs := listClusterIDs(answers, func(answer Identity) bool { return answer.IsServing && listsOwn(answer) })
	if len(servingIDs) != 1 {
		return nil, fmt.Errorf("each of the clusters %x has a member with the peer URLs %q; list the members of only one in --initial-cluster", ids, peerURLs)
	}
	return slices.DeleteFunc(slices.Clone(answers), func(answer Identity) bool { return answer.ClusterID != servingIDs[0] }), nil
}

func listClusterIDs(answers []Identity, isIncluded func(Identity) bool) (ids []uint64) {
	for _, answer := range answers {
		if answer.IsFormed && isIncluded(answer) && !slices.Contains(ids, answer.ClusterID) {
			ids = append(ids, answer.ClusterID)
		}
	}
	return ids
}
