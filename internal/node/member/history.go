package member

import (
	"context"

	"steadykv.example/steadykv/internal/peer/transport"
)

// serveHistory answers the peers whose watches need history that they cannot read.
func (n *node) serveHistory(ctx context.Context) error {
	return n.servePeerCalls(ctx, transport.ServiceHistory, n.hub.ServeRemote)
}

// newHistoryFetcher returns the client of serveHistory.
func (n *node) newHistoryFetcher() func(context.Context, []byte) ([]byte, error) {
	client := n.newPeerClient(transport.ServiceHistory, peerCallTimeout)
	return func(ctx context.Context, request []byte) ([]byte, error) {
		return n.steps.FetchHistory(func(peer uint64) ([]byte, error) { return client.call(ctx, peer, request) })
	}
}
