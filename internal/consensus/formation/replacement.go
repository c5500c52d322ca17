package formation

import (
	"cmp"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
)

// A restored cluster replaces an earlier one if its initial members took the peer URL of one of that cluster's members.
//
// Before it forms (CheckPredecessors):
//
//	The earlier cluster                          The restored member
//	serves                                       stops (ServingReports)
//	runs a majority of its voters                waits
//	runs fewer, or is unreachable                forms its cluster
//
// Afterwards (FindReplacement and YieldsTo):
//
//	The earlier cluster        The later one                    Which stops
//	does not serve             answers, or is in a host record  the earlier
//	serves                     does not serve                   neither
//	serves                     serves                           the earlier
//	served since before it     has one member                   the later
//
// A restore cannot find, and so cannot check, a cluster whose common peer URL its backup lacks. isRestoredAtListedURL
// therefore stops only a member that starts while its cluster does not serve, and a cluster that did not serve when the restored one formed.
//
// Invariants:
//
//   - Replaces is antisymmetric, so two clusters never stop each other.
//   - Only a response from a member's own peer URL, at which that member no longer runs, stops the earlier cluster. A dial never does.
//   - A stop changes no data, and lasts until an operator reinstates the member, which reverses the order.

// Replaces reports whether i's cluster took the peer URL of a member of other's, and is the later one.
func (i Identity) Replaces(other Identity) bool {
	isMember := func(replaced ReplacedMember) bool { return other.Position.Configuration.FindMember(replaced.ID) != nil }
	return i.isLaterThan(other) && slices.ContainsFunc(i.Succession.Replaced, isMember)
}

// isLaterThan orders two different, formed clusters. It is false for any other pair.
func (i Identity) isLaterThan(other Identity) bool {
	if !i.IsFormed || !other.IsFormed || i.ClusterID == other.ClusterID {
		return false
	}
	// A generation is random, so a cluster that knows one is later, whatever the clocks were.
	knowsOther := i.knowsGeneration(other)
	if knowsOther != other.knowsGeneration(i) && !i.Succession.IsReinstated && !other.Succession.IsReinstated {
		return knowsOther
	}
	return i.Succession.Epoch > other.Succession.Epoch
}

// isRestoredAtListedURL reports whether i's cluster was restored at a peer URL that other's had listed before, and has not served beside it.
// That covers the members that were added or moved after the backup, whose IDs i lacks.
func (i Identity) isRestoredAtListedURL(other Identity) bool {
	return i.StateDigest != 0 && i.isLaterThan(other) && other.URLListings.listedBefore(i.getInitialMembers(), i.Succession.Epoch)
}

func (i Identity) getInitialMembers() *raft.Configuration {
	return cmp.Or(i.FirstConfiguration, i.Position.Configuration)
}

func (i Identity) knowsGeneration(other Identity) bool {
	return slices.ContainsFunc(other.Position.Configuration.Members, func(member raft.Member) bool {
		return member.Generation != 0 && slices.Contains(i.Succession.Replaced, ReplacedMember{member.ID, member.Generation})
	})
}

// YieldsTo reports whether i is a single member that was restored by mistake while it could not reach earlier's cluster.
func (i Identity) YieldsTo(earlier Identity) bool {
	hasOutlasted := earlier.ServingDuration > i.SuccessionAge || !earlier.StopsIfReplaced
	return i.Replaces(earlier) && len(i.Position.Configuration.Members) == 1 && earlier.IsServing && hasOutlasted
}

// IsUndoneBy reports whether an operator has returned from i's cluster to earlier's, which serves. i may have none of its members
// as a peer, so it asks those of its backup after a dial. No drill can cause that, because production has not replaced it, and so lists none of its generations.
func (i Identity) IsUndoneBy(earlier Identity) bool {
	return earlier.IsServing && earlier.Succession.IsReinstated && earlier.Replaces(i) && i.knowsGeneration(earlier)
}

