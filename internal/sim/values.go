package sim

import (
	"errors"
)

// valuePeers implements mvcc.Peers.
type valuePeers struct{ *process }

func (p valuePeers) ListPeers() (ids []uint64, isComplete bool) { return p.replica.ListPeers() }

func (p valuePeers) FetchValues(id uint64, request []byte) ([]byte, error) {
	peer := p.getHost(id)
	if !p.canCall(peer) {
		return nil, errors.New("the peer is unreachable")
	}
	p.count("values requested from a peer")
	return peer.process.machine.Store().ServeValues(request)
}
