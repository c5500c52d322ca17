package formation

import (
	"fmt"
	"slices"
)

// The predecessor of an unformed member is the last one that ran at its peer URLs. It is not formed if none is known.

// DropReplacedClusters removes the responses of machines that a restore may have replaced, and describes them in the error.
// If predecessor was in a restored cluster, own joins another only if that serves, has added own, or has it as an initial member.
func DropReplacedClusters(own, predecessor Identity, responses []Identity) (kept []Identity, err error) {
	peerURLs := own.Position.Configuration.FindMember(own.ID).PeerURLs
	for _, response := range responses {
		isIdle := response.IsFormed && !response.IsServing && !slices.Contains(response.InitialMemberNonces, own.Nonce)
		member := FindByPeerURLs(response.Position.Configuration, peerURLs)
		if predecessor.StateDigest != 0 && response.ClusterID != predecessor.ClusterID && isIdle && member != nil && member.Name != "" {
			err = fmt.Errorf("member %q runs cluster %x, which does not serve, but this peer URL was last in the restored cluster %x; "+
				"list and start that cluster's members, or join the other with --initial-cluster-state=existing", response.Name, response.ClusterID, predecessor.ClusterID)
		} else {
			kept = append(kept, response)
		}
	}
	return kept, err
}

// MayHaveFormed reports whether predecessor's cluster began with the restored state of the unformed member i, and has a
// member that is not among answers. That member may have its writes, and i may be a directory from before it formed.
func (i Identity) MayHaveFormed(predecessor Identity, responses []Identity) bool {
	running := []Peer{{PeerURLs: i.getPeerURLs()}}
	for _, response := range responses {
		running = append(running, Peer{PeerURLs: response.getPeerURLs()})
	}
	return predecessor.StateDigest == i.StateDigest && slices.ContainsFunc(predecessor.ListPeers(), func(peer Peer) bool { return !hasPeerAt(running, peer.PeerURLs) })
}
