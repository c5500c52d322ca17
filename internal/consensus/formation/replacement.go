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
//	served since before it     has one member, or is confirmed  the later
//	is established             runs at none of its peer URLs    the later (IsOverriddenBy)
//	stays established          finds it, but is not found       the later (IsUnnoticedBy)
//
// A restore cannot check a cluster whose common peer URL its backup lacks, so it does not replace that one, and may be a drill
// (IsRestoredAtListedURL). When the two meet, no time before the meeting counts:
//
//	The earlier cluster                Which stops
//	starts, or resumes after a pause   the earlier (FindReplacement)
//	is established                     the restored one (IsOverriddenBy)
//
// Release 0.5.0 lacks the first row, so the restored member applies it (MustReplaceByID).
// A restored cluster that has found its source serving without a common peer URL is a clone, and forgets the source (IsCloneOf).
//
// Invariants:
//
//   - Replaces is antisymmetric.
//   - Only a response from a member's own peer URL, at which that member no longer runs, stops the earlier cluster. A dial never does.
//   - A cluster that stays up becomes established, so of two that reach each other at most one keeps serving.
//   - A stop changes no data, and lasts until an operator reinstates the member, which reverses the order.

// legacyReturnDuration is the serving period after which a member with LacksReturnSurvey is established.
// Until then, a restored member at one of its peer URLs gets several dials, and answers the next survey.
const legacyReturnDuration = 4 * time.Second

// Replaces reports whether i's cluster took the peer URL of a member of other's, and is the later one.
func (i Identity) Replaces(other Identity) bool {
	return i.isLaterThan(other) && i.listsMemberOf(other)
}

func (i Identity) listsMemberOf(other Identity) bool {
	return slices.ContainsFunc(i.Succession.Replaced, func(replaced ReplacedMember) bool { return other.Position.Configuration.FindMember(replaced.ID) != nil })
}

// isLaterThan orders two different, formed clusters. It is false for any other pair.
func (i Identity) isLaterThan(other Identity) bool {
	if !i.isOtherCluster(other) {
		return false
	}
	// A generation is random, so a cluster that knows one is later, whatever the clocks were.
	knowsOther := i.knowsGeneration(other)
	if knowsOther != other.knowsGeneration(i) && !i.Succession.IsReinstated && !other.Succession.IsReinstated {
		return knowsOther
	}
	return i.Succession.Epoch > other.Succession.Epoch
}

func (i Identity) isOtherCluster(other Identity) bool {
	return i.IsFormed && other.IsFormed && i.ClusterID != other.ClusterID
}

// IsRestoredAtListedURL reports whether i's cluster was restored at a peer URL of an earlier cluster, other's, of which it knows no member ID.
// That member was added or moved after the backup, or the backup has no membership.
func (i Identity) IsRestoredAtListedURL(other Identity) bool {
	if i.StateDigest == 0 || !i.isOtherCluster(other) || i.listsMemberOf(other) || other.Replaces(i) {
		return false
	}
	shared := other.listMembersAtInitialURLs(i)
	if i.hasGenerationOfSource(other) {
		// Any other cluster may use a peer URL that i's has left.
		return i.hasTakenURLOf(other)
	}
	if isSource := i.isRestoredFrom(other); isSource != other.isRestoredFrom(i) {
		// A later cluster with the token of the source has its member IDs too.
		return isSource && len(shared) > 0 && i.isLaterThan(other)
	}
	// The clusters may be unrelated. A mistyped `member add` in one must not stop the other, and neither must the reuse of a dead member's machine.
	return i.isLaterThan(other) && slices.ContainsFunc(shared, hasStarted) && !i.listsPeerURLOf(other)
}

// listsPeerURLOf reports whether the member that other describes is at a peer URL of i's cluster.
func (i Identity) listsPeerURLOf(other Identity) bool {
	return FindByPeerURLs(i.Position.Configuration, other.getPeerURLs()) != nil
}

// IsCloneOf reports whether responses show that the source of i's backup serves, and that i's cluster took none of its peer URLs.
// A URL that the source lists later is therefore no sign of a restore.
func (i Identity) IsCloneOf(responses []Identity) bool {
	sources := slices.DeleteFunc(slices.Clone(responses), func(other Identity) bool { return !i.isOtherCluster(other) || !i.isRestoredFrom(other) })
	// A rival can have the member IDs of the source.
	isServingSource := func(source Identity) bool {
		return source.isEstablished() && (!i.HasTakenSourceURL || i.hasGenerationOfSource(source))
	}
	return slices.ContainsFunc(sources, isServingSource) && !slices.ContainsFunc(sources, i.hasTakenURLOf)
}

