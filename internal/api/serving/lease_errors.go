package serving

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// errFinalTimeout is rpctypes.ErrTimeout for a caller of clientv3, which converts errors by their text but retries by their code.
var errFinalTimeout = status.Error(codes.Unknown, rpctypes.ErrTimeout.Error())

// PreventLeaseRetry returns the error for a client whose call of fullMethodName failed with err. clientv3
// repeats a Grant or Revoke after any Unavailable, so it gets that code only if the call had no effect.
func PreventLeaseRetry(ctx context.Context, fullMethodName string, err error) error {
	if fullMethodName != pb.Lease_LeaseGrant_FullMethodName && fullMethodName != pb.Lease_LeaseRevoke_FullMethodName ||
		status.Code(err) != codes.Unavailable || !IsClientV3(ctx) {
		return err
	}
	if text := rpctypes.ErrorDesc(err); text == "there is no connection available" || text == rpctypes.ErrNoLeader.Error() {
		return err
	}
	return errFinalTimeout
}
