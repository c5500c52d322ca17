package api

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/rpc/frontend"
)

// connection is what the services remember about a client connection.
type connection struct {
	serving.Connection
	retries retryTracker
	// watchTurn belongs to sendInTurn.
	watchTurn sync.Mutex
	// streamWindow and loginWindow belong to redirectIfBlocked and rejectDeferredWatch.
	streamWindow, loginWindow frontend.RetryWindow
	// outageClient belongs to getHold.
	outageClient atomic.Pointer[outageClient]
	// minLeaseTTL is set by recordLeaseTTL, or 0.
	minLeaseTTL atomic.Int64
	// leftGroup is the clientGroup in whose hold a trial of this connection has left, or whose check has found a single endpoint, or nil.
	leftGroup atomic.Pointer[clientGroup]
	// rejectedWatches belongs to delayReturningWatch.
	rejectedWatches rejectedWatches
	// holdEndTime belongs to callHold.rejectRetry.
	holdEndTime atomic.Pointer[time.Time]
	// queuedCall belongs to recordQueuedCall.
	queuedCall atomic.Pointer[queuedCall]
}

func (s *Server) newConnection(accepted *frontend.Connection) *connection {
	conn := new(connection)
	conn.Initialize(accepted, s.frontend, s.clients)
	return conn
}

func (s *Server) newConnectionContext(conn *frontend.Connection) context.Context {
	return context.WithValue(context.Background(), connectionKey{}, s.newConnection(conn))
}

func (s *Server) newHTTPContext(ctx context.Context, accepted *frontend.Connection) (context.Context, *serving.Connection) {
	conn := s.newConnection(accepted)
	return context.WithValue(ctx, connectionKey{}, conn), &conn.Connection
}

type connectionKey struct{}

// getConnection returns the client connection of a gRPC call. It is nil for
// calls from the gateway and from peers.
func getConnection(ctx context.Context) *connection {
	conn, _ := ctx.Value(connectionKey{}).(*connection)
	return conn
}
