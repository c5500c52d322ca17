package formation

// MayBeOfErasedInitialMember reports whether the directory's cluster may exist only because all members of
// --initial-cluster lost their directories. A restore or an added or removed member
// shows that an operator intended the cluster, and then no dial can stop it.
func (d Directory) MayBeOfErasedInitialMember() bool {
	hasOnlyInitialMembers := len(d.Latest.Members) == len(d.Identity.InitialMemberNonces) && len(d.Latest.RemovedIDs) == 0
	return hasOnlyInitialMembers && d.Identity.IsInitialMember() && d.Identity.StateDigest == 0
}

// HasServedSinceBefore reports whether later's cluster formed while i's served, and i's has served ever since. Then
// later's is not one from which i's initial members were erased, whatever it dials: a drill's host name can resolve to production.
func (i Identity) HasServedSinceBefore(later Identity) bool {
	return later.Succession.Epoch > i.Succession.Epoch && i.ServingDuration > later.SuccessionAge
}

// Expects reports whether i, which dials the member expectedID, knows that member by name.
func (i Identity) Expects(expectedID uint64, name string) bool {
	expected := i.Position.Configuration.FindMember(expectedID)
	return i.IsFormed && expected != nil && expected.Name == name
}

// IsFormerClusterOf reports whether i, which dials the member expectedID at the peer URL of initial member, had initial member as a member. ownID is its present ID.
func (i Identity) IsFormerClusterOf(initialMember InitialMember, ownID, expectedID uint64) bool {
	// A member dials a removed one until it has applied the removal.
	if i.Position.Configuration.IsRemoved(expectedID) {
		return false
	}
	// An initial member's ID is a hash of its peer URLs and its token. Its former cluster expects another one after an update or a second addition.
	return expectedID == ownID || i.Expects(expectedID, initialMember.Name) && i.HasToken(initialMember.Token, initialMember.Listed)
}
