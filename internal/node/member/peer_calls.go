package member

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"strconv"
	"time"

	"steadykv.example/steadykv/internal/node/replica"
	"steadykv.example/steadykv/internal/peer/transport"
)

// A peer call is one HTTP request and its response, on a connection to a transport.Service.
const (
	// peerCallTimeout bounds the time in which a call makes no progress. Its duration depends on its size and the link.
	peerCallTimeout = 10 * time.Second
	// maxPeerRequestBytes holds the ranges of all lagging watches of one stream.
	maxPeerRequestBytes = 256 << 20
	// maxPeerResponseBytes holds one revision, which is never split, up to the
	// largest message that gRPC can send.
	maxPeerResponseBytes = math.MaxInt32
	// maxPeerCallConnections bounds the descriptors of one service's calls to one peer.
	maxPeerCallConnections = 4
)

// servePeerCalls answers the calls of service with handle until the transport closes.
func (n *node) servePeerCalls(ctx context.Context, service transport.Service, handle func(request []byte) ([]byte, error)) error {
	server := &http.Server{ReadHeaderTimeout: peerCallTimeout}
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxPeerRequestBytes))
		if err == nil {
			body, err = handle(body)
		}
		statusCode := http.StatusOK
		if err != nil {
			statusCode, body = http.StatusServiceUnavailable, []byte(err.Error())
		}
		_ = writePeerResponse(writer, statusCode, body) // The peer repeats a request whose response is lost.
	})
	err := server.Serve(n.transport.Listen(service))
	// Shutdown waits for the handlers, which must not outlive the store.
	return errors.Join(err, server.Shutdown(context.WithoutCancel(ctx)))
}

// peerClient is the client of servePeerCalls. A URL's host is a member ID.
type peerClient struct {
	*http.Client
	// progressTimeout ends a call that has transferred nothing for that long. callTimer derives the total timeout from it.
	progressTimeout time.Duration
}

func (n *node) newPeerClient(service transport.Service, timeout time.Duration) peerClient {
	return peerClient{progressTimeout: timeout, Client: &http.Client{Transport: &http.Transport{
		IdleConnTimeout: peerCallTimeout, MaxConnsPerHost: maxPeerCallConnections, MaxIdleConnsPerHost: maxPeerCallConnections,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			host, _, _ := net.SplitHostPort(address)
			peer, err := strconv.ParseUint(host, 16, 64)
			if err != nil {
				return nil, err
			}
			return n.transport.Dial(ctx, peer, service)
		},
	}}}
}

func (c peerClient) call(ctx context.Context, peer uint64, body []byte) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := &callTimer{progressTimeout: c.progressTimeout, startedAt: time.Now()}
	timer.Timer = time.AfterFunc(c.progressTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+replica.FormatID(peer), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	// net/http sends a body of an unknown type apart from its header.
	if len(body) > peerWriteBytes {
		request.Body = progressReader{request.Body, timer}
	}
	response, err := c.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	response.Body = progressReader{response.Body, timer}
	reply, err := readPeerResponse(response, maxPeerResponseBytes)
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("peer %x answered %q", peer, reply)
	}
	return reply, err
}

// readPeerResponse returns the body of response, or an error if it exceeds maxBytes.
func readPeerResponse(response *http.Response, maxBytes int64) ([]byte, error) {
	if response.ContentLength > maxBytes {
		return nil, fmt.Errorf("peer response has %d bytes, expected at most %d", response.ContentLength, maxBytes)
	}
	return io.ReadAll(http.MaxBytesReader(nil, response.Body, maxBytes))
}
