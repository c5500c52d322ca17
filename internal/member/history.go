package member

import (
	"context"
	"errors"

	"steadykv/internal/transport"
)

// serveHistory answers the peers whose watches need history that they cannot read.
func (n *node) serveHistory(ctx context.Context) error {
	return n.servePeerCalls(ctx, transport.ServiceHistory, n.hub.ServeRemote)
}

// newHistoryFetcher returns the client of serveHistory.
func (n *node) newHistoryFetcher() func(context.Context, []byte) ([]byte, error) {
	client := n.newPeerClient(transport.ServiceHistory, peerCallTimeout)
	return func(ctx context.Context, request []byte) ([]byte, error) {
		peer := n.replica.SelectForwardTarget(true)
		if peer == 0 {
			return nil, errors.New("no reachable peer has complete history")
		}
		return client.call(ctx, peer, request)
	}
}
