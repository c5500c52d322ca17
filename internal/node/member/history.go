package member

import (
	"context"
	"errors"

	"steadykv.example/steadykv/internal/peer/transport"
)

// serveHistory answers the peers whose watches need history that they cannot read.
func (n *node) serveHistory(ctx context.Context) error {
	return n.servePeerCalls(ctx, transport.ServiceHistory, n.hub.ServeRemote)
}

// newHistoryFetcher returns the client of serveHistory.
func (n *node) newHistoryFetcher() func(context.Context, []byte) ([]byte, error) {
	client := n.newPeerClient(transport.ServiceHistory, peerCallTimeout)
	return func(ctx context.Context, request []byte) (response []byte, err error) {
		err = errors.New("no reachable peer serves history")
		for _, peer := range n.replica.ListHistorySources() {
			if response, err = client.call(ctx, peer, request); err == nil {
				break
			}
		}
		return response, err
	}
}
