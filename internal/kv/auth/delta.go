package auth

import (
	"encoding/binary"

	"steadykv.example/steadykv/internal/base/wire"
)

// Delta has the records that one Change has written. Unlike the Change, it has the same effect in every release.
type Delta struct {
	isEnabled bool
	revision  uint64
	// deletedUser and deletedRole may be "".
	deletedUser, deletedRole string
	roles                    []*Role
	users                    []*User
}

// GetDelta returns the effect of change, which has resulted in s, without the token key.
func (s *State) GetDelta(change Change) *Delta {
	delta := &Delta{isEnabled: s.isEnabled, revision: s.revision}
	switch change.Kind {
	case AddUser, ChangePassword, GrantRole, RevokeRole:
		delta.users = []*User{s.GetUser(change.User)}
	case DeleteUser:
		delta.deletedUser = change.User
	case AddRole, GrantPermission, RevokePermission:
		delta.roles = []*Role{s.GetRole(change.Role)}
	case DeleteRole:
		delta.deletedRole = change.Role
		s.users.Scan(func(_ string, user *User) bool {
			if user.restrictionRevision == s.revision {
				delta.users = append(delta.users, user)
			}
			return true
		})
	}
	return delta
}

// WithDelta returns the State that follows s.
func (s *State) WithDelta(delta *Delta) *State {
	next := *s
	next.users, next.roles = *next.users.Copy(), *next.roles.Copy()
	next.isEnabled, next.revision, next.additionCount = delta.isEnabled, delta.revision, 0
	if user, exists := next.users.Delete(delta.deletedUser); exists {
		next.recordHash -= user.computeHash()
	}
	if role, exists := next.roles.Delete(delta.deletedRole); exists {
		next.recordHash -= role.hash
	}
	for _, role := range delta.roles {
		next.putRole(*role)
	}
	for _, user := range delta.users {
		next.putUser(*user)
	}
	return &next
}

// AppendDelta appends the encoding of delta, whose roles and users are as in that of a State:
//
//	enabled byte | revision uvarint | deleted user | deleted role | roles | users
func AppendDelta(destination []byte, delta *Delta) []byte {
	destination = binary.AppendUvarint(wire.AppendBool(destination, delta.isEnabled), delta.revision)
	return appendRecords(wire.AppendString(wire.AppendString(destination, delta.deletedUser), delta.deletedRole), delta.roles, delta.users)
}

// ReadDelta reads what AppendDelta wrote, and reports errors through reader. The result does not alias the input.
func ReadDelta(reader *wire.Reader) *Delta {
	delta := &Delta{isEnabled: reader.Bool(), revision: reader.Uvarint(), deletedUser: reader.Text(), deletedRole: reader.Text()}
	for range reader.Count() {
		delta.roles = append(delta.roles, new(readRole(reader)))
	}
	for range reader.Count() {
		delta.users = append(delta.users, new(readUser(reader)))
	}
	return delta
}
