package transport

import (
	"context"
	"crypto/tls"
	"net"
)

// Transport is one member's end of all peer links. It is safe for concurrent use.
type Transport struct{}

// New binds the listeners of config and starts accepting connections.
func New(config Config) (*Transport, error) { panic("unimplemented") }

// Addresses returns the bound TCP addresses: those of Config.Listeners, then
// those of Config.ListenURLs.
func (t *Transport) Addresses() []net.Addr { panic("unimplemented") }

// SetIdentity starts sessions in a transport that was created without an ID.
func (t *Transport) SetIdentity(id, clusterID uint64, handler Handler) { panic("unimplemented") }

// SetPeers replaces the peer URLs by member ID. It does not block, and ignores
// the local ID. A member of the same cluster that is not listed may still
// connect, so that a member with an outdated configuration hears its leader.
func (t *Transport) SetPeers(peerURLs map[uint64][]string) { panic("unimplemented") }

// SetRemoved replaces the IDs of removed members. Their sessions end, and their
// connections are refused with RejectionRemoved.
func (t *Transport) SetRemoved(ids []uint64) { panic("unimplemented") }

// Send queues one message, the concatenation of parts, on the sequenced channel.
// Delivery is reliable and ordered while the session lasts. Send does not
// block. It returns false if there is no session, the queue is full, or the
// message is empty or exceeds MaxMessageBytes. The bytes are retained and must not
// change afterwards; they may be shared between peers. The parts slice itself
// is not retained.
func (t *Transport) Send(to uint64, parts ...[]byte) bool { panic("unimplemented") }

// SendDatagram sends up to MaxDatagramBytes unreliably, never behind sequenced
// data. It does not block or retain message.
func (t *Transport) SendDatagram(to uint64, message []byte) { panic("unimplemented") }

// GetLinkStats describes the link to peer.
func (t *Transport) GetLinkStats(peer uint64) LinkStats { panic("unimplemented") }

// Listen returns the listener for service. Its connections come from members of
// the same cluster.
func (t *Transport) Listen(service Service) net.Listener { panic("unimplemented") }

// Dial opens a connection to service on peer.
func (t *Transport) Dial(ctx context.Context, peer uint64, service Service) (net.Conn, error) {
	panic("unimplemented")
}

// Query returns the result of Config.Discover on the member at peerURL.
func (t *Transport) Query(ctx context.Context, peerURL string) ([]byte, error) {
	panic("unimplemented")
}

// Query is Transport.Query for a caller that has no Transport.
func Query(ctx context.Context, peerURL string, clientTLS *tls.Config) ([]byte, error) {
	panic("unimplemented")
}

// SetFault replaces the injected link fault.
func (t *Transport) SetFault(fault LinkFault) { panic("unimplemented") }

// Close ends all sessions and connections. No Handler call follows its return.
func (t *Transport) Close() error { panic("unimplemented") }
