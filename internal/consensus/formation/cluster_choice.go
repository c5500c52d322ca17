package formation

import (
	"fmt"
	"slices"
)

// SelectCluster returns the responses of the one cluster that the unformed member own may join. The machines of a cluster
// that a restore has replaced can answer too. If several clusters list own and not exactly one serves, it returns no response.
func SelectCluster(own Identity, responses []Identity) ([]Identity, error) {
	peerURLs := own.Position.Configuration.FindMember(own.ID).PeerURLs
	listsOwn := func(response Identity) bool { return FindByPeerURLs(response.Position.Configuration, peerURLs) != nil }
	ids := listClusterIDs(responses, listsOwn)
	if len(ids) <= 1 {
		return responses, nil
	}
	servingIDs := listClusterIDs(responses, func(response Identity) bool { return response.IsServing && listsOwn(response) })
	if len(servingIDs) != 1 {
		return nil, fmt.Errorf("each of the clusters %x has a member with the peer URLs %q; list the members of only one in --initial-cluster", ids, peerURLs)
	}
	return slices.DeleteFunc(slices.Clone(responses), func(response Identity) bool { return response.ClusterID != servingIDs[0] }), nil
}

func listClusterIDs(responses []Identity, isIncluded func(Identity) bool) (ids []uint64) {
	for _, response := range responses {
		if response.IsFormed && isIncluded(response) && !slices.Contains(ids, response.ClusterID) {
			ids = append(ids, response.ClusterID)
		}
	}
	return ids
}
