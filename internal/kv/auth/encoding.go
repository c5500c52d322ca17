package auth

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/authpb"

	"steadykv.example/steadykv/internal/base/wire"
)

// These encodings are parts of the versioned formats of package state. Strings
// and byte strings have a uvarint length prefix, and lists a uvarint count.
//
//	permission: type varint | key | range end
//	change:     kind byte | user | role | secret | no-password byte | permission
//	role:       name | permissions | restriction revision uvarint
//	user:       name | password hash | no-password byte | role names |
//	            credential revision uvarint | restriction revision uvarint
//	state:      enabled byte | revision uvarint | token key | roles | users

func appendPermission(destination []byte, permission Permission) []byte {
	destination = binary.AppendVarint(destination, int64(permission.Type))
	return wire.AppendBytes(wire.AppendBytes(destination, permission.Key), permission.End)
}

func readPermission(reader *wire.Reader) Permission {
	permission := Permission{Type: authpb.Permission_Type(reader.Varint())}
	permission.Key, permission.End = bytes.Clone(reader.Bytes()), bytes.Clone(reader.Bytes())
	return permission
}

// AppendChange appends the encoding of change.
func AppendChange(destination []byte, change Change) []byte {
	destination = wire.AppendString(append(destination, byte(change.Kind)), change.User)
	destination = wire.AppendBytes(wire.AppendString(destination, change.Role), change.Secret)
	return appendPermission(wire.AppendBool(destination, change.NoPassword), change.Permission)
}

// ReadChange reads what AppendChange wrote. The result does not alias the input.
func ReadChange(reader *wire.Reader) Change {
	return Change{
		Kind: ChangeKind(reader.Byte()), User: reader.Text(), Role: reader.Text(),
		Secret: bytes.Clone(reader.Bytes()), NoPassword: reader.Bool(), Permission: readPermission(reader),
	}
}

func (r *Role) appendTo(destination []byte) []byte {
	destination = binary.AppendUvarint(wire.AppendString(destination, r.Name), uint64(len(r.Permissions)))
	for _, permission := range r.Permissions {
		destination = appendPermission(destination, permission)
	}
	return binary.AppendUvarint(destination, r.restrictionRevision)
}

func (u *User) appendTo(destination []byte) []byte {
	destination = wire.AppendBytes(wire.AppendString(destination, u.Name), u.PasswordHash)
	destination = wire.AppendStrings(wire.AppendBool(destination, u.NoPassword), u.Roles)
	return binary.AppendUvarint(binary.AppendUvarint(destination, u.credentialRevision), u.restrictionRevision)
}

func (r *Role) computeHash() uint64 { return xxhash.Sum64(r.appendTo(nil)) }
func (u *User) computeHash() uint64 { return xxhash.Sum64(u.appendTo(nil)) }

func (s *State) appendHeader(destination []byte) []byte {
	return wire.AppendBytes(binary.AppendUvarint(wire.AppendBool(destination, s.isEnabled), s.revision), s.tokenKey)
}

// Hash returns a hash of s in constant time.
func (s *State) Hash() uint64 { return s.recordHash + xxhash.Sum64(s.appendHeader(nil)) }

// AppendState appends the encoding of state.
func AppendState(destination []byte, state *State) []byte {
	return appendRecords(state.appendHeader(destination), state.roles.Values(), state.users.Values())
}

func appendRecords(destination []byte, roles []*Role, users []*User) []byte {
	destination = binary.AppendUvarint(destination, uint64(len(roles)))
	for _, role := range roles {
		destination = role.appendTo(destination)
	}
	destination = binary.AppendUvarint(destination, uint64(len(users)))
	for _, user := range users {
		destination = user.appendTo(destination)
	}
	return destination
}

// ReadState reads what AppendState wrote, and reports errors through reader.
// The result does not alias the input.
func ReadState(reader *wire.Reader) *State {
	state := &State{isEnabled: reader.Bool(), revision: reader.Uvarint(), tokenKey: bytes.Clone(reader.Bytes())}
	for range reader.Count() {
		state.putRole(readRole(reader))
	}
	for range reader.Count() {
		user := readUser(reader)
		if slices.ContainsFunc(user.Roles, state.isUnknownRole) {
			reader.Fail("unknown roles")
		}
		state.putUser(user)
	}
	return state
}

func readRole(reader *wire.Reader) Role {
	role := Role{Name: reader.Text()}
	for range reader.Count() {
		role.Permissions = append(role.Permissions, readPermission(reader))
	}
	role.restrictionRevision = reader.Uvarint()
	if !slices.IsSortedFunc(role.Permissions, comparePermissions) {
		reader.Fail("unsorted permissions")
	}
	return role
}

func readUser(reader *wire.Reader) User {
	user := User{
		Name: reader.Text(), PasswordHash: bytes.Clone(reader.Bytes()), NoPassword: reader.Bool(),
		Roles: reader.Strings(), credentialRevision: reader.Uvarint(), restrictionRevision: reader.Uvarint(),
	}
	if !slices.IsSorted(user.Roles) {
		reader.Fail("unsorted roles")
	}
	return user
}

func (s *State) isUnknownRole(name string) bool { return name != Root && s.GetRole(name) == nil }
