package transport

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
)

const (
	// A restarted peer dials at once, so these intervals matter only when it
	// cannot. Failures other than a refused connection cost more, and wait longer.
	minRedialInterval  = 5 * time.Millisecond
	maxRedialInterval  = 100 * time.Millisecond
	slowRedialInterval = 500 * time.Millisecond
)

var errSuperseded = errors.New("the peer connected first")

// link is everything about one peer that outlasts a session. Either member may
// dial, because only one of them may know the other's URLs.
type link struct {
	transport *Transport
	peer      uint64
	handler   Handler
	logger    *slog.Logger
	metrics   linkMetrics
	ctx       context.Context // ends when the peer is removed
	cancel    context.CancelFunc
	wake      chan struct{}
	session   atomic.Pointer[session]
	urls      atomic.Pointer[[]string] // nil if the peer is not in SetPeers
	urlIndex  atomic.Uint32            // advances when a URL fails

	// isSparse and isUnlinked follow SetTopology. The latter is set only by ensureServiceLink.
	isSparse, isUnlinked atomic.Bool
	// sessionSegmentLimit is the maximum segment size for the session's next connection, or 0 for any.
	sessionSegmentLimit atomic.Int32

	// hasDialTimedOut describes the latest dial.
	hasDialTimedOut atomic.Bool

	// delayTolerance is that of the last backgroundPacer, or nil.
	delayTolerance atomic.Pointer[delayTolerance]

	replacements replacementSeries
	callbacks    callbacks

	// deliveryMutex serializes the Handler's calls for this peer.
	deliveryMutex sync.Mutex

	// handshakeMutex orders the installation of connections. It precedes deliveryMutex.
	handshakeMutex     sync.Mutex
	connectionCount    uint64
	isAwaitingResponse bool
}

func formatID(id uint64) string { return strconv.FormatUint(id, 16) }

func (l *link) getSession() *session {
	if s := l.session.Load(); s != nil && s.ctx.Err() == nil {
		return s
	}
	return nil
}

// needsConnection is also true for an unresponsive peer: if its host restarted, or only
// TCP is available and is backing off, a new connection is the fastest recovery.
func (l *link) needsConnection() bool {
	s := l.getSession()
	if s == nil {
		return true
	}
	stats, isConnected := s.getStats()
	return !isConnected || stats.Mode == ModeDown
}

// run dials whenever the link needs a connection.
func (l *link) run() {
	var lastFailure string
	var lastRejection Rejection
	var lastAttempt time.Time
	interval := minRedialInterval
	for l.ctx.Err() == nil {
		if l.urls.Load() == nil || l.isUnlinked.Load() || !l.needsConnection() {
			select {
			case <-l.wake:
			case <-l.ctx.Done():
			}
			continue
		}
		if time.Since(lastAttempt) > 2*slowRedialInterval {
			interval = minRedialInterval
		}
		err := l.dialSession()
		lastAttempt = time.Now()
		interval = min(2*interval, maxRedialInterval)
		var rejection Rejection
		switch {
		case err == nil:
			lastFailure, lastRejection = "", 0
		case l.ctx.Err() != nil, errors.Is(err, errSuperseded), errors.Is(err, RejectionUnavailable), errors.Is(err, errCorrupted):
		case errors.As(err, &rejection):
			interval = slowRedialInterval
			if rejection != lastRejection {
				lastRejection = rejection
				l.logger.Error("a peer rejected the connection", "error", err)
				l.handler.HandleRejection(l.peer, rejection)
			}
		default:
			if !errors.Is(err, syscall.ECONNREFUSED) && !errors.Is(err, errBlocked) {
				interval = slowRedialInterval
			}
			if cause := getRootCause(err).Error(); cause != lastFailure {
				lastFailure = cause
				l.logger.Warn("cannot connect to a peer; retrying", "error", err)
			}
		}
		select {
		case <-time.After(interval):
		case <-l.ctx.Done():
		}
	}
}

// getRootCause strips the wrappers of err, which contain ephemeral ports.
func getRootCause(err error) error {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err
}

