package load

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"steadykv.example/steadykv/internal/base/wait"
)

const (
	// Keepalive settings of kube-apiserver.
	keepaliveTime    = 30 * time.Second
	keepaliveTimeout = 10 * time.Second

	// Bounds of the unmeasured requests that prepare and verify a run.
	attemptTimeout = 20 * time.Second
	retryTimeout   = 90 * time.Second
	retryDelay     = 100 * time.Millisecond
)

// NewClient returns a stock clientv3 client that balances over endpoints.
func NewClient(endpoints []string, tlsConfig *tls.Config, options ...grpc.DialOption) (*clientv3.Client, error) {
	return clientv3.New(newClientConfig(endpoints, tlsConfig, options...))
}

// newConnectedClient connects at once, so that later streams spread over all endpoints
// instead of taking the first connection that is ready.
func newConnectedClient(config clientv3.Config) (*clientv3.Client, error) {
	config.DialOptions = append(config.DialOptions, grpc.WithChainUnaryInterceptor(countRetry, markBrokenConnection))
	client, err := clientv3.New(config)
	if err == nil {
		client.ActiveConnection().Connect()
	}
	return client, err
}

func (g *Generator) newLoadClient(config clientv3.Config) (*clientv3.Client, error) {
	if g.config.UsesPackage {
		return g.proxies.newPackageClient(config, g.config.Zone)
	}
	return newConnectedClient(config)
}

func newClientConfig(endpoints []string, tlsConfig *tls.Config, options ...grpc.DialOption) clientv3.Config {
	return clientv3.Config{
		Endpoints:            endpoints,
		TLS:                  tlsConfig,
		Logger:               zap.NewNop(),
		DialKeepAliveTime:    keepaliveTime,
		DialKeepAliveTimeout: keepaliveTimeout,
		DialOptions:          append(options, grpc.WithNoProxy()),
	}
}

// GetStreamOptions returns the call options that clientv3 gives its own streams.
func GetStreamOptions() []grpc.CallOption {
	return []grpc.CallOption{grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(math.MaxInt32)}
}

// Retry calls an idempotent request until it succeeds, the server rejects it for
// good, or retryTimeout elapses.
func Retry[Response any](ctx context.Context, request func(context.Context) (Response, error)) (Response, error) {
	deadline := time.Now().Add(retryTimeout)
	for {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		response, err := request(attemptContext)
		cancel()
		if err == nil || isPermanent(err) || time.Now().After(deadline) || wait.Sleep(ctx, retryDelay) != nil {
			return response, err
		}
	}
}

func isPermanent(err error) bool {
	etcdError, isEtcdError := errors.AsType[rpctypes.EtcdError](err)
	return isEtcdError && etcdError.Code() != codes.Unavailable && !errors.Is(err, rpctypes.ErrTooManyRequests)
}

// RunParallel calls task for each index below taskCount on workerCount
// goroutines, and stops at the first error.
func RunParallel(ctx context.Context, taskCount, workerCount int, task func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var startedCount atomic.Int64
	for range min(workerCount, taskCount) {
		group.Go(func() error {
			for ctx.Err() == nil {
				index := int(startedCount.Add(1)) - 1
				if index >= taskCount {
					return nil
				}
				if err := task(ctx, index); err != nil {
					return err
				}
			}
			return context.Cause(ctx)
		})
	}
	return group.Wait()
}

// raiseTo stores value in maximum if it is larger, and returns the earlier value.
func raiseTo(maximum *atomic.Int64, value int64) int64 {
	for {
		if current := maximum.Load(); current >= value || maximum.CompareAndSwap(current, value) {
			return current
		}
	}
}
