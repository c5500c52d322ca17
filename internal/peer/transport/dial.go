package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"steadykv.example/steadykv/internal/base/wait"
)

const (
	// connectTimeout allows one retransmitted SYN. A new attempt is then faster
	// than the kernel's backoff.
	connectTimeout = 2 * time.Second
	// repeatedConnectTimeout follows an attempt that timed out, because the round trip may be that long. After a power
	// loss, a quorum can need such a voter. The retransmitted SYNs are still at most 2 s apart.
	repeatedConnectTimeout = 4 * time.Second
	// handshakeTimeout covers TLS and the handshake on a link with 30% loss.
	handshakeTimeout = 10 * time.Second
	// dialAttemptDelay is how long one address of a host is tried alone.
	dialAttemptDelay = 100 * time.Millisecond
	// maxSizeSearchWait is the age of a session up to which services wait for its path MTU.
	maxSizeSearchWait = 300 * time.Millisecond
	// maxSegmentLimit exceeds the MTU of jumbo frames. Only loopback has larger segments.
	maxSegmentLimit = 10000
)

// ErrNoResponse reports a connection that was accepted and not answered before the caller's deadline, as by a paused process.
var ErrNoResponse = errors.New("the peer accepts connections, but does not respond")

func parsePeerURL(peerURL string) (*url.URL, error) {
	parsed, err := url.Parse(peerURL)
	if err != nil {
		return nil, err
	}
	if parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Port() == "" {
		return nil, fmt.Errorf("peer URL %q must have the form http://host:port or https://host:port", peerURL)
	}
	return parsed, nil
}

// handshakeFunc completes the handshake on a new connection. stream is socket,
// or TLS over it. The connection is closed if the result is an error.
type handshakeFunc func(socket *peerSocket, stream net.Conn) error

// raceDials returns the first connection of count attempts, and its index. Each attempt
// starts delay after the previous one, or when one fails. A Rejection ends all of them.
func raceDials(ctx context.Context, count int, delay time.Duration, dial func(ctx context.Context, index int) (net.Conn, error)) (net.Conn, int, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		conn  net.Conn
		index int
		err   error
	}
	outcomes, finished := make(chan outcome), make(chan struct{})
	defer close(finished)
	runAttempt := func(index int) {
		conn, err := dial(ctx, index)
		select {
		case outcomes <- outcome{conn, index, err}:
		case <-finished:
			if err == nil {
				conn.Close()
			}
		}
	}
	var firstErr error
	for startedCount, failedCount := 0, 0; failedCount < count; {
		var nextAttempt <-chan time.Time
		if startedCount < count {
			go runAttempt(startedCount)
			startedCount, nextAttempt = startedCount+1, time.After(delay)
		}
		select {
		case <-nextAttempt:
		case result := <-outcomes:
			if result.err == nil || errors.As(result.err, new(Rejection)) || errors.Is(result.err, errBlocked) {
				return result.conn, result.index, result.err
			}
			failedCount++
			if firstErr == nil || errors.Is(firstErr, errNoCallback) {
				firstErr = result.err
			}
		}
	}
	return nil, 0, firstErr
}

// peerDialer holds the parameters of one dial.
type peerDialer struct {
	resolver  *hostResolver
	clientTLS *tls.Config
	// segmentLimit, unless 0, is the maximum segment size of both directions.
	segmentLimit int
	localAddress netip.Addr
	// followsTimeout selects repeatedConnectTimeout.
	followsTimeout bool
}

func (d peerDialer) connectTCP(ctx context.Context, host, port string) (net.Conn, error) {
	addresses, err := d.resolver.resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	dialer := net.Dialer{Timeout: connectTimeout}
	if d.followsTimeout {
		dialer.Timeout = repeatedConnectTimeout
	}
	if d.segmentLimit > 0 && d.segmentLimit < maxSegmentLimit {
		dialer.Control = func(_, _ string, raw syscall.RawConn) error {
			return raw.Control(func(descriptor uintptr) {
				// A system that rejects the option depends on ICMP.
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, d.segmentLimit)
			})
		}
	}
	conn, _, err := raceDials(ctx, len(addresses), dialAttemptDelay, func(ctx context.Context, index int) (net.Conn, error) {
		dialer := dialer
		if remote, err := netip.ParseAddr(addresses[index]); err == nil && remote.Unmap().BitLen() == d.localAddress.BitLen() {
			dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(d.localAddress, 0))
		}
		return dialer.DialContext(ctx, "tcp", net.JoinHostPort(addresses[index], port))
	})
	return conn, err
}

// waitForSegmentLimit returns the maximum segment size for a service's connection, or 0
// for any. Where ICMP is dropped, TCP does not find the path MTU by itself.
func (l *link) waitForSegmentLimit(ctx context.Context) int {
	for s := l.getSession(); s != nil; s = l.getSession() {
		s.mutex.Lock()
		size := s.channel.size
		s.mutex.Unlock()
		if size.finishedAt != 0 || l.transport.getTime()-s.startedAt >= maxSizeSearchWait || wait.Sleep(ctx, sizeProbeInterval) != nil {
			return size.getTCPSegmentLimit()
		}
	}
	return int(l.sessionSegmentLimit.Load())
}

