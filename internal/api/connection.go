package api

import (
	"context"

	"steadykv/internal/admission"
	"steadykv/internal/frontend"
)

// connection is what the services remember about a client connection.
type connection struct {
	*frontend.Connection
	frontend *frontend.Frontend
	account  admission.Account
	retries  retryTracker
}

func (s *Server) newConnection(accepted *frontend.Connection) *connection {
	conn := &connection{Connection: accepted, frontend: s.frontend}
	conn.account.Initialize(s.clients, conn)
	return conn
}

func (s *Server) newConnectionContext(conn *frontend.Connection) context.Context {
	return context.WithValue(context.Background(), connectionKey{}, s.newConnection(conn))
}

// Evict implements admission.Link.
func (c *connection) Evict(cause error) {
	c.frontend.LogWarning("closing the connection of a stalled client", c.RemoteAddr(), cause)
	c.Reset()
}

type connectionKey struct{}

// getConnection returns the client connection of a gRPC call. It is nil for
// calls from the gateway and from peers.
func getConnection(ctx context.Context) *connection {
	conn, _ := ctx.Value(connectionKey{}).(*connection)
	return conn
}
