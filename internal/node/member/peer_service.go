package member

import (
	"context"

	"steadykv.example/steadykv/internal/peer/transport"
)

// PeerCall passes request to the response function of peer's StartPeerService.
type PeerCall func(ctx context.Context, peer uint64, request []byte) ([]byte, error)

// StartPeerService waits until the member belongs to a cluster. From then until it stops, answer gets
// the peers' requests to service.
func (m *Member) StartPeerService(ctx context.Context, service transport.Service, response func(request []byte) ([]byte, error)) (PeerCall, error) {
	select {
	case <-m.started:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	n := m.node.Load()
	go func() { _ = n.servePeerCalls(m.ctx, service, response) }()
	return n.newPeerClient(service, peerCallTimeout).call, nil
}

// IsLoading reports whether the data directory has yet to be opened.
func (m *Member) IsLoading() bool { return m.identity.Load() == nil }
