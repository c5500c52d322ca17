package formation

import (
	"fmt"
	"slices"

	"steadykv.example/steadykv/internal/consensus/raft"
)

// Directory decides whether a formed data directory is that of the cluster which the member's flags describe.
type Directory struct {
	Identity Identity
	// Latest is the configuration at the end of the directory's log.
	Latest    *raft.Configuration
	LastIndex uint64
	// OwnURLs and Others are this member's and the remaining entries of --initial-cluster.
	OwnURLs []string
	Others  []Peer
}

// IsSingleVoter reports whether the member would serve without a message from any other.
func (d Directory) IsSingleVoter() bool {
	return d.Latest.CountVoters() == 1 && d.Latest.IsVoter(d.Identity.ID)
}

// KnowsMember reports whether the directory has the addition of id.
func (d Directory) KnowsMember(id uint64) bool {
	return d.Latest.FindMember(id) != nil || d.Latest.IsRemoved(id)
}

func (d Directory) knowsURLs(peerURLs []string) bool {
	return FindByPeerURLs(d.Latest, peerURLs) != nil || FindByPeerURLs(d.Identity.Position.Configuration, peerURLs) != nil
}

// HasOtherAddress reports whether OwnURLs are known, and the directory records no member at them.
func (d Directory) HasOtherAddress() bool { return len(d.OwnURLs) > 0 && !d.knowsURLs(d.OwnURLs) }

// CountUnknownPeers returns the number of Others at whose peer URLs the directory records no member.
func (d Directory) CountUnknownPeers() (count int) {
	for _, peer := range d.Others {
		if !d.knowsURLs(peer.PeerURLs) {
			count++
		}
	}
	return count
}

// CountConfirmations returns the number of responses from the directory's own cluster.
func (d Directory) CountConfirmations(responses []Identity) (count int) {
	for _, response := range responses {
		if response.ClusterID == d.Identity.ClusterID {
			count++
		}
	}
	return count
}

// CheckCluster fails if another cluster has a member at OwnURLs, and the responses of Others favor that cluster.
// Members of the directory's cluster may have wrong directories themselves, so only a majority of those decides.
func (d Directory) CheckCluster(responses []Identity) error {
	counts, outsiderCounts := map[uint64]int{}, map[uint64]int{}
	for _, response := range responses {
		clusterID, configuration := response.ClusterID, response.Position.Configuration
		if !response.IsFormed || clusterID == d.Identity.ClusterID || FindByPeerURLs(configuration, d.OwnURLs) == nil {
			continue
		}
		// A replaced cluster stops by itself.
		if response.StopsIfReplaced && d.Identity.Replaces(response) || d.isRestoredAtOwnURLs() && !d.isClaimedBy(response) {
			continue
		}
		counts[clusterID]++
		if sender := configuration.FindMember(response.ID); sender != nil && FindByPeerURLs(d.Latest, sender.PeerURLs) == nil {
			outsiderCounts[clusterID]++
		}
		if counts[clusterID] > (len(d.Others)+1)/2 || outsiderCounts[clusterID] > d.CountConfirmations(responses) {
			advice := "use this member's own directory, or an empty one"
			if d.isRestoredAtOwnURLs() {
				advice = "if a restore has replaced that cluster, stop those members or remove them from --initial-cluster, and keep this directory; otherwise " + advice
			}
			return fmt.Errorf("belongs to cluster %x, but the members of --initial-cluster belong to cluster %x; %s", d.Identity.ClusterID, clusterID, advice)
		}
	}
	return nil
}

// isRestoredAtOwnURLs reports whether Others may still list the cluster that the directory's own has replaced.
func (d Directory) isRestoredAtOwnURLs() bool {
	return d.Identity.StateDigest != 0 && !d.HasOtherAddress()
}

