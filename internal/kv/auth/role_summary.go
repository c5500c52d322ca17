package auth

import "hash/maphash"

var roleSummarySeed = maphash.MakeSeed()

// roleSummary is what a check needs of all roles of a user, so that it need not visit each.
type roleSummary struct {
	// recordHash is that of the State whose roles these are.
	recordHash uint64
	// restrictionRevision is the highest of the roles, and rolesHash covers their names and permissions.
	restrictionRevision, rolesHash uint64
}

// summarizeRoles takes constant time, except at the first call for user after a change of any user or role.
func (s *State) summarizeRoles(user *User) *roleSummary {
	if summary := user.summary.Load(); summary != nil && summary.recordHash == s.recordHash {
		return summary
	}
	summary := &roleSummary{recordHash: s.recordHash}
	for _, name := range user.Roles {
		if role := s.GetRole(name); role != nil {
			summary.restrictionRevision = max(summary.restrictionRevision, role.restrictionRevision)
			summary.rolesHash += maphash.Comparable(roleSummarySeed, role.hash)
		}
	}
	user.summary.Store(summary)
	return summary
}

// HashPermissions returns a hash of the permissions of user, unless that is root. It is valid only in this process.
func (s *State) HashPermissions(user *User) uint64 { return s.summarizeRoles(user).rolesHash }
