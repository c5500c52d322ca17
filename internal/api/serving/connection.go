package serving

import (
	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/rpc/frontend"
)

// Connection is a client connection and the memory that it holds.
type Connection struct {
	*frontend.Connection
	Account  admission.Account
	frontend *frontend.Frontend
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
