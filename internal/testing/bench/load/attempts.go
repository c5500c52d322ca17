package load

import (
	"context"
	"crypto/tls"
	"sync/atomic"

	"google.golang.org/grpc"
)

// callAttempts is a context value that follows the attempts of one scheduled request.
type callAttempts struct {
	retryCount *atomic.Int64
	hasFailed  bool
}

type callAttemptsKey struct{}

// withRetryCount returns a context whose retries are added to retryCount. Its calls must not overlap.
func withRetryCount(ctx context.Context, retryCount *atomic.Int64) context.Context {
	return context.WithValue(ctx, callAttemptsKey{}, &callAttempts{retryCount: retryCount})
}

// countRetry is a unary interceptor below the retry loop of clientv3. It does not see gRPC's transparent retries.
func countRetry(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	err := invoke(ctx, method, request, response, connection, options...)
	if attempts, isCounted := ctx.Value(callAttemptsKey{}).(*callAttempts); isCounted {
		if attempts.hasFailed {
			attempts.retryCount.Add(1)
		}
		attempts.hasFailed = err != nil
	}
	return err
}

// countHandshake is a tls.Config.VerifyConnection that accepts what the standard verification has accepted.
func (g *Generator) countHandshake(tls.ConnectionState) error {
	g.counters.handshakes.Add(1)
	return nil
}