// MustReplaceByID reports whether dialer, of release 0.5.0, has just returned and found i serving at a peer URL that i's backup lacks.
// That release stops only if i's Succession lists the member of that URL.
func (i Identity) MustReplaceByID(dialer Identity) bool {
	hasReturned := dialer.LacksReturnSurvey && dialer.isServingVoter() && !dialer.isEstablished() && dialer.ServingDuration < i.ServingDuration
	return hasReturned && dialer.listsPeerURLOf(i) && i.IsRestoredAtListedURL(dialer)
}

// isRestoredFrom reports whether other's cluster has, or has removed, a voter of i's backup.
func (i Identity) isRestoredFrom(other Identity) bool {
	return slices.ContainsFunc(i.SourceVoters, func(voter ReplacedMember) bool {
		return other.Position.Configuration.FindMember(voter.ID) != nil || other.Position.Configuration.IsRemoved(voter.ID)
	})
}

// ListInitialMembers returns the members at the peer URLs with which i's cluster was formed.
func (i Identity) ListInitialMembers() []raft.Member {
	return listSharedMembers(i.Position.Configuration, cmp.Or(i.FirstConfiguration, i.Position.Configuration))
}

func (i Identity) listMembersAtInitialURLs(other Identity) []raft.Member {
	return listSharedMembers(i.Position.Configuration, &raft.Configuration{Members: other.ListInitialMembers()})
}

// isEstablished reports whether i serves, and the survey before its serving period has not stopped it. Release 0.4.0 has neither.
func (i Identity) isEstablished() bool {
	return i.isServingVoter() && (!i.LacksReturnSurvey || i.ServingDuration > legacyReturnDuration)
}

// isServingVoter excludes a learner, which reports that it serves for a while after its voters are lost.
func (i Identity) isServingVoter() bool {
	return i.IsServing && (i.ServingDuration > 0 || !i.StopsIfReplaced) && i.Position.Configuration.IsVoter(i.ID)
}

func (i Identity) knowsGeneration(other Identity) bool {
	return slices.ContainsFunc(other.Position.Configuration.Members, func(member raft.Member) bool {
		return member.Generation != 0 && slices.Contains(i.Succession.Replaced, ReplacedMember{member.ID, member.Generation})
	})
}

// YieldsTo reports whether i could not reach earlier's serving cluster, and was meanwhile restored as a single member, or confirmed by the deletion of its conflict file.
func (i Identity) YieldsTo(earlier Identity) bool {
	hasOutlasted := earlier.ServingDuration > i.SuccessionAge || !earlier.StopsIfReplaced
	// If earlier descends from i, the deletion was a return, and IsUndoneBy stops earlier.
	isConfirmed := i.Succession.IsReinstated && i.StateDigest != 0 && !earlier.descendsFrom(i)
	// The Succession of a host record can name a cluster that has removed the member at i's peer URL.
	replacesListedMember := i.Replaces(earlier) && len(listSharedMembers(i.Position.Configuration, earlier.Position.Configuration)) > 0
	return replacesListedMember && (len(i.Position.Configuration.Members) == 1 || isConfirmed) && earlier.IsServing && hasOutlasted
}

func (i Identity) descendsFrom(other Identity) bool {
	return i.knowsGeneration(other) || i.isRestoredFrom(other)
}

// IsUndoneBy reports whether an operator has returned from i's cluster to earlier's, which serves. i may have none of its members
// as a peer, so it asks those of its backup. No drill can cause that, because production was not restored from it.
func (i Identity) IsUndoneBy(earlier Identity) bool {
	return earlier.IsServing && earlier.Succession.IsReinstated && earlier.Replaces(i) && i.descendsFrom(earlier)
}

// IsOverriddenBy reports whether i's restored cluster must stop for other's, which serves and will not stop for it.
func (i Identity) IsOverriddenBy(other Identity) bool {
	if i.IsUndoneBy(other) {
		return true
	}
	return other.isEstablished() && (i.IsRestoredAtListedURL(other) || i.mayHaveLateEpoch(other) || i.isHiddenFrom(other))
}

// isHiddenFrom reports whether i's cluster took a peer URL of other's, which cannot find it: neither i nor one of its ConnectedPeers is at a peer URL that other lists.
// It ignores a member at a peer URL of i, which may be one machine that has returned to an image, or the production behind a drill's host name.
func (i Identity) isHiddenFrom(other Identity) bool {
	isRunning := func(member raft.Member) bool {
		return member.ID == i.ID || slices.ContainsFunc(i.ConnectedPeers, func(peer ReplacedMember) bool { return peer.ID == member.ID })
	}
	return i.MustBeFoundBy(other) && !slices.ContainsFunc(listSharedMembers(i.Position.Configuration, other.Position.Configuration), isRunning)
}

