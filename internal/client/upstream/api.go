// Package upstream is the client of the cluster in a proxy or the Go package. It is connected to two members, sends each
// call to a fast one and a copy to the other once the call is late, and applies each write at most once.
package upstream

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/rpc/grpcclient"
)

var (
	// ErrClosed ends the calls and routes of a closed Cluster.
	ErrClosed = status.Error(codes.Unavailable, "steadykv: the proxy is stopping")
	// ErrMoved is the cause of a Route's context whose streams should continue on a new Route.
	ErrMoved = status.Error(codes.Unavailable, "steadykv: the proxy has left the member of this stream")
)

// Config holds the parameters of New.
type Config struct {
	// Endpoints are client URLs, or host:port, which uses TLS if TLS is not nil.
	Endpoints []string
	// GetEndpoints, unless it is nil, replaces Endpoints whenever it reports a change. It is called
	// before each call, route and dial, never concurrently, and must not use the Cluster.
	GetEndpoints func() (endpoints []string, hasChanged bool)
	// TLS configures the connections to https endpoints. It may be shared among Clusters.
	TLS *tls.Config
	// GetAuthorities, unless it is nil, replaces the RootCAs of TLS for each new connection.
	GetAuthorities func() *x509.CertPool
	// Handshake, unless it is nil, replaces TLS for all endpoints.
	Handshake func(ctx context.Context, authority string, conn net.Conn) (net.Conn, error)
	// WaitsForMember lets a call without a deadline wait for a member for as long as it takes, as in gRPC, and not only 10 s.
	WaitsForMember bool
	// PresumesRestore takes any other cluster that cannot report its origin, such as etcd, for a restored one, whatever its revision.
	PresumesRestore bool
	// OrdersProxies keeps a write that was abandoned at one proxy from following a write at another proxy or a member.
	OrdersProxies bool
	// Dial replaces net.Dialer, unless it is nil.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// RefreshInterval is the mean period of reading the membership and checking idle connections. 0 means 90 s.
	RefreshInterval time.Duration
	// CountWatches, unless it is nil, estimates the watches on all routes, which a move creates again.
	CountWatches func() int
	// IsLocal, unless it is nil, is the argument of hedging.Policy.PreferLocalMember.
	IsLocal func(url string) bool
	// ProxyID is requestid.Proxy.ID.
	ProxyID uint64
	// Zone is the argument of hedging.Policy.PreferZone.
	Zone string
	// Logger may be nil.
	Logger *slog.Logger
}

// Metadata is what a member is told about the caller. No other header field is passed on.
type Metadata struct {
	Token          string
	RequiresLeader bool
	// ClientAddress is empty unless the caller has a TCP connection to the proxy.
	ClientAddress string
	// RejectedCount is the value of requestid.RejectedCountKey.
	RejectedCount int64
	// AcceptsProof is set for a login or a watch stream of clientv3, whose token may carry a login proof.
	AcceptsProof bool
	// CanLogIn is set if the caller is known to replace an expired token, and to resume its streams. It is not sent.
	CanLogIn bool
	// Fields is a result of ConvertMetadata.
	Fields []hpack.HeaderField
}

// CanAcceptProof reports whether clientv3's calls of method have Metadata.AcceptsProof.
func CanAcceptProof(method string) bool {
	return method == pb.Auth_Authenticate_FullMethodName || method == pb.Watch_Watch_FullMethodName
}

// Request is a unary call.
type Request struct {
	// Method is the full name of an etcd method.
	Method   string
	Metadata Metadata
	// Body is the encoded request. It is not used after Call has returned.
	Body []byte
	// ClientID, unless it is the zero value, is that of requestid.ClientIDKey. It is the ID of a write, or of a change of users or alarms.
	ClientID requestid.ID
	// IsLight is hedging.Call.IsLight.
	IsLight bool
	// OnAbandon, if not nil, runs before a write is sent. Its argument keeps that write from taking effect after any that
	// starts later. Call does so itself when it returns, which may be too late for a caller that has moved on.
	// The argument may run once the context of Call has ended, on any goroutine, and does not block.
	OnAbandon func(abandon func())
	// ReserveResponse, if not nil, runs on the caller's goroutine before a response that exceeds
	// UnreservedResponseBytes is buffered. It may block, and its error ends the call. The sum of
	// its arguments covers what the call holds.
	ReserveResponse func(byteCount int) error
	// Priority, if not nil, is set when a write with a request ID succeeds.
	Priority *requestid.Priority
}

// UnreservedResponseBytes is what a copy or stream can buffer before its caller reads or reserves it.
// The streams of one connection whose callers read quickly share another 32 MiB.
const UnreservedResponseBytes = grpcclient.StreamWindowBytes

// Encoded is a message that SendMsg and RecvMsg of a Route's stream do not convert; they
// also take a proto.Message. After RecvMsg, Data is valid until the next RecvMsg.
type Encoded struct {
	Data []byte
	// Reserve is to RecvMsg what Request.ReserveResponse is to Call. After its error, the caller ends the stream's context.
	Reserve func(byteCount int) error
}

// Statistics holds the counters of a Cluster, and its current state.
type Statistics struct {
	// HedgedCopies were sent because a call was late, and count against the budget. FailoverCopies
	// were sent because a member was unresponsive, rejected the call or lost its connection.
	Calls, HedgedCopies, FailoverCopies uint64
	// UnknownOutcomes counts the writes that ended with "request timed out".
	UnknownOutcomes uint64
	SessionsOpened  uint64
	// Dials counts connection attempts, and Switches the changes of the member that gets the calls.
	Dials, Switches uint64
	// StreamMoves counts the streams that left a member.
	StreamMoves uint64
	// Pings and Probes count the requests that only measure a member.
	Pings, Probes uint64
	// HasRequestIDs is false while the cluster is known to lack request IDs.
	HasRequestIDs bool
	// IsDisplaced is hedging.Policy.IsDisplaced.
	IsDisplaced bool
	// Endpoints are those of the established connections, starting with the one that gets the calls.
	Endpoints []string
}
