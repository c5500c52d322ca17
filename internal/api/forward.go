package api

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/api/gateway"
	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/node/member"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

const (
	// endsOnCloseKey marks a watch stream that a member forwards or relays. When the forwarding
	// member closes its half, the peer finishes the stream as it would its own.
	endsOnCloseKey = "steadykv-ends-on-close"
	// forwardTimeout bounds a forwarded unary call whose peer stops answering.
	// It exceeds the peer's own request timeout.
	forwardTimeout = 10 * time.Second
	// forwardProgressTimeout bounds the wait for the end of a stream with endsOnCloseKey.
	forwardProgressTimeout = 500 * time.Millisecond
	// Pings end the forwarded streams of a peer that has become unresponsive. The interval is gRPC's minimum.
	peerPingInterval   = 10 * time.Second
	peerConnectTimeout = 2 * time.Second
	peerRedialDelay    = 200 * time.Millisecond
)

// credentials is what a caller presented. Token is not verified yet.
type credentials struct {
	Token string
	// CommonName is empty without --client-cert-auth.
	CommonName string
	// IgnoresExpiry is set by verifiedTokenKey.
	IgnoresExpiry bool
}

// getCredentials returns the credentials of the original caller of a gRPC,
// gateway or forwarded call.
func (s *backend) getCredentials(ctx context.Context) credentials {
	presented := credentials{Token: serving.GetToken(ctx)}
	if presented.Token != "" && getConnection(ctx) == nil {
		presented.IgnoresExpiry = grpcserver.GetMetadata(ctx).Get(verifiedTokenKey) != ""
	}
	if !s.config.ClientTLS.RequireClientCert {
		return presented
	}
	if conn := getConnection(ctx); conn != nil {
		presented.CommonName = conn.GetCommonName()
	} else {
		presented.CommonName = grpcserver.GetMetadata(ctx).Get(gateway.CommonNameKey)
	}
	return presented
}

// forwarder holds the gRPC connections to each peer that was a forwarding target.
type forwarder struct {
	member *member.Member
	// recallLimiter paces the ends of forwarded streams once the member serves again, or their target does not.
	// Without recallMutex, concurrent callers would move its clock back and exceed its rate.
	recallLimiter *rate.Limiter
	recallMutex   sync.Mutex

	mutex sync.Mutex
	peers map[peerKey]*grpc.ClientConn
}

// peerKey gives watches their own connection, with small windows, because each slow client's stream fills its window.
type peerKey struct {
	id           uint64
	isForWatches bool
}

// getPeer returns the best peer that serves clients itself, and a connection to it. Peers
// with complete history rank first.
func (f *forwarder) getPeer(isForWatches bool) (uint64, *grpc.ClientConn, error) {
	id := f.member.SelectForwardTarget(false)
	if id == 0 {
		return 0, nil, apierror.ErrRedirect
	}
	peer, err := f.getConnection(peerKey{id, isForWatches})
	return id, peer, err
}

func (f *forwarder) getConnection(key peerKey) (*grpc.ClientConn, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.peers[key] == nil {
		options := []grpc.DialOption{
			grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: peerPingInterval, Timeout: peerConnectTimeout}),
			grpc.WithConnectParams(grpc.ConnectParams{
				MinConnectTimeout: peerConnectTimeout,
				Backoff:           backoff.Config{BaseDelay: peerRedialDelay, MaxDelay: peerRedialDelay, Multiplier: 1},
			}),
		}
		if key.isForWatches {
			options = append(options, grpc.WithStaticStreamWindowSize(gateway.WindowBytes))
		}
		peer, err := serving.NewInternalClient(codec{}, func(ctx context.Context, _ string) (net.Conn, error) { return f.member.DialForward(ctx, key.id) }, options...)
		if err != nil {
			return nil, err
		}
		f.peers[key] = peer
	}
	return f.peers[key], nil
}

func (f *forwarder) close() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, peer := range f.peers {
		peer.Close()
	}
}

// delegateCredentials returns a context in which calls to a peer, or over the
// gateway's pipe, have the credentials of the caller in ctx.
func (s *backend) delegateCredentials(ctx context.Context) context.Context {
	presented, outgoing := s.getCredentials(ctx), metadata.MD{}
	if presented.Token != "" {
		outgoing.Set(rpctypes.TokenFieldNameGRPC, auth.RemoveProof(presented.Token))
	}
	if presented.IgnoresExpiry {
		outgoing.Set(verifiedTokenKey, "1")
	}
	if presented.CommonName != "" {
		outgoing.Set(gateway.CommonNameKey, presented.CommonName)
	}
	return metadata.NewOutgoingContext(ctx, outgoing)
}

// isForwarded reports whether the caller is a member, which finds another route after a rejection.
func (c *call) isForwarded() bool {
	return c.origin == originPeer || c.origin == originGateway && grpcserver.GetMetadata(c.ctx).Get(endsOnCloseKey) != ""
}

// forward lets a peer serve the call, or sets c.session. A call is forwarded at most once.
func (c *call) forward() error {
	if c.isForwarded() {
		return apierror.ErrRedirect
	}
	peerID, peer, err := c.server.forwarder.getPeer(c.isWatch())
	switch {
	case err != nil:
	case c.method.fullName == pb.Lease_LeaseKeepAlive_FullMethodName:
		c.session = newKeepAliveSession(c)
	case c.isWatch() && (!c.isResumedByCaller() || c.pinTime != nil):
		// A static JWT can expire before the stream must leave that peer, and its client cannot resume it then.
		c.session = newRelayedWatch(c, nil)
	case c.method.unaryHandler != nil:
		return getCallMemory(c.ctx).runInTurn(func() error { return c.forwardEncoded(peerID, peer) })
	default:
		return c.forwardEncoded(peerID, peer)
	}
	return err
}

