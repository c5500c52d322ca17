package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/wire"
)

// A member that cannot open connections asks for a callback, in a frame with
// flagCallback whose payload is the service (1 byte) and a random ID (8 bytes).
// The peer dials with purposeCallback and that ID as the resume token, and then
// serves the connection as if it had accepted it. A peer without the service answers
// with such a frame, in which the service is callbackRejection.

const callbackRejection Service = 0

// callbackDelay is how long one direction is tried alone.
const callbackDelay = 500 * time.Millisecond

// maxCallbackDials bounds the concurrent dials for one peer. Further requests are dropped, and time out.
const maxCallbackDials = 32

var errNoCallback = errors.New("no session over which to request a callback")

// callbacks is a link's state for both ends of a callback.
type callbacks struct {
	// isPreferred is set if the last service connection was a callback.
	isPreferred atomic.Bool
	dialCount   atomic.Int32

	mutex   sync.Mutex
	waiting map[uint64]callbackWaiter // by ID
}

type callbackWaiter struct {
	service  Service
	result   chan net.Conn
	canceled <-chan struct{}
	cancel   context.CancelCauseFunc
}

func (c *callbacks) addWaiter(id uint64, waiter callbackWaiter) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.waiting == nil {
		c.waiting = map[uint64]callbackWaiter{}
	}
	c.waiting[id] = waiter
}

func (c *callbacks) takeWaiter(id uint64) (callbackWaiter, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	waiter, isWaiting := c.waiting[id]
	delete(c.waiting, id)
	return waiter, isWaiting
}

// requestCallback returns a connection to service that the peer has opened.
func (l *link) requestCallback(ctx context.Context, service Service) (net.Conn, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	id, result := generateToken(), make(chan net.Conn)
	l.callbacks.addWaiter(id, callbackWaiter{service, result, ctx.Done(), cancel})
	defer l.callbacks.takeWaiter(id)
	s := l.getSession()
	if s == nil {
		return nil, errNoCallback
	}
	c, isSent := s.sendCallbackFrame(service, id)
	if !isSent {
		return nil, errNoCallback
	}
	select {
	case conn := <-result:
		return conn, nil
	case <-c.socket.closed:
		return nil, errNoCallback
	case <-time.After(handshakeTimeout):
		return nil, fmt.Errorf("the peer did not call back within %v", handshakeTimeout)
	case <-ctx.Done():
		return nil, fmt.Errorf("wait for a callback: %w", context.Cause(ctx))
	}
}

func (s *session) sendCallbackFrame(service Service, id uint64) (c *connection, isSent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c = s.connection
	return c, s.sendUnsequencedFrame(flagCallback, binary.LittleEndian.AppendUint64([]byte{byte(service)}, id))
}

// acceptCallback answers a valid request with purposeCallback. It returns a Rejection unsent.
func (l *link) acceptCallback(socket *peerSocket, stream net.Conn, request *handshakeRequest) error {
	waiter, isWaiting := l.callbacks.takeWaiter(request.resumeToken)
	if !isWaiting {
		return RejectionUnavailable
	}
	if err := writeResponse(stream, request, handshakeResponse{}); err != nil {
		return err
	}
	conn := l.newServiceConn(socket, stream, waiter.service)
	select {
	case waiter.result <- conn:
	case <-waiter.canceled:
		conn.Close()
	}
	return nil
}

// handleCallbackFrame does not block.
func (s *session) handleCallbackFrame(payload []byte) error {
	l, reader := s.link, wire.NewReader(payload)
	service, id := Service(reader.Byte()), reader.Uint64()
	if reader.Err() != nil {
		return fmt.Errorf("callback request of %d bytes: %w", len(payload), reader.Err())
	}
	if service == callbackRejection {
		if waiter, isWaiting := l.callbacks.takeWaiter(id); isWaiting {
			waiter.cancel(RejectionUnavailable)
		}
		return nil
	}
	listener := l.transport.findListener(service)
	if listener == nil {
		s.sendCallbackFrame(callbackRejection, id)
		return nil
	}
	if l.callbacks.dialCount.Add(1) > maxCallbackDials {
		l.callbacks.dialCount.Add(-1)
		return nil
	}
	l.transport.tasks.Go(func() {
		defer l.callbacks.dialCount.Add(-1)
		if err := l.dialCallback(listener, service, id); err != nil && !errors.Is(err, RejectionUnavailable) && l.ctx.Err() == nil {
			l.transport.logLimiter.Do(func() { l.logger.Warn("cannot open the connection that a peer requested", "error", err) })
		}
	})
	return nil
}

func (l *link) dialCallback(listener *serviceListener, service Service, id uint64) error {
	return l.dial(l.ctx, l.waitForSegmentLimit(l.ctx), func(socket *peerSocket, stream net.Conn) error {
		request := l.newRequest(purposeCallback)
		request.resumeToken = id
		_, err := exchangeHandshake(stream, request)
		if err != nil {
			return err
		}
		return listener.enqueueConnection(l.newServiceConn(socket, stream, service))
	})
}

// connectService tries both directions, starting with the last that worked.
func (l *link) connectService(ctx context.Context, service Service) (net.Conn, error) {
	callbackIndex := 1
	if l.callbacks.isPreferred.Load() {
		callbackIndex = 0
	}
	segmentLimit := l.waitForSegmentLimit(ctx)
	// TCP, TLS and the handshake take a round trip each.
	delay := callbackDelay + min(3*l.transport.GetLinkStats(l.peer).RoundTrip, time.Second/2)
	conn, index, err := raceDials(ctx, 2, delay, func(ctx context.Context, index int) (net.Conn, error) {
		if index == callbackIndex {
			return l.requestCallback(ctx, service)
		}
		return l.dialService(ctx, service, segmentLimit)
	})
	if err == nil {
		l.callbacks.isPreferred.Store(index == callbackIndex)
	}
	return conn, err
}
