package lockservice

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/wait"
)

// The delay before a retry doubles between these.
const (
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = time.Second
)

// isOverloadError reports whether err is `too many requests`, with which a call has no effect.
func isOverloadError(err error) bool {
	return err != nil && rpctypes.ErrorDesc(err) == rpctypes.ErrTooManyRequests.Error()
}

// convertRejection replaces an error that promises no effect with a timeout, if c has had one.
func (c lockCall) convertRejection(err error) error {
	isRejection := errors.Is(err, apierror.ErrRedirect) || errors.Is(err, rpctypes.ErrGRPCNoLeader) || isOverloadError(err)
	if isRejection && c.hasEffect {
		return rpctypes.ErrGRPCTimeout
	}
	return err
}

// retryWithBackoff repeats attempt while isRetryable accepts its error, or until ctx ends.
func retryWithBackoff(ctx context.Context, isRetryable func(error) bool, attempt func() error) error {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		if err := attempt(); !isRetryable(err) {
			return err
		}
		if wait.Sleep(ctx, delay/2+rand.N(delay/2)) != nil {
			return status.FromContextError(ctx.Err()).Err()
		}
	}
}

// retryAfterEffect repeats a shed attempt if c has had an effect, which `too many requests` would deny.
func (c lockCall) retryAfterEffect(attempt func() error) error {
	return retryWithBackoff(c.ctx, func(err error) bool { return c.hasEffect && isOverloadError(err) }, attempt)
}
