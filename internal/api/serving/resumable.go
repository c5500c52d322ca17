package serving

import (
	"context"

	"steadykv.example/steadykv/internal/base/apierror"
)

// PreventLeaseRetry is apierror.PreventLeaseRetry if the caller in ctx is clientv3.
func PreventLeaseRetry(ctx context.Context, fullMethodName string, err error) error {
	if err == nil || !IsClientV3(ctx) {
		return err
	}
	return apierror.PreventLeaseRetry(fullMethodName, err)
}

// PreserveWatches is apierror.PreserveWatches if the caller in ctx is clientv3.
func PreserveWatches(ctx context.Context, fullMethodName string, err error) error {
	if err == nil || !IsClientV3(ctx) {
		return err
	}
	return apierror.PreserveWatches(fullMethodName, RequiresLeader(ctx), err)
}

// MayBeSingleRenewal reports whether a keepalive stream may carry one renewal, whose caller gets an error if the stream ends
// before the request. That includes clientv3's KeepAliveOnce. The stream of its KeepAlive has no deadline and requires a leader.
func MayBeSingleRenewal(ctx context.Context) bool {
	_, hasDeadline := ctx.Deadline()
	return !IsClientV3(ctx) || hasDeadline || !RequiresLeader(ctx)
}
