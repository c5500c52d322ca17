package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"time"
)

const (
	// maxPendingHandshakes bounds the connections that are not yet authenticated.
	// The oldest is closed for each further one, so idle ones cannot exclude a peer.
	maxPendingHandshakes = 256
	acceptRetryInterval  = 100 * time.Millisecond
)

// runAcceptor serves listener until it is closed. serverTLS may be nil.
func (t *Transport) runAcceptor(listener net.Listener, serverTLS *tls.Config) {
	var recent [maxPendingHandshakes]*peerSocket
	for count := 0; ; count++ {
		conn, err := listener.Accept()
		if err != nil {
			if t.ctx.Err() != nil || errors.Is(err, net.ErrClosed) {
				return
			}
			t.logLimiter.Do(func() { t.logger.Warn("cannot accept a peer connection", "error", err) })
			time.Sleep(acceptRetryInterval)
			continue
		}
		socket := newPeerSocket(conn)
		slot := &recent[count%maxPendingHandshakes]
		if *slot != nil && !(*slot).isAuthenticated.Load() {
			(*slot).Close()
		}
		*slot = socket
		t.tasks.Go(func() { t.serveConnection(socket, serverTLS) })
	}
}

func (t *Transport) serveConnection(socket *peerSocket, serverTLS *tls.Config) {
	stream := net.Conn(socket)
	if serverTLS != nil {
		stream = tls.Server(socket, serverTLS)
	}
	err := runHandshake(t.ctx, socket, stream, func(socket *peerSocket, stream net.Conn) error {
		var request handshakeRequest
		err := readRequest(stream, &request)
		t.reportCorruption(socket, err)
		isValid := err == nil
		if isValid {
			err = t.acceptRequest(socket, stream, &request)
		}
		var rejection Rejection
		if errors.As(err, &rejection) {
			// The dialer may be gone, and the rejection is the more useful error.
			_ = writeResponse(stream, &request, handshakeResponse{rejection: rejection})
			if isValid {
				t.receiveMismatchedDial(stream, &request, rejection)
			}
		}
		return err
	})
	isRoutine := errors.Is(err, io.EOF) || errors.Is(err, RejectionUnavailable) || errors.Is(err, errBlocked)
	if err != nil && !isRoutine && t.ctx.Err() == nil {
		t.logLimiter.Do(func() {
			t.logger.Warn("rejected a peer connection", "address", socket.RemoteAddr().String(), "reply", err)
		})
	}
}

// acceptRequest completes the handshake, or returns a Rejection unsent.
func (t *Transport) acceptRequest(socket *peerSocket, stream net.Conn, request *handshakeRequest) error {
	if request.purpose == purposeQuery {
		t.queriedURLs.addDigest(request.clusterID)
		response := t.respondToQuery(request)
		if response == nil {
			return RejectionUnavailable
		}
		defer socket.Close()
		return writeResponse(stream, request, handshakeResponse{response: response})
	}
	if t.shaper.isBlocked(inbound, request.from) || t.shaper.isBlocked(outbound, request.from) {
		return errBlocked
	}
	l, err := t.admitPeer(stream, request)
	if err != nil {
		return err
	}
	socket.isAuthenticated.Store(true)
	socket.shaper, socket.peer = t.shaper, request.from
	switch request.purpose {
	case purposeSession:
		return l.acceptSession(socket, stream, request)
	case purposeCallback:
		return l.acceptCallback(socket, stream, request)
	}
	return l.acceptService(socket, stream, request)
}

// respondToQuery returns nil if this member has no response for request.
func (t *Transport) respondToQuery(request *handshakeRequest) []byte {
	switch {
	case request.to == queryKeys:
		return t.peerKeys.respondToQuery()
	case request.to == queryDescription && request.from == dialerJoiner && t.config.DescribeToJoiner != nil:
		return t.config.DescribeToJoiner()
	case request.to == queryDescription && t.config.Describe != nil:
		return t.config.Describe()
	case t.config.Discover != nil:
		return t.config.Discover()
	}
	return nil
}

// admitPeer checks the IDs in request and the key of stream, and returns the dialer's link.
func (t *Transport) admitPeer(stream net.Conn, request *handshakeRequest) (*link, error) {
	rejectsUnlisted := t.config.RejectsUnlisted != nil && t.config.RejectsUnlisted()
	// The IDs come first, because a removed member, whose key no peer reports, must learn of its removal.
	t.mutex.RLock()
	err := t.checkIDs(request, rejectsUnlisted)
	t.mutex.RUnlock()
	if err == nil {
		err = t.peerKeys.verifyDialer(t.ctx, stream, request.from)
	}
	if err != nil {
		return nil, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The membership can change while verifyDialer waits.
	if err := t.checkIDs(request, rejectsUnlisted); err != nil {
		return nil, err
	}
	return t.ensureLink(request.from), nil
}

// checkIDs returns a Rejection or nil. It requires t.mutex.
func (t *Transport) checkIDs(request *handshakeRequest, rejectsUnlisted bool) error {
	identity := t.identity.Load()
	switch {
	case identity == nil || t.ctx.Err() != nil:
		return RejectionUnavailable
	case request.clusterID != identity.clusterID:
		return RejectionCluster
	case t.removed[request.from]:
		return RejectionRemoved
	case request.to != identity.id || request.from == identity.id || request.from == 0:
		return RejectionMember
	case slices.Contains(t.deferred, request.from), rejectsUnlisted && t.peerURLs[request.from] == nil:
		return RejectionUnavailable
	case t.links[request.from] == nil && len(t.links) >= len(t.peerURLs)+maxUnlistedPeers:
		return RejectionUnavailable
	}
	return nil
}
