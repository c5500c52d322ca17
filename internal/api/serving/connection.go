package serving

import (
	"time"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/rpc/frontend"
)

// Connection is a client connection and the memory that it holds.
type Connection struct {
	*frontend.Connection
	Account  admission.Account
	frontend *frontend.Frontend
	// pipelineStartTime is the earliest arrival of the latest HTTP/1 request to the gateway that was not pipelined, or zero.
	pipelineStartTime time.Time
}

// Initialize must precede any use of c.
func (c *Connection) Initialize(accepted *frontend.Connection, owner *frontend.Frontend, clients *admission.Clients) {
	c.Connection, c.frontend = accepted, owner
	c.Account.Initialize(clients, c)
}

// Evict implements admission.Link.
func (c *Connection) Evict(cause error) {
	c.frontend.LogWarning("closing the connection of a stalled client", c.RemoteAddr(), cause)
	c.Reset()
}
