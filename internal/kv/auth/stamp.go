package auth

// Stamp identifies the State with which a member has checked a request: twice its revision, plus 1 if it is enabled.
type Stamp uint64

// NoStamp is no State's Stamp. It marks a request that needs no further check.
const NoStamp Stamp = 0

// GetStamp returns the argument for UpholdsChecks of a later State.
func (s *State) GetStamp() Stamp {
	if s.isEnabled {
		return Stamp(2*s.revision + 1)
	}
	return Stamp(2 * s.revision)
}

// UpholdsChecks reports whether s permits all that the State with stamp did. It may return false although that holds.
func (s *State) UpholdsChecks(stamp Stamp) bool {
	revision, wasEnabled := uint64(stamp/2), stamp%2 == 1
	return !s.isEnabled || wasEnabled && revision <= s.revision && s.revision-revision <= s.additionCount
}

// countAddition updates additionCount after change has led from previous to s.
func (s *State) countAddition(previous *State, change Change) {
	isNewPermission := change.Kind == GrantPermission && s.GetRole(change.Role).restrictionRevision != s.revision
	if change.Kind == AddUser || change.Kind == AddRole || change.Kind == GrantRole || isNewPermission {
		s.additionCount += s.revision - previous.revision
	} else if s.revision != previous.revision {
		s.additionCount = 0
	}
}
