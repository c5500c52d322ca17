package apierror

import (
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var (
	// errFinalTimeout is rpctypes.ErrTimeout for a caller of clientv3, which converts errors by their text but retries by their code.
	errFinalTimeout = status.Error(codes.Unknown, rpctypes.ErrTimeout.Error())
	// ErrStaleToken ends a watch stream whose token is no longer valid, so that clientv3 logs in and resumes it.
	ErrStaleToken = status.Error(codes.Unavailable, "steadykv: invalid auth token; log in and resume the stream")
)

// PreventLeaseRetry returns the error for clientv3, whose call of fullMethodName failed with err. It
// repeats a Grant or Revoke after any Unavailable, so it gets that code only if the call had no effect.
func PreventLeaseRetry(fullMethodName string, err error) error {
	if fullMethodName != pb.Lease_LeaseGrant_FullMethodName && fullMethodName != pb.Lease_LeaseRevoke_FullMethodName || status.Code(err) != codes.Unavailable {
		return err
	}
	if text := rpctypes.ErrorDesc(err); text == rpctypes.ErrorDesc(ErrRedirect) || text == rpctypes.ErrNoLeader.Error() {
		return err
	}
	return errFinalTimeout
}

// PreserveWatches replaces a transient err after which clientv3 would close its watches. It logs in before each
// watch stream and takes any etcd error of that login as final. It resumes a stream only after Unavailable.
func PreserveWatches(fullMethodName string, requiresLeader bool, err error) error {
	switch {
	case fullMethodName == pb.Watch_Watch_FullMethodName && errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken):
		return ErrStaleToken
	case fullMethodName != pb.Auth_Authenticate_FullMethodName, errors.Is(err, rpctypes.ErrGRPCNotCapable):
	case errors.Is(err, rpctypes.ErrGRPCNoLeader) && requiresLeader:
	case errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests), status.Code(err) == codes.Unavailable:
		return ErrRedirect
	}
	return err
}
