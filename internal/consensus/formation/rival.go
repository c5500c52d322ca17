package formation

import (
	"slices"

	"steadykv.example/steadykv/internal/consensus/raft"
)

// Two clusters can continue one source at the peer URLs of different voters, by a restore or by --force-new-cluster.
// They then share no peer URL, so neither replaces the other. They are rivals, and one stops once either finds the other.
//
// If both were forced and one has a single voter, that one stops, unless it alone serves:
//
//	The other cluster   Which stops
//	has several voters  this one
//	has a single voter  the earlier, unless that has served since before the later one formed
//
// In any other pair the later one may be a drill at a peer URL that production no longer lists, so no time before the meeting counts:
//
//	The earlier cluster   The later one             Which stops
//	is established        is in any state           the later
//	is not                serves, and has a write   the earlier

// MayHaveRival reports whether i is a voter whose cluster has taken the peer URL of a voter in its source.
func (i Identity) MayHaveRival() bool {
	return i.IsFormed && i.Position.Configuration.IsVoter(i.ID) && i.continuesVoterOf(i)
}

// continuesVoterOf reports whether i's cluster took the peer URL of a voter in the source of other's. A drill at other peer URLs has not.
func (i Identity) continuesVoterOf(other Identity) bool {
	return slices.ContainsFunc(other.SourceVoters, func(voter ReplacedMember) bool {
		return voter.Generation != 0 && slices.Contains(i.Succession.Replaced, voter)
	})
}

// continuesSourceOf reports whether the clusters of i and other are different ones that continue one source.
func (i Identity) continuesSourceOf(other Identity) bool {
	return i.isOtherCluster(other) && i.continuesVoterOf(other) && other.continuesVoterOf(i)
}

// isRivalOf excludes a cluster that has replaced the other at a peer URL that both still list. replacement.go orders those.
func (i Identity) isRivalOf(other Identity) bool {
	return i.MayHaveRival() && other.Position.Configuration.IsVoter(other.ID) && i.continuesSourceOf(other) &&
		(!i.Replaces(other) && !other.Replaces(i) || len(listSharedMembers(i.Position.Configuration, other.Position.Configuration)) == 0)
}

// YieldsToRival reports whether i must stop, because other's cluster continues the same source.
func (i Identity) YieldsToRival(other Identity) bool {
	if !i.isRivalOf(other) {
		return false
	}
	isSingle, isOtherSingle := i.Position.Configuration.CountVoters() == 1, other.Position.Configuration.CountVoters() == 1
	isEarlier := other.IsLaterRivalOf(i)
	switch {
	case !i.IsForced || !other.IsForced || !isSingle && !isOtherSingle:
		if isEarlier {
			return i.ServingDuration == 0 && other.IsServing && !other.IsUnchanged
		}
		return other.isEstablished()
	case !isSingle || i.IsServing && !other.IsServing:
		return false
	case !isOtherSingle:
		return true
	case isEarlier:
		return i.ServingDuration <= other.SuccessionAge
	default:
		return other.ServingDuration > i.SuccessionAge
	}
}

// IsLaterRivalOf orders two rivals by their epochs, and then by their cluster IDs.
func (i Identity) IsLaterRivalOf(other Identity) bool {
	return i.Succession.Epoch > other.Succession.Epoch || i.Succession.Epoch == other.Succession.Epoch && i.ClusterID > other.ClusterID
}

// hasGenerationOfSource reports whether other's cluster is i's source itself. Any cluster with the source's token and peer URLs has its member IDs.
func (i Identity) hasGenerationOfSource(other Identity) bool {
	return slices.ContainsFunc(other.Position.Configuration.Members, func(member raft.Member) bool {
		return member.Generation != 0 && slices.Contains(i.SourceVoters, ReplacedMember{member.ID, member.Generation})
	})
}
