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

// maxUnnoticedQueries exceeds the queries during which an earlier cluster that can reach this one dials it, surveys it and stops.
const maxUnnoticedQueries = 15

// overrideGuard collects the inputs of formation.Identity.IsOverriddenBy, YieldsTo and YieldsToRival, and stops a restored cluster on their result.
type overrideGuard struct{ node *node }

// listSourcePeers returns the voters in this directory's backup, except those at a peer URL of its cluster.
func (g overrideGuard) listSourcePeers() []formation.Peer {
	_, peers := g.node.lineage.current.Load().ListSourceVoters()
	configuration := g.node.replica.GetRaftStatus().Configuration
	return slices.DeleteFunc(peers, func(peer formation.Peer) bool { return formation.FindByPeerURLs(configuration, peer.PeerURLs) != nil })
}

// detectOverride queries the source peers. A cluster there sends no dials if it is a rival, or cannot reach this one.
func (g overrideGuard) detectOverride(ctx context.Context) error {
	for unnoticedCount := 0; g.node.lineage.current.Load().Source != nil && wait.Sleep(ctx, directoryCheckInterval) == nil; {
		peers := g.listSourcePeers()
		if len(peers) == 0 {
			continue
		}
		// A peer that runs can lack a session, as after a pause.
		unconnected, _ := g.node.listUnconnectedPeers()
		responses, _ := g.node.querier.queryPeers(ctx, append(peers, unconnected...))
		replaced, _ := g.node.querier.queryPeers(ctx, g.node.member.describeSelf().ListReplacedPeers(responses))
		responses = append(responses, replaced...)
		if err := g.checkOverride(responses); err != nil {
			return err
		}
		own := *g.node.member.describeSelf()
		isUnnoticed := func(other formation.Identity) bool { return own.IsUnnoticedBy(other) || own.IsUnnoticedByRival(other) }
		if index := slices.IndexFunc(responses, isUnnoticed); index < 0 {
			unnoticedCount = 0
		} else if unnoticedCount++; unnoticedCount > maxUnnoticedQueries {
			if own.IsUnnoticedByRival(responses[index]) {
				return g.stopForRival(own, responses[index])
			}
			return g.stopAsYielded(own, responses[index])
		}
		// The rival may be unable to find this cluster.
		if index := slices.IndexFunc(responses, func(other formation.Identity) bool { return other.YieldsToRival(own) }); index >= 0 {
			g.dialVoters(ctx, responses[index].Position.Configuration, own)
		}
	}
	return nil
}

// checkRivals stops this member if its cluster yields to that of one of descriptions.
func (g overrideGuard) checkRivals(descriptions []formation.Identity) error {
	own := g.node.member.describeSelf().MergePeerResponses(descriptions)
	if !slices.ContainsFunc(descriptions, own.YieldsToRival) {
		return nil
	}
	// The cluster can be established without this member.
	responses, _ := g.node.querier.queryPeers(g.node.ctx, g.node.config.listOthers(own.ListPeers()))
	own = own.MergePeerResponses(responses)
	index := slices.IndexFunc(descriptions, own.YieldsToRival)
	if index < 0 || g.node.ctx.Err() != nil {
		return nil
	}
	return g.stopForRival(own, descriptions[index])
}

func (g overrideGuard) stopForRival(own, rival formation.Identity) error {
	origin := "restored"
	if rival.IsForced {
		origin = "forced"
	}
	reason := fmt.Sprintf("member %q was %s from the same cluster, and runs cluster %x; each may have writes that the other lacks; "+
		"if one is a drill, give it peer URLs that the backup does not list", rival.Name, origin, rival.ClusterID)
	return g.node.member.recordConflict(g.node.storage, reason, own.PlanReinstatement(rival))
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
	if own.YieldsToRival(dialer) {
		rivals := []formation.Identity{dialer}
		if dialer.IsLaterRivalOf(own) {
			rivals, _ = g.node.querier.queryPeers(g.node.ctx, dialer.ListPeers())
		}
		return g.checkRivals(rivals)
	}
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
	if err := g.checkRivals(descriptions); err != nil {
		return err
	}
	// A member that was down can lack a reinstatement and sessions.
	own := g.node.member.addConnectedPeers(*g.node.member.describeSelf()).MergePeerResponses(descriptions)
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
	g.dialVoters(context.WithoutCancel(g.node.ctx), own.Position.Configuration, other)
}

// dialVoters sends a dial of other to the voters of configuration, except this member.
func (g overrideGuard) dialVoters(ctx context.Context, configuration *raft.Configuration, other formation.Identity) {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	dial := transport.MismatchedDial{ClusterID: other.ClusterID, DialerID: other.ID, Description: formation.AppendDescription(nil, other)}
	var dials sync.WaitGroup
	for _, member := range configuration.Members {
		if member.IsLearner || member.ID == g.node.identity.ID {
			continue
		}
		for _, url := range member.PeerURLs {
			// A voter that misses it queries the source peers.
			dials.Go(func() { _ = g.node.transport.RepeatDial(ctx, url, dial) })
		}
	}
	dials.Wait()
}
