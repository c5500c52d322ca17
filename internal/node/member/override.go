package member

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/peer/transport"
)

// This file collects the inputs of formation.Identity.IsOverriddenBy, and stops a restored cluster on its result.

// listSourcePeers returns the voters in this directory's backup, except those at a peer URL of its cluster.
func (n *node) listSourcePeers() []formation.Peer {
	_, peers := n.lineage.current.Load().ListSourceVoters()
	configuration := n.replica.GetRaftStatus().Configuration
	return slices.DeleteFunc(peers, func(peer formation.Peer) bool { return formation.FindByPeerURLs(configuration, peer.PeerURLs) != nil })
}

// detectOverride queries the source peers while an initial member is unconnected. A connected one would get their dials. A rival sends none.
func (n *node) detectOverride(ctx context.Context) error {
	if n.lineage.current.Load().Source == nil {
		return nil
	}
	isUnconnected := func(member raft.Member) bool {
		return member.ID != n.identity.ID && n.transport.GetLinkStats(member.ID).Mode == transport.ModeDown
	}
	for wait.Sleep(ctx, directoryCheckInterval) == nil {
		if own := n.member.describeSelf(); !own.MayHaveRival() && !slices.ContainsFunc(own.ListInitialMembers(), isUnconnected) {
			continue
		}
		responses, _ := n.querier.queryPeers(ctx, n.listSourcePeers())
		if err := n.checkOverride(responses); err != nil {
			return err
		}
	}
	return nil
}

// checkDialOfPredecessor is checkRestoreMistake and checkOverride for a dialer. A dial never stops the earlier cluster, so a dialer that
// may be the later one must also respond: at its own peer URL, or, for a reinstatement, at one in the backup.
func (n *node) checkDialOfPredecessor(dialer formation.Identity) error {
	own := *n.member.describeSelf()
	if !own.IsOverriddenBy(dialer) {
		return n.checkRestoreMistake(dialer)
	}
	if own.IsRestoredAtListedURL(dialer) {
		return n.checkOverride([]formation.Identity{dialer})
	}
	peers := n.listSourcePeers()
	if !own.IsUndoneBy(dialer) {
		peers = append(peers, formation.Peer{Name: dialer.Name, PeerURLs: dialer.Position.Configuration.FindMember(dialer.ID).PeerURLs})
	}
	responses, _ := splitResults(n.querier.queryEach(n.ctx, peers, own.IsOverriddenBy))
	return n.checkOverride(responses)
}

// checkOverride stops this member, and then its peers, if the cluster of one of descriptions overrides its own.
func (n *node) checkOverride(descriptions []formation.Identity) error {
	own := *n.member.describeSelf()
	// A member that was down can lack a reinstatement.
	own.Succession = own.MergeSuccessions(descriptions)
	if index := slices.IndexFunc(descriptions, own.YieldsToRival); index >= 0 {
		rival := descriptions[index]
		reason := fmt.Sprintf("member %q was forced or restored from the same cluster, and runs cluster %x; each may have writes that the other lacks", rival.Name, rival.ClusterID)
		return n.member.recordConflict(n.storage, reason, own.PlanReinstatement(rival))
	}
	index := slices.IndexFunc(descriptions, own.IsOverriddenBy)
	if index < 0 {
		return nil
	}
	other := descriptions[index]
	defer n.reportOverride(own, other)
	if other.Replaces(own) {
		return n.stopAsReplaced(own, other)
	}
	return n.stopAsYielded(own, other)
}

// reportOverride sends each voter a dial of other, because other's cluster dials only the peer URLs that it lists.
func (n *node) reportOverride(own, other formation.Identity) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(n.ctx), discoveryTimeout)
	defer cancel()
	dial := transport.MismatchedDial{ClusterID: other.ClusterID, DialerID: other.ID, Description: formation.AppendDescription(nil, other)}
	var dials sync.WaitGroup
	for _, member := range own.Position.Configuration.Members {
		if member.IsLearner || member.ID == own.ID {
			continue
		}
		for _, url := range member.PeerURLs {
			// A voter that misses it queries the source peers, now that this member is unconnected.
			dials.Go(func() { _ = n.transport.RepeatDial(ctx, url, dial) })
		}
	}
	dials.Wait()
}