// dialSession makes one attempt to establish or resume the session.
func (l *link) dialSession() error {
	l.handshakeMutex.Lock()
	connectionCount := l.connectionCount
	l.handshakeMutex.Unlock()
	return l.dial(l.ctx, int(l.sessionSegmentLimit.Load()), func(socket *peerSocket, stream net.Conn) error {
		request := l.newRequest(purposeSession)
		l.handshakeMutex.Lock()
		current := l.getSession()
		isSuperseded := l.connectionCount != connectionCount || !l.needsConnection()
		l.isAwaitingResponse = !isSuperseded
		l.handshakeMutex.Unlock()
		if isSuperseded {
			return errSuperseded
		}
		if current != nil {
			request.resumeToken = current.encoder.token
		}
		response, err := exchangeHandshake(stream, request)
		if errors.Is(err, RejectionCluster) || errors.Is(err, RejectionUnavailable) {
			defer l.transport.sendDescription(stream)
		}

		l.handshakeMutex.Lock()
		defer l.handshakeMutex.Unlock()
		l.isAwaitingResponse = false
		switch {
		case err != nil:
			return err
		case current == nil || response.token != request.resumeToken:
			if current, err = newSession(l, stream, request.token, response.token, true); err != nil {
				return err
			}
		case current != l.getSession():
			return errSuperseded
		}
		l.installConnection(current, newConnection(socket, stream), true)
		return nil
	})
}

// acceptSession answers a valid session request. It returns a Rejection unsent.
func (l *link) acceptSession(socket *peerSocket, stream net.Conn, request *handshakeRequest) (err error) {
	l.handshakeMutex.Lock()
	defer l.handshakeMutex.Unlock()
	if l.isAwaitingResponse && request.to < request.from {
		// Both members are dialing, and the lower ID's connection wins.
		return RejectionUnavailable
	}
	s := l.getSession()
	if s == nil || s.decoder.token != request.resumeToken {
		if s, err = newSession(l, stream, generateToken(), request.token, false); err != nil {
			return err
		}
	}
	c := newConnection(socket, stream)
	if err := writeResponse(stream, request, handshakeResponse{token: s.decoder.token}); err != nil {
		return err
	}
	l.installConnection(s, c, false)
	return nil
}

// installConnection makes s the session, if it is not already, and attaches c to
// it. It requires handshakeMutex.
func (l *link) installConnection(s *session, c *connection, isDialer bool) {
	l.connectionCount++
	// The session detects silence itself. A failure here recurs on the first read.
	_ = c.socket.SetDeadline(time.Time{})
	c.socket.limitUnsentBytes()
	c.socket.control(disablePacing)
	l.deliveryMutex.Lock()
	defer l.deliveryMutex.Unlock()
	if l.session.Load() == s {
		s.attachConnection(c, isDialer)
		return
	}
	t := l.transport
	t.registerSession(s)
	s.attachConnection(c, isDialer)
	if previous := l.session.Swap(s); previous != nil {
		previous.cancel(nil)
		l.replacements.recordReplacement(time.Now())
	}
	// Entry points of etcd's images wait for this text.
	l.logger.Info("established TCP streaming connection with remote peer", "address", c.socket.RemoteAddr().String(), "tls", s.encoder.aead != nil)
	l.handler.HandleReset(l.peer)
	if s.encoder.aead != nil {
		t.tasks.Go(s.monitorTrust)
	}
	t.tasks.Go(func() {
		s.run()
		if cause := context.Cause(s.ctx); !errors.Is(cause, context.Canceled) {
			l.logger.Warn("ended the session with a peer", "error", cause)
		}
		if l.session.CompareAndSwap(s, nil) {
			l.metrics.masksLoss.Set(0)
		}
		t.unregisterSession(s)
		wait.Notify(l.wake)
	})
}

func (l *link) newRequest(purpose byte) *handshakeRequest {
	identity := l.transport.identity.Load()
	return &handshakeRequest{purpose: purpose, clusterID: identity.clusterID, from: identity.id, to: l.peer}
}
