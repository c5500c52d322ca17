package member

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/peer/transport"
)

// messageReserveBytes holds what can share a peer message with a command: the rest of its
// batch (256 KiB), other entries of its append (1 MiB), earlier frames (1 MiB) and headers.
const messageReserveBytes = 3 << 20

// checkCommandSize rejects a command that a peer could not receive. A request's
// size does not bound it: small operations are several times larger in the log.
func (n *node) checkCommandSize(command state.Command) error {
	const maxBytes = transport.MaxMessageBytes - messageReserveBytes
	if len(command) <= maxBytes {
		return nil
	}
	n.logger.Warn("refused a request whose log entry is too large", "bytes", len(command), "max_bytes", maxBytes)
	return rpctypes.ErrGRPCRequestTooLarge
}
