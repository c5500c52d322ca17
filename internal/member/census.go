package member

import (
	"context"

	"steadykv/internal/transport"
)

// CensusCall passes request to the answer function of peer's StartCensus.
type CensusCall func(ctx context.Context, peer uint64, request []byte) ([]byte, error)

// StartCensus waits until the member belongs to a cluster. From then until it stops, answer gets
// the peers' requests about its clients. Release 0.2.0 refuses a CensusCall, and logs nothing.
func (m *Member) StartCensus(ctx context.Context, answer func(request []byte) ([]byte, error)) (CensusCall, error) {
	select {
	case <-m.started:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	n := m.node.Load()
	go func() { _ = n.servePeerCalls(m.ctx, transport.ServiceCensus, answer) }()
	return n.newPeerClient(transport.ServiceCensus, peerCallTimeout).call, nil
}

// IsLoading reports whether the data directory has yet to be opened.
func (m *Member) IsLoading() bool { return m.identity.Load() == nil }
