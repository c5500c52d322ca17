package formation

import (
	"slices"
	"time"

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
// In any other pair either can be an abandoned recovery, and the later one a drill at a peer URL of its backup. The one that served first stays:
//
//	The earlier cluster                           The later one             Which stops
//	has served longer (hasServedBefore)           is in any state           the later
//	is established                                has no write              the later
//	is in any other state                         serves, and has a write   the earlier
//	stays established, as if it cannot reach it   is established            the later (IsUnnoticedByRival)

// maxStartSkew is the largest difference of two serving periods that counts as a common start, as after a power loss. The later rival then stays.
const maxStartSkew = 30 * time.Second

// MayHaveRival reports whether i is a voter whose cluster has taken the peer URL of a voter in its source. A drill at other peer URLs has not.
func (i Identity) MayHaveRival() bool {
	return i.IsFormed && i.Position.Configuration.IsVoter(i.ID) && i.HasTakenSourceURL
}

// sharesSourceVoter reports whether one disk is in the sources of both clusters. Succession.Replaced
// does not count, because it has the host records of whichever cluster used a machine before.
func (i Identity) sharesSourceVoter(other Identity) bool {
	return slices.ContainsFunc(other.SourceVoters, func(voter ReplacedMember) bool {
		return voter.Generation != 0 && slices.Contains(i.SourceVoters, voter)
	})
}

// continuesSourceOf reports whether the clusters of i and other are different ones that continue one source, and neither is the other's source. It is symmetric.
func (i Identity) continuesSourceOf(other Identity) bool {
	return i.isOtherCluster(other) && i.HasTakenSourceURL && other.HasTakenSourceURL && i.sharesSourceVoter(other) &&
		!i.hasGenerationOfSource(other) && !other.hasGenerationOfSource(i)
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
			return other.IsServing && !other.IsUnchanged && !i.hasServedBefore(other)
		}
		return other.isEstablished() && (i.IsUnchanged || other.hasServedBefore(i))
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

// hasServedBefore reports whether i's serving period began before later's cluster formed, or over maxStartSkew before later's period.
// The SuccessionAge of an added member begins when it joins.
func (i Identity) hasServedBefore(later Identity) bool {
	return i.ServingDuration > min(max(later.SuccessionAge, later.ServingDuration), later.ServingDuration+maxStartSkew)
}

// IsUnnoticedByRival reports whether i's cluster and an earlier rival are both established. If that lasts, the rival cannot reach i's, which must stop instead.
func (i Identity) IsUnnoticedByRival(other Identity) bool {
	return i.isEstablished() && other.isEstablished() && i.isRivalOf(other) && i.IsLaterRivalOf(other)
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