// MustBeFoundBy reports whether other's cluster stops once it reaches the member of i's at one of its peer URLs.
func (i Identity) MustBeFoundBy(other Identity) bool {
	return i.Replaces(other) && (i.descendsFrom(other) || i.continuesSourceOf(other)) && i.hasTakenURLOf(other) && !i.listsPeerURLOf(other) && !i.isRivalOf(other)
}

// ListReplacedPeers returns the other members of the established clusters that i's replaces, and that have responded at a peer URL of i's.
func (i Identity) ListReplacedPeers(responses []Identity) (peers []Peer) {
	for _, other := range responses {
		if other.isEstablished() && i.Replaces(other) && i.listsPeerURLOf(other) {
			peers = append(peers, slices.DeleteFunc(other.ListPeers(), func(peer Peer) bool { return FindByPeerURLs(i.Position.Configuration, peer.PeerURLs) != nil })...)
		}
	}
	return peers
}

// IsUnnoticedBy reports whether both clusters are established although other's must stop. If that lasts, it cannot reach i's, which must stop instead.
func (i Identity) IsUnnoticedBy(other Identity) bool {
	return i.isEstablished() && other.isEstablished() && other.StopsIfReplaced && i.MustBeFoundBy(other)
}

// hasTakenURLOf reports whether other's cluster lists a peer URL with which i's was formed, even if that has left it.
func (i Identity) hasTakenURLOf(other Identity) bool {
	return len(listSharedMembers(other.Position.Configuration, cmp.Or(i.FirstConfiguration, i.Position.Configuration))) > 0
}

// MergePeerResponses returns i with the successions, their ages, the serving periods and sessions in the responses from its cluster. Their senders count as connected.
func (i Identity) MergePeerResponses(responses []Identity) Identity {
	i.Succession = i.MergeSuccessions(responses)
	for _, response := range responses {
		if response.ClusterID == i.ClusterID {
			i.ServingDuration, i.SuccessionAge = max(i.ServingDuration, response.ServingDuration), max(i.SuccessionAge, response.SuccessionAge)
			i.ConnectedPeers = slices.Concat(i.ConnectedPeers, response.ConnectedPeers, []ReplacedMember{{ID: response.ID}})
		}
	}
	return i
}

// mayHaveLateEpoch reports whether only the clocks keep i's restored cluster from replacing other's, and other is at no peer URL of i,
// where FindReplacement would find it. A restore from another source is excluded, because it may be a drill whose host names resolve to i's cluster.
func (i Identity) mayHaveLateEpoch(other Identity) bool {
	mayBeEarlier := i.StateDigest != 0 && i.isOtherCluster(other) && (other.StateDigest == 0 || other.StateDigest == i.StateDigest || i.continuesSourceOf(other))
	// A member that other's cluster has added at a peer URL of i's has another ID than the one that i's has replaced there.
	shared := Identity{Position: raft.Position{Configuration: &raft.Configuration{Members: other.listMembersAtInitialURLs(i)}}}
	return mayBeEarlier && i.listsMemberOf(shared) && !i.Replaces(other) && !i.listsPeerURLOf(other)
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
	// IsResuming is set for the one survey that precedes a serving period of Own.
	IsResuming bool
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

// FindReplacement returns the description for which Own must stop, or nil.
func (s Survey) FindReplacement() *Identity {
	members := s.listMembers()
	// A member that was down can lack a removal or a reinstatement.
	cluster := *s.Own.FindNewestResponse(members)
	cluster.Succession = s.Own.MergeSuccessions(members)
	isServing := slices.ContainsFunc(members, func(member Identity) bool { return member.IsServing })
	isReinstating := s.Reinstatement.Epoch != 0
	isReturning := s.IsStarting && !isServing || s.IsResuming && !slices.ContainsFunc(members, func(member Identity) bool { return member.ServingDuration > 0 })
	// An equal ID is too little here, because a developer runs unrelated clusters at one URL in turn.
	if !isServing && !isReinstating && s.HostRecord.Replaces(cluster) && s.HostRecord.knowsGeneration(cluster) {
		return &s.HostRecord
	}
	for _, other := range s.Responses {
		displaced := FindByPeerURLs(cluster.Position.Configuration, other.getPeerURLs())
		if displaced == nil || displaced.ID == s.Own.ID {
			continue
		}
		// ConnectedIDs is outdated on a member that returns: it can have sessions from before a pause, and lack new ones.
		isReplacedByID := !s.IsResuming && other.Replaces(cluster) && !slices.Contains(s.ConnectedIDs, displaced.ID)
		if !isReplacedByID && (!isReturning || !other.IsRestoredAtListedURL(cluster)) {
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
