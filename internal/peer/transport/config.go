// Package transport connects the members of a cluster. Each pair of members
// shares one session, which is established ahead of time over TCP and carries
// unreliable datagrams and a sequenced, loss-tolerant channel. Services get
// separate TCP connections on the same port. See journal/peer-transport.md.
package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"steadykv.example/steadykv/internal/base/pool"
)

const (
	// MaxMessageBytes is the largest message that Send accepts.
	MaxMessageBytes = 64 << 20
	// MaxDatagramBytes is the largest message that SendDatagram accepts.
	MaxDatagramBytes = 1200
	// DefaultMaxQueuedBytes is the default of Config.MaxQueuedBytes.
	DefaultMaxQueuedBytes = 64 << 20
)

// ErrClosed is returned by calls on a closed Transport.
var ErrClosed = errors.New("transport is closed")

// Handler receives a Transport's events. Its methods are called concurrently
// and must not block. They may call Send, SendDatagram and GetLinkStats.
type Handler interface {
	// HandleMessage delivers a datagram or the next sequenced message. The
	// handler owns message.
	HandleMessage(from uint64, message *pool.Buffer)
	// FinishDelivery follows one or more calls of HandleMessage, on their goroutine and before it waits for
	// more input. The Transport holds no lock of a link, and reads nothing more from that socket meanwhile.
	FinishDelivery()
	// HandleReset reports that a new session with peer is established. Messages
	// sent before it, in either direction, may have been lost. It precedes the
	// session's first HandleMessage, and follows the previous session's last.
	HandleReset(peer uint64)
	// HandleRejection reports that peer rejected a session. It is called when the
	// reason changes, not for every attempt.
	HandleRejection(peer uint64, reason Rejection)
}

// Rejection is the reason for which a member rejects a connection.
type Rejection byte

// The values are part of the handshake format.
const (
	// RejectionVersion means that the protocol versions are incompatible.
	RejectionVersion Rejection = iota + 1
	// RejectionCluster means that the members have different cluster IDs.
	RejectionCluster
	// RejectionRemoved means that the dialer was removed from the cluster.
	RejectionRemoved
	// RejectionMember means that the URL belongs to a member with another ID.
	RejectionMember
	// RejectionUnavailable is temporary: the member has no identity yet, or does
	// not offer the service. It is not reported to the Handler.
	RejectionUnavailable
	// RejectionCertificate means that the dialer may be a client. See peer_keys.go.
	RejectionCertificate
)

// Error describes the rejection from the dialer's point of view.
func (r Rejection) Error() string {
	switch r {
	case RejectionVersion:
		return "the peer uses an incompatible protocol version"
	case RejectionCluster:
		return "cluster ID mismatch: the peer belongs to another cluster"
	case RejectionRemoved:
		return "this member has been permanently removed from the cluster"
	case RejectionMember:
		return "member ID mismatch: the peer URL belongs to another member"
	case RejectionUnavailable:
		return "the peer is not accepting this connection yet"
	case RejectionCertificate:
		return "the dialer's certificate may also be valid for clients, and no member at a peer URL that the acceptor knows has reported its key; " +
			"if it is a member's, list all members' common names in the acceptor's --peer-cert-allowed-cn, " +
			"or, if the peers have a separate authority, add its chain up to the root to --peer-trusted-ca-file"
	}
	return fmt.Sprintf("unknown rejection %d", byte(r))
}

