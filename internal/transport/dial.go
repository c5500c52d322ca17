package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"time"
)

const (
	// connectTimeout allows one retransmitted SYN. A new attempt is then faster
	// than the kernel's backoff.
	connectTimeout = 2 * time.Second
	// handshakeTimeout covers TLS and the handshake on a link with 30% loss.
	handshakeTimeout = 10 * time.Second
)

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

// dialURL connects to peerURL, resolving its host anew, and runs handshake.
func dialURL(ctx context.Context, peerURL string, clientTLS *tls.Config, handshake handshakeFunc) error {
	parsed, err := parsePeerURL(peerURL)
	if err != nil {
		return err
	}
	if parsed.Scheme == "http" && clientTLS != nil {
		return fmt.Errorf("peer URL %q does not use https, but peer TLS is configured", peerURL)
	}
	dialer := net.Dialer{Timeout: connectTimeout}
	conn, err := dialer.DialContext(ctx, "tcp", parsed.Host)
	if err != nil {
		return err
	}
	socket := newPeerSocket(conn)
	stream := net.Conn(socket)
	if parsed.Scheme == "https" {
		config := &tls.Config{}
		if clientTLS != nil {
			config = clientTLS.Clone()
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
func (l *link) dial(ctx context.Context, handshake handshakeFunc) error {
	shaper := l.transport.shaper
	if shaper.isBlocked(inbound, l.peer) || shaper.isBlocked(outbound, l.peer) {
		return errBlocked
	}
	urls := l.urls.Load()
	if urls == nil {
		return fmt.Errorf("member %x has no peer URL", l.peer)
	}
	var result error
	first := int(l.urlIndex.Load())
	for attempt := range *urls {
		index := (first + attempt) % len(*urls)
		err := dialURL(ctx, (*urls)[index], l.transport.getClientTLS(), func(socket *peerSocket, stream net.Conn) error {
			socket.shaper, socket.peer = shaper, l.peer
			err := handshake(socket, stream)
			l.transport.reportDamage(socket, err)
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

// Query returns the result of Config.Discover on the member at peerURL.
func (t *Transport) Query(ctx context.Context, peerURL string) ([]byte, error) {
	return Query(ctx, peerURL, t.getClientTLS())
}

// Query is Transport.Query for a caller that has no Transport.
func Query(ctx context.Context, peerURL string, clientTLS *tls.Config) (answer []byte, err error) {
	err = dialURL(ctx, peerURL, clientTLS, func(socket *peerSocket, stream net.Conn) error {
		defer socket.Close()
		response, err := exchangeHandshake(stream, &handshakeRequest{purpose: purposeQuery})
		answer = response.answer
		return err
	})
	return answer, err
}