// isClaimedBy reports whether the cluster of response, which has a member at OwnURLs, is more than the remains of a replaced one:
// it serves, or has added a member there that has not started. A single voter accepts any response, because no peer confirms its directory.
func (d Directory) isClaimedBy(response Identity) bool {
	return response.IsServing || FindByPeerURLs(response.Position.Configuration, d.OwnURLs).Name == "" || d.IsSingleVoter()
}

// CheckMember fails if the flags describe another member of the directory's cluster: one at OwnURLs that has
// name, or has not started. answers add the members that joined after the directory last ran.
func (d Directory) CheckMember(name string, responses []Identity) error {
	hasOwnURL := func(configuration *raft.Configuration) bool {
		own := configuration.FindMember(d.Identity.ID)
		return own != nil && haveCommonURL(own.PeerURLs, d.OwnURLs)
	}
	// The flags of its first start may remain after the member has moved, and another has taken its peer URL.
	if hasOwnURL(d.Latest) || name == d.Identity.Name && hasOwnURL(d.Identity.Position.Configuration) {
		return nil
	}
	other := FindByPeerURLs(d.Latest, d.OwnURLs)
	for _, response := range responses {
		if later := FindByPeerURLs(response.Position.Configuration, d.OwnURLs); response.ClusterID == d.Identity.ClusterID && later != nil && !d.KnowsMember(later.ID) {
			other = later
		}
	}
	if other == nil || other.Name != "" && other.Name != name {
		return nil
	}
	return fmt.Errorf("belongs to member %x, but the peer URLs %q are those of member %x; start an added member on an empty directory, "+
		"or, to move member %[1]x, remove member %[3]x and run `etcdctl member update`", d.Identity.ID, d.OwnURLs, other.ID)
}

// IsOutdatedBy reports whether answer shows that a single voter's directory, which ends at lastIndex, is an old
// copy. A longer log alone does not: a learner can have entries that the voter sent and never synced.
func (d Directory) IsOutdatedBy(response Identity, lastIndex uint64) bool {
	return d.LacksSender(response) || response.ClusterID == d.Identity.ClusterID && (response.CommitIndex > lastIndex || d.LacksPromotion(response, lastIndex))
}

// LacksSender reports whether answer is from a member of the directory's cluster whose committed addition the directory lacks.
// A member can join by an addition that a crash then loses, so an unconfirmed one counts only beside another unknown voter.
func (d Directory) LacksSender(response Identity) bool {
	isUnknown := !d.KnowsMember(response.ID) && !hasForgottenMember(raft.Position{Index: d.LastIndex, Configuration: d.Latest}, response)
	return response.ClusterID == d.Identity.ClusterID && isUnknown && (!response.HasUnconfirmedAddition || d.lacksVoter(response, response.ID))
}

// hasForgottenMember reports whether the log that ends at position has removed member so long ago that its configuration no longer says so.
// A member that was added after position would have a longer log, or the same recent removals.
func hasForgottenMember(position raft.Position, member Identity) bool {
	latest := position.Configuration
	return latest.FindMember(member.ID) == nil && position.Index > member.Position.Index && latest.HasForgottenRemovalsOf(member.Position.Configuration)
}

// IsForgottenBy reports whether response, from i's cluster, shows a removal of i's member of which the peers can no longer tell it.
func (i Identity) IsForgottenBy(response Identity) bool {
	return response.IsFormed && response.ClusterID == i.ClusterID && hasForgottenMember(response.Position, i)
}

// lacksVoter reports whether answer has a voter other than excludedID whose addition the directory lacks.
func (d Directory) lacksVoter(response Identity, excludedID uint64) bool {
	return slices.ContainsFunc(response.Position.Configuration.Members, func(member raft.Member) bool {
		return !member.IsLearner && member.ID != excludedID && !d.KnowsMember(member.ID)
	})
}

