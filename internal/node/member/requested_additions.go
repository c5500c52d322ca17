package member

import (
	"slices"

	"steadykv.example/steadykv/internal/consensus/formation"
)

// NoteAddition takes the peer URLs of a MemberAdd that waits for this member's start. See formation.Directory.HasMajorityOfNewPeers.
func (m *Member) NoteAddition(peerURLs []string) {
	if m.node.Load() != nil {
		return
	}
	for _, peer := range m.config.InitialCluster {
		if slices.ContainsFunc(peerURLs, func(url string) bool { return slices.Contains(peer.PeerURLs, url) }) {
			m.guard.requestedAdditions.Store(peer.PeerURLs[0], true)
		}
	}
}

// isAdditionRequested is false with auth, because the credentials of a waiting call cannot be checked.
func (n *node) isAdditionRequested(peer formation.Peer) bool {
	_, isRequested := n.guard.requestedAdditions.Load(peer.PeerURLs[0])
	return isRequested && !n.replica.GetLoggedAuth().IsEnabled()
}