// forwardEncoded proxies the call to peer without decoding it. Its only bidirectional
// calls are watches of clientv3, which the peer finishes before they end.
func (c *call) forwardEncoded(peerID uint64, peer *grpc.ClientConn) error {
	if err := c.reserveForwardedResponse(); err != nil {
		return err
	}
	ctx := c.server.delegateCredentials(c.ctx)
	if c.method.fullName == pb.Auth_Authenticate_FullMethodName {
		// The request has the password itself, so the token's login proof reveals nothing more.
		ctx = metadata.NewOutgoingContext(ctx, metadata.Pairs(rpctypes.TokenFieldNameGRPC, c.server.getCredentials(c.ctx).Token, loginSourceKey, parseSource(getClientAddress(c.ctx)).String()))
	}
	if c.method.isAdministrative || c.method.unaryHandler != nil && getCallMemory(c.ctx).fairCall.DeletesRange {
		// The peer logs these.
		ctx = metadata.AppendToOutgoingContext(ctx, requestid.ClientAddressKey, c.getClient(&getCallMemory(c.ctx).callAdmission).Peer.String())
	}
	if serving.IsClientV3(c.ctx) {
		ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataClientAPIVersionKey, serving.GetForwardedClientVersion(c.ctx))
	}
	if c.isWatch() {
		ctx = markForwardedWatch(context.WithoutCancel(ctx))
	}
	var cancel context.CancelFunc
	if c.method.unaryHandler != nil {
		ctx, cancel = context.WithTimeout(ctx, forwardTimeout)
		ctx = c.forwardWriteOrder(ctx, peerID)
	} else {
		ctx, cancel = context.WithCancel(ctx)
	}
	defer cancel()
	stopCancellation := context.AfterFunc(c.ctx, cancel)
	upstream, err := peer.NewStream(ctx, &c.method.stream, c.getCalledMethod())
	stopCancellation()
	if err != nil {
		// No request was sent, so it cannot commit.
		return apierror.ErrRedirect
	}
	c.server.counters.forwarded.Add(1)
	var isRecalled atomic.Bool
	if c.method.stream.ClientStreams {
		shared := &sharedStream{ClientStream: upstream}
		go c.forwardRequests(shared, cancel)
		go func() {
			c.waitForRecall(ctx, peerID)
			isRecalled.Store(true)
			time.AfterFunc(forwardProgressTimeout, cancel)
			_ = shared.CloseSend()
		}()
		reserving := &reservingStream{ClientStream: upstream, ctx: ctx, call: c}
		defer reserving.releaseResponse()
		upstream = reserving
	} else {
		// RecvMsg reports a failure of SendMsg with its status.
		_ = upstream.SendMsg(&c.request)
	}
	for hasSent := false; ; hasSent = true {
		var response encodedMessage
		if err := upstream.RecvMsg(&response); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil && isRecalled.Load() {
			return errStreamMoved
		} else if c.method.stream.ClientStreams && errors.Is(err, apierror.ErrRedirect) {
			// forwardRequests has consumed requests, so only the client can repeat the stream.
			return errStreamMoved
		} else if isUpstreamLoss(err) && !hasSent && c.isRange() {
			return apierror.ErrRedirect
		} else if err != nil && c.hasRequestID {
			return convertForwardError(upstream, err)
		} else if err != nil {
			return err
		}
		err := c.SendMsg(&response)
		response.buffer.Free()
		if err != nil || c.method.unaryHandler != nil {
			return c.convertLateError(err)
		}
	}
}

// sharedStream lets two goroutines send on a stream.
type sharedStream struct {
	grpc.ClientStream
	sendMutex sync.Mutex
	isClosed  bool
}

func (s *sharedStream) SendMsg(message any) error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	if s.isClosed {
		return io.EOF
	}
	return s.ClientStream.SendMsg(message)
}

func (s *sharedStream) CloseSend() error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	s.isClosed = true
	return s.ClientStream.CloseSend()
}

func (c *call) isRange() bool {
	return c.method.fullName == pb.KV_Range_FullMethodName || c.method.fullName == pb.KV_RangeStream_FullMethodName
}

// waitForRecall returns once the member serves again, the peer with peerID does not, or the
// call or ctx ends. A stream that stayed forwarded would depend on two members for good.
func (c *call) waitForRecall(ctx context.Context, peerID uint64) {
	for {
		state := c.server.routes.state.Load()
		if decision, _ := c.server.member.GetDecision(); decision.Mode == routing.ModeServe {
			break
		}
		select {
		case <-state.changed:
		case <-c.ctx.Done():
			return
		case <-ctx.Done():
			return
		}
		state = c.server.routes.state.Load()
		if state.mode != routing.ModeServe && state.forwardTarget != peerID && !slices.Contains(state.servingPeers, peerID) {
			break
		}
	}
	f := &c.server.forwarder
	f.recallMutex.Lock()
	defer f.recallMutex.Unlock()
	_ = f.recallLimiter.Wait(c.ctx)
}

func (c *call) forwardRequests(upstream grpc.ClientStream, cancel context.CancelFunc) {
	for {
		var request encodedMessage
		if err := c.receiveEncoded(&request); errors.Is(err, io.EOF) {
			return
		} else if err != nil {
			cancel()
			return
		}
		err := upstream.SendMsg(&request)
		request.buffer.Free()
		if err != nil {
			return
		}
	}
}
