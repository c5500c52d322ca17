package leantransport

import (
	"context"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/backoff"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/rpc/grpcclient"
)

// connectTimeout is grpc-go's minimum.
const connectTimeout = 20 * time.Second

// endpoint is also the net.Addr of its streams.
type endpoint struct {
	address string
	config  grpcclient.Config
	// ready is the latest connection on which the server has sent its settings. It may have ended since.
	ready        atomic.Pointer[grpcclient.Connection]
	backoffReset chan struct{}
}

func (e *endpoint) Network() string { return "tcp" }
func (e *endpoint) String() string  { return e.address }

func (e *endpoint) keepConnected(ctx context.Context, announceReady func()) {
	policy := backoff.DefaultConfig
	for delay := policy.BaseDelay; ctx.Err() == nil; {
		connection, err := e.connect(ctx)
		if err == nil {
			e.ready.Store(connection)
			announceReady()
			waitUntilUnusable(ctx, connection)
			delay = policy.BaseDelay
			continue
		}
		select {
		case <-time.After(time.Duration(float64(delay) * (1 + policy.Jitter*(2*rand.Float64()-1)))):
			delay = min(time.Duration(float64(delay)*policy.Multiplier), policy.MaxDelay)
		case <-e.backoffReset:
			delay = policy.BaseDelay
		case <-ctx.Done():
		}
	}
}

// waitUntilUnusable leaves a connection that got a GOAWAY open. It closes after its last stream.
func waitUntilUnusable(ctx context.Context, connection *grpcclient.Connection) {
	select {
	case <-connection.Context().Done():
	case <-ctx.Done():
		connection.Close(ctx.Err())
	}
}

func (e *endpoint) connect(ctx context.Context) (*grpcclient.Connection, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", e.address)
	if err != nil {
		return nil, err
	}
	connection, err := grpcclient.Connect(ctx, socket, e.config)
	if err != nil {
		return nil, err
	}
	err = wait.Until(ctx, connectTimeout, "the server has sent its settings", func() bool { return connection.CountReads() > 0 })
	if err == nil {
		err = context.Cause(connection.Context())
	}
	if err != nil {
		connection.Close(err)
		return nil, err
	}
	return connection, nil
}
