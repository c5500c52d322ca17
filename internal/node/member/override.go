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

// detectOverride queries the source peers while an initial member is unconnected, moved or removed. A connected one would get their dials. A rival sends none.
func (g overrideGuard) detectOverride(ctx context.Context) error {
	isUnconnected := func(member raft.Member) bool {
		return member.ID != g.node.identity.ID && g.node.transport.GetLinkStats(member.ID).Mode == transport.ModeDown
	}
	for g.node.lineage.current.Load().Source != nil && wait.Sleep(ctx, directoryCheckInterval) == nil {
		own, peers := g.node.member.describeSelf(), g.listSourcePeers()
		initialMembers := own.ListInitialMembers()
		hasLeftInitialURL := own.FirstConfiguration != nil && len(initialMembers) < len(own.FirstConfiguration.Members)
		if len(peers) == 0 || !own.MayHaveRival() && !hasLeftInitialURL && !slices.ContainsFunc(initialMembers, isUnconnected) {
			continue
		}
		// A peer that runs can lack a session, as after a pause.
		unconnected, _ := g.node.listUnconnectedPeers()
		responses, _ := g.node.querier.queryPeers(ctx, append(peers, unconnected...))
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
	defer g.reportOverride(own, other)
	return g.stopAsYielded(own, other)
}

// updateLineage only logs a failure, because the change holds in memory.
func (g overrideGuard) updateLineage(update func(*formation.Lineage)) {
	if err := g.node.lineage.updateLineage(g.node.storage, update); err != nil {
		g.node.logger.Warn("cannot record how this cluster relates to the source of its backup", "error", err)
	}
}

func (g overrideGuard) stopAsYielded(own, other formation.Identity) error {
	g.node.guard.hasYielded.Store(true)
	return g.node.member.recordConflict(g.node.storage, describeServingPredecessor(formation.ServingPredecessor{ClusterID: other.ClusterID, MemberName: other.Name}), own.PlanReinstatement(other))
}

// checkDialOfPredecessor is checkRestoreMistake and checkOverride for a dialer. A dial never stops the earlier cluster, so a dialer that
// may be the later one must also respond: at its own peer URL, or, for a reinstatement, at one in the backup.
func (g overrideGuard) checkDialOfPredecessor(dialer formation.Identity) error {
	own := g.node.member.addConnectedPeers(*g.node.member.describeSelf())
	if own.MustReplaceByID(dialer) {
		// AdoptedAt stays, or a single member would yield to the dialer's short period.
		g.updateLineage(func(lineage *formation.Lineage) {
			lineage.Succession = lineage.Succession.Succeed(own.Position.Configuration, dialer)
		})
		return nil
	}
	if own.YieldsTo(dialer) || !own.IsOverriddenBy(dialer) {
		return g.checkRestoreMistake(dialer)
	}
	if own.IsRestoredAtListedURL(dialer) {
		return g.checkOverride([]formation.Identity{dialer})
	}
	peers := g.listSourcePeers()
	if !own.IsUndoneBy(dialer) {
		peers = append(peers, formation.Peer{Name: dialer.Name, PeerURLs: dialer.Position.Configuration.FindMember(dialer.ID).PeerURLs})
	}
	isDecisive := own.IsOverriddenBy
	if own.Replaces(dialer) {
		// The result depends on which peers run.
		unconnected, _ := g.node.listUnconnectedPeers()
		peers, isDecisive = append(peers, unconnected...), nil
	}
	responses, _ := splitResults(g.node.querier.queryEach(g.node.ctx, peers, isDecisive))
	return g.checkOverride(responses)
}

// checkOverride stops this member, and then its peers, if the cluster of one of descriptions overrides its own.
func (g overrideGuard) checkOverride(descriptions []formation.Identity) error {
	// A member that was down can lack a reinstatement and sessions.
	own := g.node.member.addConnectedPeers(*g.node.member.describeSelf()).MergePeerResponses(descriptions)
	if index := slices.IndexFunc(descriptions, own.YieldsToRival); index >= 0 {
		rival := descriptions[index]
		reason := fmt.Sprintf("member %q was forced from the same cluster, and runs cluster %x; each may have writes that the other lacks", rival.Name, rival.ClusterID)
		return g.node.member.recordConflict(g.node.storage, reason, own.PlanReinstatement(rival))
	}
	index := slices.IndexFunc(descriptions, own.IsOverriddenBy)
	if index < 0 {
		if own.IsCloneOf(descriptions) {
			g.updateLineage(func(lineage *formation.Lineage) { lineage.Source = nil })
		}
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
