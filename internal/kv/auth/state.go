// Package auth has the replicated users, roles and permissions of etcd's Auth
// service, the checks against them, and tokens.
package auth

import (
	"slices"
	"sync/atomic"

	"github.com/tidwall/btree"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// Root is the name of the user and of the role that have every permission.
const Root = "root"

// User is an account. It is immutable once it is in a State.
type User struct {
	Name string
	// PasswordHash is a bcrypt hash. If it is empty, no password matches.
	PasswordHash []byte
	// NoPassword marks a user that authenticates only with a certificate. One that
	// was imported from etcd 3.4 can have a PasswordHash nevertheless.
	NoPassword bool
	// Roles is sorted. Every role but Root exists in the State.
	Roles []string

	// credentialRevision is the auth revision of the creation or of the last
	// password change. Older tokens are invalid.
	credentialRevision uint64
	// restrictionRevision is the auth revision of the last change to this
	// record that can have taken access away.
	restrictionRevision uint64
	// summary is the cache of summarizeRoles.
	summary *atomic.Pointer[roleSummary]
}

// HasRole reports whether the role with name is granted to u.
func (u *User) HasRole(name string) bool {
	_, isGranted := slices.BinarySearch(u.Roles, name)
	return isGranted
}

// IsRoot reports whether u has the Root role.
func (u *User) IsRoot() bool { return u.HasRole(Root) }

// Role is a named set of permissions. It is immutable once it is in a State.
type Role struct {
	Name string
	// Permissions is sorted by key, then by range end.
	Permissions []Permission

	restrictionRevision uint64 // as in User
	hash                uint64
	// getIntervals builds its result at the first check, so that a replay of many grants builds none.
	getIntervals func() *roleIntervals
}

// State is one immutable version of the auth state. A change copies only the
// B-tree nodes on the path to the changed record.
type State struct {
	isEnabled bool
	revision  uint64
	// tokenKey signs simple tokens. It is empty until the first authentication
	// after auth was enabled or restored from a backup.
	tokenKey   []byte
	users      btree.Map[string, *User]
	roles      btree.Map[string, *Role]
	recordHash uint64 // the sum of the hashes of users and roles
	// additionCount is a number of last revisions that have taken no access away. It is not stored, so members differ in it.
	additionCount uint64
}

// NewState returns the state of a new cluster: disabled, at revision 1.
func NewState() *State { return &State{revision: 1} }

// IsEnabled reports whether requests must be authenticated.
func (s *State) IsEnabled() bool { return s.isEnabled }

// Revision returns the auth revision, which counts changes as etcd does.
func (s *State) Revision() uint64 { return s.revision }

// GetUser returns the user with name, or nil.
func (s *State) GetUser(name string) *User {
	user, _ := s.users.Get(name)
	return user
}

// GetRole returns the role with name, or nil.
func (s *State) GetRole(name string) *Role {
	role, _ := s.roles.Get(name)
	return role
}

// ListUsers returns the sorted names of all users.
func (s *State) ListUsers() []string { return s.users.Keys() }

// ListRoles returns the sorted names of all roles.
func (s *State) ListRoles() []string { return s.roles.Keys() }

// WithoutTokenKey returns s without the key that signs simple tokens, so that
// the holder of a backup cannot create tokens for the running cluster.
func (s *State) WithoutTokenKey() *State {
	stripped := *s
	stripped.tokenKey = nil
	return &stripped
}

// CheckRevision returns the user with name if every permission check that it
// passed at auth revision would also pass in s. Otherwise it returns
// ErrGRPCAuthOldRevision. Changes to other users and roles have no effect, so
// provisioning does not make unrelated requests repeat.
func (s *State) CheckRevision(name string, revision uint64) (*User, error) {
	user := s.GetUser(name)
	if user == nil || user.restrictionRevision > revision || s.summarizeRoles(user).restrictionRevision > revision {
		return nil, rpctypes.ErrGRPCAuthOldRevision
	}
	return user, nil
}

// Store publishes the current State. Load is safe from any goroutine. Apply and
// Replace must not be concurrent with each other.
type Store struct {
	current atomic.Pointer[State]
}

// NewStore returns a Store that holds NewState().
func NewStore() *Store {
	store := &Store{}
	store.current.Store(NewState())
	return store
}

// Load returns the current State with one atomic load.
func (s *Store) Load() *State { return s.current.Load() }

// Replace makes state the current State.
func (s *Store) Replace(state *State) { s.current.Store(state) }

// Apply executes change. After an error, which is for the client, the State is unchanged.
func (s *Store) Apply(change Change) error { return s.ApplyFromRevision(change, 0) }

// ApplyFromRevision is Apply, but the revision first rises to minRevision.
func (s *Store) ApplyFromRevision(change Change, minRevision uint64) error {
	next := *s.Load()
	next.revision = max(next.revision, minRevision)
	// Copy writes to its receiver, so it is called on next, which no reader has.
	next.users, next.roles = *next.users.Copy(), *next.roles.Copy()
	if err := next.apply(change); err != nil {
		return err
	}
	next.countAddition(s.Load(), change)
	s.Replace(&next)
	return nil
}
