package frontend

import (
	"bytes"
	"io"
)

// CommandPathPrefix begins the paths that steadykv's own commands request. PortGRPC serves
// them over HTTP too, because those commands get etcdctl's endpoints and the advertised URLs.
const CommandPathPrefix = "/steadykv/"

// IsCommandsOnly reports whether the connection may request only paths with CommandPathPrefix.
func (c *Connection) IsCommandsOnly() bool { return c.listener != nil && c.listener.kind == PortGRPC }

// readCommandPrefix extends prefix, and reports whether the first request's path has CommandPathPrefix.
func (c *Connection) readCommandPrefix() bool {
	rest := make([]byte, len("POST "+CommandPathPrefix)-len(c.prefix))
	_, err := io.ReadFull(c.Conn, rest)
	c.prefix = append(c.prefix, rest...)
	_, path, _ := bytes.Cut(c.prefix, []byte(" "))
	return err == nil && bytes.HasPrefix(path, []byte(CommandPathPrefix))
}
