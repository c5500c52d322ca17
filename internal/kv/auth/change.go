package auth

import (
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// ChangeKind selects the operation of a Change. The values are in the log.
type ChangeKind uint8

// The kinds of Change, with the fields that each one uses.
const (
	Enable           ChangeKind = iota + 1
	Disable                     // removes the token key
	SetTokenKey                 // Secret; does nothing if there is a key
	AddUser                     // User, Secret, NoPassword
	DeleteUser                  // User
	ChangePassword              // User, Secret
	GrantRole                   // User, Role
	RevokeRole                  // User, Role
	AddRole                     // Role
	DeleteRole                  // Role
	GrantPermission             // Role, Permission
	RevokePermission            // Role, Permission.Range
)

// Change is one modification of the auth state.
type Change struct {
	Kind       ChangeKind
	User, Role string
	// Secret is a password hash or a token key. The proposer computes it,
	// because bcrypt is slow and neither is deterministic.
	Secret     []byte
	NoPassword bool
	Permission Permission
}

// apply modifies s, which must be unpublished. An error leaves s unusable.
func (s *State) apply(change Change) error {
	switch change.Kind {
	case Enable:
		return s.enable()
	case Disable:
		if s.isEnabled {
			s.isEnabled, s.tokenKey = false, nil
			s.revision++
		}
		return nil
	case SetTokenKey:
		if s.isEnabled && len(s.tokenKey) == 0 {
			s.tokenKey = change.Secret
		}
		return nil
	case AddUser:
		return s.addUser(change)
	case DeleteUser:
		return s.deleteUser(change.User)
	case ChangePassword:
		return s.changePassword(change.User, change.Secret)
	case GrantRole:
		return s.grantRole(change.User, change.Role)
	case RevokeRole:
		return s.revokeRole(change.User, change.Role)
	case AddRole:
		return s.addRole(change.Role)
	case DeleteRole:
		return s.deleteRole(change.Role)
	case GrantPermission:
		return s.grantPermission(change.Role, change.Permission)
	case RevokePermission:
		return s.revokePermission(change.Role, change.Permission)
	default:
		return rpctypes.ErrGRPCInvalidAuthMgmt
	}
}

func (s *State) enable() error {
	root := s.GetUser(Root)
	if root == nil {
		return rpctypes.ErrGRPCRootUserNotExist
	}
	if !root.IsRoot() {
		return rpctypes.ErrGRPCRootRoleNotExist
	}
	s.isEnabled = true
	return nil
}

func (s *State) addUser(change Change) error {
	if change.User == "" {
		return rpctypes.ErrGRPCUserEmpty
	}
	if s.GetUser(change.User) != nil {
		return rpctypes.ErrGRPCUserAlreadyExist
	}
	s.putUser(User{Name: change.User, NoPassword: change.NoPassword})
	return s.changePassword(change.User, change.Secret)
}

func (s *State) deleteUser(name string) error {
	if s.isEnabled && name == Root {
		return rpctypes.ErrGRPCInvalidAuthMgmt
	}
	user, exists := s.users.Delete(name)
	if !exists {
		return rpctypes.ErrGRPCUserNotFound
	}
	s.recordHash -= user.computeHash()
	s.revision++
	return nil
}

func (s *State) changePassword(name string, passwordHash []byte) error {
	user := s.GetUser(name)
	if user == nil {
		return rpctypes.ErrGRPCUserNotFound
	}
	s.revision++
	changed := *user
	if !user.NoPassword {
		changed.PasswordHash = passwordHash
	}
	changed.credentialRevision, changed.restrictionRevision = s.revision, s.revision
	s.putUser(changed)
	return nil
}

func (s *State) grantRole(userName, roleName string) error {
	user := s.GetUser(userName)
	if user == nil {
		return rpctypes.ErrGRPCUserNotFound
	}
	if roleName != Root && s.GetRole(roleName) == nil {
		return rpctypes.ErrGRPCRoleNotFound
	}
	if index, isGranted := slices.BinarySearch(user.Roles, roleName); !isGranted {
		s.revision++
		changed := *user
		changed.Roles = slices.Insert(slices.Clone(user.Roles), index, roleName)
		s.putUser(changed)
	}
	return nil
}

func (s *State) revokeRole(userName, roleName string) error {
	if s.isEnabled && userName == Root && roleName == Root {
		return rpctypes.ErrGRPCInvalidAuthMgmt
	}
	user := s.GetUser(userName)
	if user == nil {
		return rpctypes.ErrGRPCUserNotFound
	}
	if !user.HasRole(roleName) {
		return rpctypes.ErrGRPCRoleNotGranted
	}
	s.revision++
	s.removeRoleFromUser(*user, roleName)
	return nil
}

func (s *State) removeRoleFromUser(user User, roleName string) {
	user.Roles = slices.DeleteFunc(slices.Clone(user.Roles), func(name string) bool { return name == roleName })
	user.restrictionRevision = s.revision
	s.putUser(user)
}

func (s *State) addRole(name string) error {
	if name == "" {
		return rpctypes.ErrGRPCRoleEmpty
	}
	if s.GetRole(name) != nil {
		return rpctypes.ErrGRPCRoleAlreadyExist
	}
	s.revision++
	s.putRole(Role{Name: name})
	return nil
}

func (s *State) deleteRole(name string) error {
	if s.isEnabled && name == Root {
		return rpctypes.ErrGRPCInvalidAuthMgmt
	}
	role, exists := s.roles.Delete(name)
	if !exists {
		return rpctypes.ErrGRPCRoleNotFound
	}
	s.recordHash -= role.hash
	s.revision++
	for _, user := range s.users.Values() {
		if user.HasRole(name) {
			s.removeRoleFromUser(*user, name)
		}
	}
	return nil
}

func (s *State) grantPermission(roleName string, permission Permission) error {
	if !permission.isValid() {
		return rpctypes.ErrGRPCInvalidAuthMgmt
	}
	role := s.GetRole(roleName)
	if role == nil {
		return rpctypes.ErrGRPCRoleNotFound
	}
	s.revision++
	changed := *role
	changed.Permissions = slices.Clone(role.Permissions)
	if index, exists := slices.BinarySearchFunc(role.Permissions, permission, comparePermissions); !exists {
		changed.Permissions = slices.Insert(changed.Permissions, index, permission)
	} else if role.Permissions[index].Type != permission.Type {
		changed.Permissions[index], changed.restrictionRevision = permission, s.revision
	}
	s.putRole(changed)
	return nil
}

func (s *State) revokePermission(roleName string, permission Permission) error {
	role := s.GetRole(roleName)
	if role == nil {
		return rpctypes.ErrGRPCRoleNotFound
	}
	index, exists := slices.BinarySearchFunc(role.Permissions, permission, comparePermissions)
	if !exists {
		return rpctypes.ErrGRPCPermissionNotGranted
	}
	s.revision++
	s.putRole(Role{
		Name:                roleName,
		Permissions:         slices.Concat(role.Permissions[:index], role.Permissions[index+1:]),
		restrictionRevision: s.revision,
	})
	return nil
}

func (s *State) putUser(user User) {
	user.summary = new(atomic.Pointer[roleSummary])
	if previous, existed := s.users.Set(user.Name, &user); existed {
		s.recordHash -= previous.computeHash()
	}
	s.recordHash += user.computeHash()
}

func (s *State) putRole(role Role) {
	role.hash, role.getIntervals = role.computeHash(), sync.OnceValue(func() *roleIntervals { return newRoleIntervals(role.Permissions) })
	if previous, existed := s.roles.Set(role.Name, &role); existed {
		s.recordHash -= previous.hash
	}
	s.recordHash += role.hash
}