// getPeerURLs returns those of the member that i describes.
func (i Identity) getPeerURLs() []string {
	if own := i.Position.Configuration.FindMember(i.ID); own != nil {
		return own.PeerURLs
	}
	return nil
}

// Survey is what a member of a formed cluster has found at its peers' URLs.
type Survey struct {
	// Own is the member's description.
	Own       Identity
	Responses []Identity
	// HostRecord describes the member that ran last at Own's peer URLs, unless it is not formed.
	HostRecord Identity
	// ConnectedIDs has the peers with which Own has a session. It is incomplete while IsStarting.
	ConnectedIDs []uint64
	IsStarting   bool
	// Reinstatement has an Epoch if the operator has overridden a stop. That holds unless the other cluster serves.
	Reinstatement Succession
}

// listMembers returns Own and the responses from its cluster.
func (s Survey) listMembers() []Identity {
	members := []Identity{s.Own}
	for _, response := range s.Responses {
		if response.IsFormed && response.ClusterID == s.Own.ClusterID {
			members = append(members, response)
		}
	}
	return members
}

// hasServedAtFormation reports whether a member is known to have served when restored's cluster formed, which is then a drill.
func (s Survey) hasServedAtFormation(restored Identity) bool {
	formedAt := restored.getAdoptionTime()
	if restored.HasLocalSuccessionAge {
		// Only the epoch is the same for a member of release 0.5.0 that joined late.
		if epochTime := restored.Succession.getEpochTime(); epochTime.Before(formedAt) {
			formedAt = epochTime
		}
	}
	return slices.ContainsFunc(s.listMembers(), func(member Identity) bool {
		offset := formedAt.Sub(member.DescribedAt)
		isInCurrentPeriod := member.ServingDuration > 0 && -member.ServingDuration <= offset
		return isInCurrentPeriod || member.EarlierServingPeriods.containsTime(offset)
	})
}

// FindReplacement returns the description for which Own must stop, or nil.
func (s Survey) FindReplacement() *Identity {
	members := s.listMembers()
	// A member that was down can lack a removal or a reinstatement.
	cluster := *s.Own.FindNewestResponse(members)
	cluster.Succession = s.Own.MergeSuccessions(members)
	for _, member := range members {
		cluster.URLListings = cluster.URLListings.Merge(member.URLListings)
	}
	isServing := slices.ContainsFunc(members, func(member Identity) bool { return member.IsServing })
	isReinstating := s.Reinstatement.Epoch != 0
	// An equal ID is too little here, because a developer runs unrelated clusters at one URL in turn.
	if !isServing && !isReinstating && s.HostRecord.Replaces(cluster) && s.HostRecord.knowsGeneration(cluster) {
		return &s.HostRecord
	}
	for _, other := range s.Responses {
		displaced := FindByPeerURLs(cluster.Position.Configuration, other.getPeerURLs())
		mayStopByListing := s.IsStarting && !isServing || s.Own.IsServing && !s.hasServedAtFormation(other)
		isReplacement := other.Replaces(cluster) || mayStopByListing && other.isRestoredAtListedURL(cluster)
		if !isReplacement || displaced == nil || displaced.ID == s.Own.ID || slices.Contains(s.ConnectedIDs, displaced.ID) {
			continue
		}
		switch {
		case (isServing || isReinstating) && !other.IsServing:
		case isServing && (s.IsStarting || slices.ContainsFunc(members, other.YieldsTo)):
		default:
			return &other
		}
	}
	return nil
}

// RenewListings returns listings, which are Own's, after it has served through the restores of the clusters of Responses. None of those then stops it by a listing.
func (s Survey) RenewListings(listings URLListings) URLListings {
	for _, other := range s.Responses {
		if s.Own.IsServing && s.hasServedAtFormation(other) && other.isRestoredAtListedURL(s.Own) {
			listings = listings.renew(other)
		}
	}
	return listings
}

