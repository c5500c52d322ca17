package api

import (
	"context"

	"steadykv/internal/frontend"
)

// connection is what the services remember about a client connection.
type connection struct {
	*frontend.Connection
	backlog responseBacklog
	retries retryTracker
}

func newConnectionContext(conn *frontend.Connection) context.Context {
	return context.WithValue(context.Background(), connectionKey{}, &connection{Connection: conn})
}

type connectionKey struct{}

// getConnection returns the client connection of a gRPC call. It is nil for
// calls from the gateway and from peers.
func getConnection(ctx context.Context) *connection {
	conn, _ := ctx.Value(connectionKey{}).(*connection)
	return conn
}
