package api

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/state"
)

// caller is an authenticated user, with the auth state that its checks use.
type caller struct {
	machine *state.Machine
	state   *auth.State
	// user is nil while auth is disabled, and no check is run then.
	user *auth.User
	// leaseIDs are the leases that passed checkLeaseWrite.
	leaseIDs []int64
}

// permissionCheck returns ErrGRPCPermissionDenied if a caller may not make a request.
type permissionCheck func(*caller) error

func requirePermission(isPermitted bool) error {
	if !isPermitted {
		return rpctypes.ErrGRPCPermissionDenied
	}
	return nil
}

// acceptAnyUser is the check of calls that need only authentication.
func acceptAnyUser(*caller) error { return nil }

func (c *caller) checkRoot() error { return requirePermission(c.user.IsRoot()) }

func (c *caller) checkRead(key, end []byte) error {
	return requirePermission(c.state.CanRead(c.user, keyrange.Range{Key: key, End: end}))
}

// checkWrite also requires read permission if the response has the previous values.
func (c *caller) checkWrite(key, end []byte, returnsPrevious bool) error {
	keys := keyrange.Range{Key: key, End: end}
	return requirePermission(c.state.CanWrite(c.user, keys) && (!returnsPrevious || c.state.CanRead(c.user, keys)))
}

// checkLeaseWrite permits renewing, revoking and attaching keys to a lease
// whose keys the caller may all write.
func (c *caller) checkLeaseWrite(id int64) error {
	if id == 0 || slices.Contains(c.leaseIDs, id) {
		return nil
	}
	c.leaseIDs = append(c.leaseIDs, id)
	return c.machine.CheckLeaseAccess(c.state, c.user, id, state.LeaseWrite)
}

func (c *caller) checkLeaseKeys(response *pb.LeaseTimeToLiveResponse) error {
	for _, key := range response.Keys {
		if err := c.checkRead(key, nil); err != nil {
			return err
		}
	}
	return nil
}

func (c *caller) checkLeaseList(response *pb.LeaseLeasesResponse) error {
	for _, listed := range response.Leases {
		if err := c.machine.CheckLeaseAccess(c.state, c.user, listed.ID, state.LeaseRead); err != nil {
			return err
		}
	}
	return nil
}

func (c *caller) checkPut(request *pb.PutRequest) error {
	if err := c.checkWrite(request.GetKey(), nil, request.GetPrevKv()); err != nil {
		return err
	}
	return c.checkLeaseWrite(request.GetLease())
}

func (c *caller) checkDeleteRange(request *pb.DeleteRangeRequest) error {
	return c.checkWrite(request.GetKey(), request.GetRangeEnd(), request.GetPrevKv())
}

// checkTxn checks the compares and both branches, at every depth.
func (c *caller) checkTxn(request *pb.TxnRequest) error {
	for _, compare := range request.GetCompare() {
		if err := c.checkRead(compare.GetKey(), compare.GetRangeEnd()); err != nil {
			return err
		}
	}
	for _, branch := range [...][]*pb.RequestOp{request.GetSuccess(), request.GetFailure()} {
		for _, operation := range branch {
			if err := c.checkOperation(operation); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *caller) checkOperation(operation *pb.RequestOp) error {
	switch request := operation.GetRequest().(type) {
	case *pb.RequestOp_RequestRange:
		return c.checkRead(request.RequestRange.GetKey(), request.RequestRange.GetRangeEnd())
	case *pb.RequestOp_RequestPut:
		return c.checkPut(request.RequestPut)
	case *pb.RequestOp_RequestDeleteRange:
		return c.checkDeleteRange(request.RequestDeleteRange)
	case *pb.RequestOp_RequestTxn:
		return c.checkTxn(request.RequestTxn)
	default:
		return c.checkRoot()
	}
}