// Config holds the parameters of New.
type Config struct {
	// ReusesPorts sets SO_REUSEPORT on the TCP listeners.
	ReusesPorts bool
	// WaitForTurn, if not nil, precedes each read from a peer except ReceivePending's. It must return once done is closed.
	WaitForTurn func(done <-chan struct{})
	// ID and ClusterID may both be 0 until SetIdentity. Until then the transport
	// only answers and sends discovery queries.
	ID, ClusterID uint64
	// ListenURLs are the http:// or https:// URLs to bind, for TCP and UDP.
	ListenURLs []string
	// Listeners are already bound TCP listeners, which the transport takes over.
	// They use TLS if ServerTLS is set. UDP is bound to the same addresses.
	Listeners []net.Listener
	// ServerTLS is used for https:// listeners, and ClientTLS to dial https://
	// peers. If ClientTLS is set, http:// peers are rejected.
	ServerTLS, ClientTLS *tls.Config
	// GetAuthorities, if set, replaces the RootCAs of ClientTLS at each dial.
	GetAuthorities func() *x509.CertPool
	// MayBeClient, if set, reports whether a dialer's verified certificate could be a client's, so that its key must be a peer's.
	MayBeClient func(tls.ConnectionState) bool
	// Handler may be nil until SetIdentity.
	Handler Handler
	// Discover returns the response to a Query. Nil, or a nil result, rejects the
	// query with RejectionUnavailable.
	Discover func() []byte
	// Describe, if set, replaces Discover for Transport.Query, and returns the Description of this member's MismatchedDials.
	Describe func() []byte
	// DescribeToJoiner, if set, replaces Describe for Transport.QueryAsJoiner. It may block.
	DescribeToJoiner func() []byte
	// RejectsUnlisted, if set, reports whether the dials of members that SetPeers did not list are rejected, and go to MismatchedDials.
	RejectsUnlisted func() bool
	// IgnoresDial, if set, reports whether a dial that expects this member of this cluster is omitted from MismatchedDials.
	IgnoresDial func(clusterID, expectedID uint64) bool
	// LocalAddress, if valid, is the source address of TCP connections to addresses of its family.
	LocalAddress netip.Addr
	// MaxQueuedBytes bounds the unacknowledged sequenced messages for each peer.
	MaxQueuedBytes int
	// DisableUDP makes all traffic use TCP, as when a firewall blocks UDP.
	DisableUDP bool
	// Logger and Registerer are optional.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Service identifies a kind of separate TCP connection between members.
type Service byte

// The values are part of the handshake format.
const (
	// ServiceCatchUp carries state transfers, at low priority.
	ServiceCatchUp Service = iota + 1
	// ServiceForward carries proxied client calls.
	ServiceForward
	// ServiceHistory carries watch history that a member has not backfilled.
	ServiceHistory
	// ServiceValues carries copies of values that are corrupted on a member.
	ServiceValues
	// ServiceQuota tells how near a member is to its quota.
	ServiceQuota
	// ServiceConnectionCounts carries the counts of a member's clients.
	ServiceConnectionCounts
	// ServiceTokens carries the extensions of simple tokens.
	ServiceTokens
	// ServiceIdleWatches carries the records from which idle watches resume after a compaction.
	ServiceIdleWatches
	// ServiceProofKeys carries the keys of login proofs.
	ServiceProofKeys
	// ServiceLoad carries the load of a member by prefix, user or address.
	ServiceLoad
)

// Mode says which protocols a link can use.
type Mode string

const (
	// ModeDown means that there is no session, or that the peer is unresponsive.
	ModeDown Mode = "down"
	// ModeUDP means that UDP works, so the link tolerates packet loss.
	ModeUDP Mode = "udp"
	// ModeTCP means that UDP is blocked or delivers less than TCP, and all traffic uses TCP.
	ModeTCP Mode = "tcp"
)

// LinkStats describes the link to one peer.
type LinkStats struct {
	Mode Mode `json:"mode"`
	// MasksLoss is set in ModeUDP. Without it, packet loss causes TCP's delays.
	MasksLoss bool `json:"masks_loss"`
	// PacketBytes is the largest UDP payload that the path delivers, or 0 outside ModeUDP.
	PacketBytes int `json:"packet_bytes"`
	// IsDegraded is set while loss has moved the sequenced channel to UDP.
	IsDegraded bool `json:"is_degraded"`
	// RoundTrip is the smoothed round-trip time, or 0 before the first sample.
	RoundTrip time.Duration `json:"round_trip"`
	// OldestUnacknowledged is the time since Send accepted the oldest message
	// that the peer has not acknowledged, or 0 if there is none. Delayed
	// acknowledgements add up to 10 ms on a healthy link.
	OldestUnacknowledged time.Duration `json:"oldest_unacknowledged"`
	// QueuedBytes is the size of all unacknowledged messages.
	QueuedBytes int `json:"queued_bytes"`
	// RetransmittedPackets counts UDP retransmissions in the current session.
	RetransmittedPackets uint64 `json:"retransmitted_packets"`
}

// LinkFault shapes a transport's traffic in process, for tests that cannot
// change the network. The zero value is a healthy link.
type LinkFault struct {
	// LossIn and LossOut are packet loss probabilities in [0, 1]. UDP packets are
	// dropped, and TCP data is delayed as by a retransmission timeout.
	LossIn  float64 `json:"loss_in,omitempty"`
	LossOut float64 `json:"loss_out,omitempty"`
	// BurstLength is the mean number of consecutive packets lost, if above 1.
	BurstLength float64 `json:"burst_length,omitempty"`
	// CorruptionIn and CorruptionOut are the probabilities that one bit of a packet, UDP or TCP, is inverted.
	CorruptionIn  float64 `json:"damage_in,omitempty"`
	CorruptionOut float64 `json:"damage_out,omitempty"`
	// Delay is added to outgoing traffic.
	Delay time.Duration `json:"delay,omitempty"`
	// BytesPerSecond caps the outgoing traffic to all peers together, and
	// likewise the incoming traffic.
	BytesPerSecond int64 `json:"bytes_per_second,omitempty"`
	// Peers limits the fields above to these members. Empty means all.
	Peers []uint64 `json:"peers,omitempty"`
	// BlockedIn and BlockedOut list members from which, and to which, nothing
	// passes. ID 0 stands for all members.
	BlockedIn  []uint64 `json:"blocked_in,omitempty"`
	BlockedOut []uint64 `json:"blocked_out,omitempty"`
}
