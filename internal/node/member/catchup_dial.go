package member

import (
	"context"
	"errors"
	"net"
	"time"

	"steadykv.example/steadykv/internal/peer/transport"
)

// lossCheckInterval is how often a catch-up over TCP checks the link for loss.
const lossCheckInterval = time.Second

var errLossyLink = errors.New("the link loses too many packets for TCP")

// needsTunnel reports whether a catch-up from peer must use the sequenced channel.
func (n *node) needsTunnel(peer uint64) bool {
	return n.replica.NeedsCatchUpTunnel(peer) && n.transport.GetLinkStats(peer).MasksLoss
}

func (n *node) dialCatchUp(ctx context.Context, peer uint64) (net.Conn, error) {
	if n.needsTunnel(peer) {
		return n.tunnels.Dial(peer)
	}
	connection, err := n.transport.Dial(ctx, peer, transport.ServiceCatchUp)
	if err != nil {
		return nil, err
	}
	return &lossCheckingConnection{Conn: connection, node: n, peer: peer, checkedAt: time.Now()}, nil
}

// lossCheckingConnection fails once the link needs a tunnel, so that the next stream uses one.
type lossCheckingConnection struct {
	net.Conn
	node      *node
	peer      uint64
	checkedAt time.Time
}

func (c *lossCheckingConnection) Read(destination []byte) (int, error) {
	if time.Since(c.checkedAt) >= lossCheckInterval {
		c.checkedAt = time.Now()
		if c.node.needsTunnel(c.peer) {
			return 0, errLossyLink
		}
	}
	return c.Conn.Read(destination)
}

// isFromFedLearner takes a connection of the transport or of a tunnel.
func (n *node) isFromFedLearner(connection net.Conn) bool {
	peerID := connection.(interface{ GetPeerID() uint64 }).GetPeerID()
	return n.replica.GetRaftStatus().Configuration.IsFedLearner(peerID)
}
