package auth

import (
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"

	"steadykv.example/steadykv/internal/base/keyrange"
)

// ImportState returns the State that has the records of an etcd database.
func ImportState(isEnabled bool, revision uint64, users []*authpb.User, roles []*authpb.Role) *State {
	state := &State{isEnabled: isEnabled, revision: max(revision, 1)}
	for _, role := range roles {
		imported := Role{Name: string(role.Name)}
		for _, source := range role.KeyPermission {
			permission := Permission{Type: source.PermType, Range: keyrange.Range{Key: source.Key, End: source.RangeEnd}}
			// etcd can store an invalid permission, which grants nothing: it orders the empty key last.
			if !permission.isValid() {
				continue
			}
			// etcd can hold one range twice, and then grants the union.
			if index, exists := slices.BinarySearchFunc(imported.Permissions, permission, comparePermissions); !exists {
				imported.Permissions = slices.Insert(imported.Permissions, index, permission)
			} else if imported.Permissions[index].Type != permission.Type {
				imported.Permissions[index].Type = authpb.Permission_READWRITE
			}
		}
		state.putRole(imported)
	}
	for _, user := range users {
		state.putUser(User{
			Name: string(user.Name), PasswordHash: user.Password, NoPassword: user.Options.GetNoPassword(),
			Roles:              slices.DeleteFunc(slices.Sorted(slices.Values(user.Roles)), state.isUnknownRole),
			credentialRevision: state.revision,
		})
	}
	return state
}

// ExportRecords returns the records of an etcd database, ordered by name. They alias s.
func (s *State) ExportRecords() (users []*authpb.User, roles []*authpb.Role) {
	for _, user := range s.users.Values() {
		users = append(users, &authpb.User{
			Name: []byte(user.Name), Password: user.PasswordHash, Roles: user.Roles,
			Options: &authpb.UserAddOptions{NoPassword: user.NoPassword},
		})
	}
	for _, role := range s.roles.Values() {
		exported := &authpb.Role{Name: []byte(role.Name)}
		for _, permission := range role.Permissions {
			exported.KeyPermission = append(exported.KeyPermission,
				&authpb.Permission{PermType: permission.Type, Key: permission.Key, RangeEnd: permission.End})
		}
		roles = append(roles, exported)
	}
	return users, roles
}