// PlanReinstatement returns the succession with which i's cluster would replace other's.
func (i Identity) PlanReinstatement(other Identity) Succession {
	planned := i.Succession.Succeed(i.Position.Configuration, other)
	planned.IsReinstated = true
	return planned
}

// ProposeSuccession returns the succession of the unformed member own, which follows the clusters of earlier.
func ProposeSuccession(own Identity, earlier []Identity, now time.Time) Succession {
	succession, initialMembers := NewSuccession(now), own.Position.Configuration
	if own.StateDigest == 0 {
		for _, cluster := range earlier {
			succession.Epoch = succession.Succeed(initialMembers, cluster).Epoch
		}
		return succession
	}
	// An initial member with the same token and peer URLs had the same ID, also in a cluster of which nothing is known.
	for _, initialMember := range initialMembers.Members {
		succession.Replaced = append(succession.Replaced, ReplacedMember{ID: initialMember.ID})
	}
	for _, cluster := range earlier {
		succession = succession.Succeed(initialMembers, cluster)
	}
	return succession
}

// ListPredecessorPeers returns the peers that may run a cluster that own's would replace: the members of those of earlier
// that had a peer URL of own's initial members, and listed. It leaves out the initial members.
func ListPredecessorPeers(own Identity, earlier []Identity, listed []Peer) (peers []Peer) {
	initialMembers, candidates := own.Position.Configuration, slices.Clone(listed)
	for _, cluster := range earlier {
		if len(listSharedMembers(cluster.Position.Configuration, initialMembers)) > 0 {
			candidates = append(candidates, cluster.ListPeers()...)
		}
	}
	for _, peer := range candidates {
		if len(peer.PeerURLs) > 0 && FindByPeerURLs(initialMembers, peer.PeerURLs) == nil && !hasPeerAt(peers, peer.PeerURLs) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// ListPeers returns every member of i's configuration, including its own.
func (i Identity) ListPeers() (peers []Peer) {
	for _, member := range i.Position.Configuration.Members {
		peers = append(peers, Peer{Name: member.Name, PeerURLs: member.PeerURLs})
	}
	return peers
}

func hasPeerAt(peers []Peer, peerURLs []string) bool {
	return slices.ContainsFunc(peers, func(peer Peer) bool { return haveCommonURL(peer.PeerURLs, peerURLs) })
}

// Predecessors is what the unformed, restored member Own has found of earlier clusters.
type Predecessors struct {
	Own Identity
	// Recorded has the clusters of the backup and of the host record.
	Recorded []Identity
	// Running has the current responses and dials.
	Running []Identity
	// Loading has the peers that run, but have not opened their data directories.
	Loading []Peer
}

// CheckPredecessors returns the members that report that they serve, or else the majority for which Own must wait.
func CheckPredecessors(found Predecessors) (serving []Identity, majority []Peer) {
	initialMembers, running := found.Own.Position.Configuration, slices.Clone(found.Loading)
	for _, response := range found.Running {
		// Every initial member has answered since any dial from its peer URL.
		if !response.IsFormed || FindByPeerURLs(initialMembers, response.getPeerURLs()) != nil || len(listSharedMembers(response.Position.Configuration, initialMembers)) == 0 {
			continue
		}
		if response.IsServing {
			serving = append(serving, response)
		}
		running = append(running, Peer{PeerURLs: response.getPeerURLs()})
	}
	if serving != nil {
		return serving, nil
	}
	for _, cluster := range slices.Concat(found.Running, found.Recorded) {
		configuration := cluster.Position.Configuration
		voters := slices.DeleteFunc(ListPredecessorPeers(found.Own, []Identity{cluster}, nil), func(peer Peer) bool {
			return !hasPeerAt(running, peer.PeerURLs) || FindByPeerURLs(configuration, peer.PeerURLs).IsLearner
		})
		if len(voters) > 0 && len(voters) > configuration.CountVoters()/2 {
			return nil, voters
		}
	}
	return nil, nil
}