// dialURL connects to peerURL and runs handshake.
func (d peerDialer) dialURL(ctx context.Context, peerURL string, handshake handshakeFunc) error {
	parsed, err := parsePeerURL(peerURL)
	if err != nil {
		return err
	}
	if parsed.Scheme == "http" && d.clientTLS != nil {
		return fmt.Errorf("peer URL %q does not use https, but peer TLS is configured", peerURL)
	}
	conn, err := d.connectTCP(ctx, parsed.Hostname(), parsed.Port())
	if err != nil {
		return err
	}
	socket := newPeerSocket(conn)
	stream := net.Conn(socket)
	if parsed.Scheme == "https" {
		config := &tls.Config{}
		if d.clientTLS != nil {
			config = d.clientTLS.Clone()
		}
		if config.ServerName == "" {
			config.ServerName = parsed.Hostname()
		}
		stream = tls.Client(socket, config)
	}
	if err := runHandshake(ctx, socket, stream, handshake); err != nil {
		return fmt.Errorf("handshake with %q: %w", peerURL, err)
	}
	return nil
}

// runHandshake runs handshake, bounded by ctx and handshakeTimeout.
func runHandshake(ctx context.Context, socket *peerSocket, stream net.Conn, handshake handshakeFunc) error {
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	err := socket.SetDeadline(time.Now().Add(handshakeTimeout))
	if secured, ok := stream.(*tls.Conn); ok && err == nil {
		err = secured.Handshake()
	}
	if err == nil {
		err = handshake(socket, stream)
	}
	if err != nil {
		socket.Close()
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			return fmt.Errorf("%w: %w", ErrNoResponse, ctx.Err())
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return err
}

func exchangeHandshake(stream net.Conn, request *handshakeRequest) (handshakeResponse, error) {
	if err := writeRequest(stream, request); err != nil {
		return handshakeResponse{}, err
	}
	return readResponse(stream, request)
}

// getClientTLS returns the configuration for one dial, or nil without TLS.
func (t *Transport) getClientTLS() *tls.Config {
	config := t.config.ClientTLS.Clone()
	if t.config.GetAuthorities != nil {
		config.RootCAs = t.config.GetAuthorities()
	}
	return config
}

// dial tries each of the peer's URLs once, starting with the last that worked.
func (l *link) dial(ctx context.Context, segmentLimit int, handshake handshakeFunc) error {
	shaper := l.transport.shaper
	if shaper.isBlocked(inbound, l.peer) || shaper.isBlocked(outbound, l.peer) {
		return errBlocked
	}
	urls := l.urls.Load()
	if urls == nil {
		return fmt.Errorf("member %x has no peer URL", l.peer)
	}
	var result error
	dialer := peerDialer{l.transport.resolver, l.transport.getClientTLS(), segmentLimit, l.transport.config.LocalAddress, l.hasDialTimedOut.Load()}
	defer func() { l.hasDialTimedOut.Store(os.IsTimeout(result)) }()
	first := int(l.urlIndex.Load())
	for attempt := range *urls {
		index := (first + attempt) % len(*urls)
		err := dialer.dialURL(ctx, (*urls)[index], func(socket *peerSocket, stream net.Conn) error {
			socket.shaper, socket.peer = shaper, l.peer
			err := handshake(socket, stream)
			l.transport.reportCorruption(socket, err)
			return err
		})
		if err == nil || errors.Is(err, errSuperseded) {
			l.urlIndex.Store(uint32(index))
			return err
		}
		// A rejection says more than another URL's network error.
		if !errors.As(result, new(Rejection)) {
			result = err
		}
	}
	return result
}

// Query returns the result of Config.Describe, or else of Config.Discover, on the member at peerURL.
func (t *Transport) Query(ctx context.Context, peerURL string) ([]byte, error) {
	return t.newQueryDialer().queryURL(ctx, peerURL, handshakeRequest{to: queryDescription})
}

// QueryAsJoiner is Query for a caller that may join the cluster of the response.
func (t *Transport) QueryAsJoiner(ctx context.Context, peerURL string) ([]byte, error) {
	return t.newQueryDialer().queryURL(ctx, peerURL, handshakeRequest{from: dialerJoiner, to: queryDescription})
}

func (t *Transport) newQueryDialer() peerDialer {
	return peerDialer{resolver: t.resolver, clientTLS: t.getClientTLS(), localAddress: t.config.LocalAddress}
}

// Query returns the result of Config.Discover to a caller that has no Transport.
func Query(ctx context.Context, peerURL string, clientTLS *tls.Config) ([]byte, error) {
	return peerDialer{resolver: newHostResolver(), clientTLS: clientTLS}.queryURL(ctx, peerURL, handshakeRequest{})
}

func (d peerDialer) queryURL(ctx context.Context, peerURL string, request handshakeRequest) (reply []byte, err error) {
	request.purpose, request.clusterID = purposeQuery, computeURLDigest(peerURL)
	err = d.dialURL(ctx, peerURL, func(socket *peerSocket, stream net.Conn) error {
		defer socket.Close()
		response, err := exchangeHandshake(stream, &request)
		reply = response.response
		return err
	})
	return reply, err
}
