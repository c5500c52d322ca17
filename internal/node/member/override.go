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

// overrideGuard collects the inputs of formation.Identity.IsOverriddenBy, YieldsTo and YieldsToRival, and stops a restored cluster on their result.
type overrideGuard struct{ node *node }

// listSourcePeers returns the voters in this directory's backup, except those at a peer URL of its cluster.
func (g overrideGuard) listSourcePeers() []formation.Peer {
	_, peers := g.node.lineage.current.Load().ListSourceVoters()
	configuration := g.node.replica.GetRaftStatus().Configuration
	return slices.DeleteFunc(peers, func(peer formation.Peer) bool { return formation.FindByPeerURLs(configuration, peer.PeerURLs) != nil })
}

// detectOverride queries the source peers while an initial member is unconnected. A connected one would get their dials. A rival sends none.
func (g overrideGuard) detectOverride(ctx context.Context) error {
	if g.node.lineage.current.Load().Source == nil {
		return nil
	}
	isUnconnected := func(member raft.Member) bool {
		return member.ID != g.node.identity.ID && g.node.transport.GetLinkStats(member.ID).Mode == transport.ModeDown
	}
	for wait.Sleep(ctx, directoryCheckInterval) == nil {
		if own := g.node.member.describeSelf(); !own.MayHaveRival() && !slices.ContainsFunc(own.ListInitialMembers(), isUnconnected) {
			continue
		}
		responses, _ := g.node.querier.queryPeers(ctx, g.listSourcePeers())
		if err := g.checkOverride(responses); err != nil {
			return err
		}
	}
	return nil
}

// checkRestoreMistake stops this member if it yields to the cluster of other, which has answered or dialed.
func (g overrideGuard) checkRestoreMistake(other formation.Identity) error {
	own := *g.node.member.describeSelf()
	if !own.YieldsTo(other) {
		return nil
	}
	return g.stopAsYielded(own, other)
}

func (g overrideGuard) stopAsYielded(own, other formation.Identity) error {
	g.node.guard.hasYielded.Store(true)
	return g.node.member.recordConflict(g.node.storage, describeServingPredecessor(formation.ServingPredecessor{ClusterID: other.ClusterID, MemberName: other.Name}), own.PlanReinstatement(other))
}

// checkDialOfPredecessor is checkRestoreMistake and checkOverride for a dialer. A dial never stops the earlier cluster, so a dialer that
// may be the later one must also respond: at its own peer URL, or, for a reinstatement, at one in the backup.
func (g overrideGuard) checkDialOfPredecessor(dialer formation.Identity) error {
	own := *g.node.member.describeSelf()
	if !own.IsOverriddenBy(dialer) {
		return g.checkRestoreMistake(dialer)
	}
	if own.IsRestoredAtListedURL(dialer) {
		return g.checkOverride([]formation.Identity{dialer})
	}
	peers := g.listSourcePeers()
	if !own.IsUndoneBy(dialer) {
		peers = append(peers, formation.Peer{Name: dialer.Name, PeerURLs: dialer.Position.Configuration.FindMember(dialer.ID).PeerURLs})
	}
	responses, _ := splitResults(g.node.querier.queryEach(g.node.ctx, peers, own.IsOverriddenBy))
	return g.checkOverride(responses)
}

// checkOverride stops this member, and then its peers, if the cluster of one of descriptions overrides its own.
func (g overrideGuard) checkOverride(descriptions []formation.Identity) error {
	own := *g.node.member.describeSelf()
	// A member that was down can lack a reinstatement.
	own.Succession = own.MergeSuccessions(descriptions)
	if index := slices.IndexFunc(descriptions, own.YieldsToRival); index >= 0 {
		rival := descriptions[index]
		reason := fmt.Sprintf("member %q was forced or restored from the same cluster, and runs cluster %x; each may have writes that the other lacks", rival.Name, rival.ClusterID)
		return g.node.member.recordConflict(g.node.storage, reason, own.PlanReinstatement(rival))
	}
	index := slices.IndexFunc(descriptions, own.IsOverriddenBy)
	if index < 0 {
		return nil
	}
	other := descriptions[index]
	defer g.reportOverride(own, other)
	if other.Replaces(own) {
		return g.node.stopAsReplaced(own, other)
	}
	return g.stopAsYielded(own, other)
}

// reportOverride sends each voter a dial of other, because other's cluster dials only the peer URLs that it lists.
func (g overrideGuard) reportOverride(own, other formation.Identity) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(g.node.ctx), discoveryTimeout)
	defer cancel()
	dial := transport.MismatchedDial{ClusterID: other.ClusterID, DialerID: other.ID, Description: formation.AppendDescription(nil, other)}
	var dials sync.WaitGroup
	for _, member := range own.Position.Configuration.Members {
		if member.IsLearner || member.ID == own.ID {
			continue
		}
		for _, url := range member.PeerURLs {
			// A voter that misses it queries the source peers, now that this member is unconnected.
			dials.Go(func() { _ = g.node.transport.RepeatDial(ctx, url, dial) })
		}
	}
	dials.Wait()
}
