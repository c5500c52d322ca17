package serving

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var (
	// errRepeatLogin has the text after which clientv3 repeats any call.
	errRepeatLogin = status.Error(codes.Unavailable, "there is no connection available")
	errStaleToken  = status.Error(codes.Unavailable, "steadykv: invalid auth token; log in and resume the stream")
)

// PreserveWatches replaces a transient err after which clientv3 would close its watches. It logs in before each
// watch stream and takes any etcd error of that login as final. It resumes a stream only after Unavailable.
func PreserveWatches(ctx context.Context, fullMethodName string, err error) error {
	switch {
	case !IsClientV3(ctx):
	case fullMethodName == pb.Watch_Watch_FullMethodName && errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken):
		return errStaleToken
	case fullMethodName != pb.Auth_Authenticate_FullMethodName, errors.Is(err, rpctypes.ErrGRPCNotCapable):
	case errors.Is(err, rpctypes.ErrGRPCNoLeader) && RequiresLeader(ctx):
	case errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests), status.Code(err) == codes.Unavailable:
		return errRepeatLogin
	}
	return err
}

// MayBeSingleRenewal reports whether a keepalive stream may carry one renewal, whose caller gets an error if the stream ends
// before the request. That includes clientv3's KeepAliveOnce. The stream of its KeepAlive has no deadline and requires a leader.
func MayBeSingleRenewal(ctx context.Context) bool {
	_, hasDeadline := ctx.Deadline()
	return !IsClientV3(ctx) || hasDeadline || !RequiresLeader(ctx)
}
