package formation

// MayBeOfWipedFounder reports whether the directory's cluster may exist only because all members of
// --initial-cluster lost their directories. A restore or an added or removed member
// shows that an operator intended the cluster, and then no dial can stop it.
func (d Directory) MayBeOfWipedFounder() bool {
	hasOnlyFounders := len(d.Latest.Members) == len(d.Identity.FounderNonces) && len(d.Latest.RemovedIDs) == 0
	return hasOnlyFounders && d.Identity.IsFounder() && d.Identity.StateDigest == 0
}

// HasServedSinceBefore reports whether later's cluster formed while i's served, and i's has served ever since. Then
// later's is not one from which i's founders were wiped, whatever it dials: a drill's host name can resolve to production.
func (i Identity) HasServedSinceBefore(later Identity) bool {
	return later.Succession.Epoch > i.Succession.Epoch && i.ServingDuration > later.SuccessionAge
}

// Expects reports whether i, which dials the member expectedID, knows that member by name.
func (i Identity) Expects(expectedID uint64, name string) bool {
	expected := i.Position.Configuration.FindMember(expectedID)
	return i.IsFormed && expected != nil && expected.Name == name
}

// IsFormerClusterOf reports whether i, which dials the member expectedID at the peer URL of founder, had founder as a member. ownID is its present ID.
func (i Identity) IsFormerClusterOf(founder Founder, ownID, expectedID uint64) bool {
	// A member dials a removed one until it has applied the removal.
	if i.Position.Configuration.IsRemoved(expectedID) {
		return false
	}
	// A founder's ID is a hash of its peer URLs and its token. Its former cluster expects another one after an update or a second addition.
	return expectedID == ownID || i.Expects(expectedID, founder.Name) && i.HasToken(founder.Token, founder.Listed)
}
