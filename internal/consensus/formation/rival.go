package formation

import "slices"

// Two members that cannot reach each other can both be forced at their own peer URLs. Their clusters then share
// no peer URL, so neither replaces the other. They are rivals, and one with a single voter stops once it finds the other, unless it alone serves:
//
//	The other cluster   Which stops
//	has several voters  this one
//	has a single voter  the earlier, unless that has served since before the later one formed
//
// A cluster that was restored from a file is no rival, because it may be a drill at a peer URL that production no longer lists.

// MayHaveRival reports whether i is a forced single voter whose cluster has taken the peer URL of one of several voters in its source.
func (i Identity) MayHaveRival() bool {
	return i.IsFormed && i.IsForced && len(i.SourceVoters) > 1 && i.Position.Configuration.CountVoters() == 1 && i.continuesVoterOf(i)
}

// continuesVoterOf reports whether i's cluster took the peer URL of a voter in the source of other's. A drill at other peer URLs has not.
func (i Identity) continuesVoterOf(other Identity) bool {
	return slices.ContainsFunc(other.SourceVoters, func(voter ReplacedMember) bool {
		return voter.Generation != 0 && slices.Contains(i.Succession.Replaced, voter)
	})
}

// YieldsToRival reports whether i must stop, because other's cluster continues the same source.
func (i Identity) YieldsToRival(other Identity) bool {
	isRival := i.MayHaveRival() && other.IsForced && i.isOtherCluster(other) && i.continuesVoterOf(other) && other.continuesVoterOf(i) && !i.Replaces(other) && !other.Replaces(i)
	switch {
	case !isRival || i.IsServing && !other.IsServing:
		return false
	case other.Position.Configuration.CountVoters() > 1:
		return true
	case other.Succession.Epoch > i.Succession.Epoch:
		return i.ServingDuration <= other.SuccessionAge
	default:
		return other.ServingDuration > i.SuccessionAge
	}
}
