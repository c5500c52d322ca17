package state

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// LeaseAccess is a permission that a user needs for each key of a lease.
type LeaseAccess uint8

// These select auth.State's CanRead, CanWrite and CanWriteAsStored.
const (
	LeaseRead LeaseAccess = iota
	LeaseWrite
	leaseStoredWrite
)

var leaseAccessChecks = [...]func(*auth.State, *auth.User, keyrange.Range) bool{
	LeaseRead: (*auth.State).CanRead, LeaseWrite: (*auth.State).CanWrite, leaseStoredWrite: (*auth.State).CanWriteAsStored,
}

// CheckLeaseAccess returns ErrGRPCPermissionDenied unless user, who is in authState,
// has access to every key that is attached to the lease with id.
func (m *Machine) CheckLeaseAccess(authState *auth.State, user *auth.User, id int64, access LeaseAccess) error {
	if user.IsRoot() || m.store.AreLeaseKeysCovered(id, mvcc.Coverage{
		Contains: func(keys keyrange.Range) bool { return leaseAccessChecks[access](authState, user, keys) },
		ID:       authState.HashPermissions(user) + uint64(access),
		Cost:     max(len(user.Roles), 1),
	}) {
		return nil
	}
	return rpctypes.ErrGRPCPermissionDenied
}