// LacksPromotion reports whether answer proves that a learner of the directory, which ends at lastIndex, has become a voter.
// A log has at most one uncommitted change of the voters, and loses it before it commits a later entry of this member.
func (d Directory) LacksPromotion(response Identity, lastIndex uint64) bool {
	promotionCount := 0
	for _, member := range d.Latest.Members {
		if member.IsLearner && response.Position.Configuration.IsVoter(member.ID) {
			promotionCount++
		}
	}
	return promotionCount > 1 || promotionCount == 1 && (d.lacksVoter(response, 0) || response.CommitIndex >= response.Position.Index || response.CommitIndex > lastIndex)
}

// HasUnresponsiveLearner reports whether Others lists a learner, which may have become a voter, and answers has none from it.
func (d Directory) HasUnresponsiveLearner(responses []Identity) bool {
	return slices.ContainsFunc(d.Others, func(peer Peer) bool {
		member := FindByPeerURLs(d.Latest, peer.PeerURLs)
		return member != nil && member.IsLearner && !slices.ContainsFunc(responses, func(response Identity) bool {
			if response.IsFormed {
				return response.ClusterID == d.Identity.ClusterID && response.ID == member.ID
			}
			// A peer without data has no write that the directory lacks.
			sender := response.Position.Configuration.FindMember(response.ID)
			return sender != nil && haveCommonURL(sender.PeerURLs, member.PeerURLs)
		})
	})
}

// MayBeMismatched reports whether the directory records none of the listed peer URLs, and none of responses confirms it.
func (d Directory) MayBeMismatched(responses []Identity) bool {
	return len(d.Others) > 0 && d.CountUnknownPeers() == len(d.Others) && d.HasOtherAddress() && d.CountConfirmations(responses) == 0
}

// MayBeOfOtherMember reports whether the directory has another address than the flags, and answers
// lacks the current membership that CheckMember needs. A peer without a commit may answer with its first one, which suffices only
// for the directory's own name, so that members that have all moved do not wait for each other.
func (d Directory) MayBeOfOtherMember(name string, responses []Identity) bool {
	return d.HasOtherAddress() && !d.IsSingleVoter() && len(d.Others) > 0 && !slices.ContainsFunc(responses, func(response Identity) bool {
		return response.ClusterID == d.Identity.ClusterID && (response.CommitIndex > 0 || name == d.Identity.Name)
	})
}

// MayBeOutdated reports whether this is a single voter's directory, and Others has a peer that may have been added later.
// recordedURLs has the peer URLs of former members. It is nil if only releases before 0.4.0 have run on the directory.
func (d Directory) MayBeOutdated(responses []Identity, recordedURLs []string) bool {
	// A peer without data has no write that the directory lacks.
	explainedURLs := slices.Clone(recordedURLs)
	for _, response := range responses {
		if sender := response.Position.Configuration.FindMember(response.ID); sender != nil && !response.IsFormed {
			explainedURLs = append(explainedURLs, sender.PeerURLs...)
		}
	}
	unexplained := slices.DeleteFunc(slices.Clone(d.Others), func(peer Peer) bool {
		return FindByPeerURLs(d.Latest, peer.PeerURLs) != nil || haveCommonURL(peer.PeerURLs, explainedURLs)
	})
	if recordedURLs == nil {
		return d.IsSingleVoter() && d.exceedsRemovedMembers(unexplained)
	}
	return d.IsSingleVoter() && len(unexplained) > 0
}

// exceedsRemovedMembers reports whether some of peers cannot be former members.
// Names and peer URLs are known only for those of the directory's first configuration.
func (d Directory) exceedsRemovedMembers(peers []Peer) bool {
	first, excessCount := d.Identity.Position.Configuration, 0
	for _, peer := range peers {
		hasName := slices.ContainsFunc(first.Members, func(member raft.Member) bool { return member.Name == peer.Name && d.Latest.IsRemoved(member.ID) })
		if !hasName && FindByPeerURLs(first, peer.PeerURLs) == nil {
			excessCount++
		}
	}
	for _, id := range d.Latest.RemovedIDs {
		if first.FindMember(id) == nil {
			excessCount--
		}
	}
	return excessCount > 0
}
