package member

import (
	"slices"

	"golang.org/x/time/rate"

	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// minUnreadableOpenCount is the number of starts that must fail with a read error before the data is quarantined.
const minUnreadableOpenCount = 10

// isServing returns formation.Identity.IsServing.
func (n *node) isServing(status raft.Status) bool {
	return n.ctx.Err() == nil && status.Leader != 0 && status.IsPromoted && status.DiskStatus == raft.DiskVerified &&
		n.member.CheckDisk() == nil && n.machine.Store().HasCompleteHistory()
}

// canPeersReplaceData implements storage.Config.IsReplaceable. During an outage
// of storage that the members share, too few of them serve, so each keeps its files.
func (m *Member) canPeersReplaceData(encodedIdentity []byte, rejectionLog *rate.Sometimes) bool {
	identity, err := formation.DecodeIdentity(encodedIdentity)
	if encodedIdentity == nil {
		identity, err = m.findIdentityAtPeers(), nil
	}
	if err != nil || !identity.IsFormed {
		return false
	}
	responses, _ := m.querier.queryPeers(m.ctx, slices.Concat(identity.ListPeers(), m.config.listOthers(m.config.InitialCluster)))
	// The responses name the members that were added since.
	if newest := identity.FindNewestResponse(responses); newest != nil {
		responses, _ = m.querier.queryPeers(m.ctx, newest.ListPeers())
	}
	hasQuorum := identity.HasServingQuorum(responses)
	if !hasQuorum {
		rejectionLog.Do(func() {
			m.config.Logger.Warn("keeping the unreadable data, because too few other members serve to replace it")
		})
	}
	return hasQuorum
}

// findIdentityAtPeers stands in for an unreadable identity, with the member that has this one's name and peer URL in
// the cluster of --initial-cluster, which it would join. The result is unformed unless those peers are one cluster that lists it.
func (m *Member) findIdentityAtPeers() formation.Identity {
	responses, _ := m.querier.queryPeers(m.ctx, m.config.listOthers(m.config.InitialCluster))
	responses = slices.DeleteFunc(responses, func(response formation.Identity) bool { return !response.IsFormed })
	if len(responses) == 0 || slices.ContainsFunc(responses, func(other formation.Identity) bool { return other.ClusterID != responses[0].ClusterID }) {
		return formation.Identity{}
	}
	newest := responses[0].FindNewestResponse(responses)
	self := formation.FindByPeerURLs(newest.Position.Configuration, m.config.getOwnURLs())
	if self == nil || self.Name != m.config.Name {
		return formation.Identity{}
	}
	return formation.Identity{Name: self.Name, ID: self.ID, ClusterID: newest.ClusterID, IsFormed: true, Position: newest.Position}
}
