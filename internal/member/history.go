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

	"steadykv/internal/replica"
	"steadykv/internal/transport"
)

const (
	// historyTimeout bounds one request for a peer's watch history.
	historyTimeout = 10 * time.Second
	// maxHistoryRequestBytes holds the ranges of all lagging watches of one stream.
	maxHistoryRequestBytes = 256 << 20
	// maxHistoryResponseBytes holds one revision, which is never split, up to the
	// largest message that gRPC can send.
	maxHistoryResponseBytes = math.MaxInt32
)

// serveHistory answers the peers whose watches need history that they have not backfilled.
func (n *node) serveHistory(ctx context.Context) error {
	server := &http.Server{ReadHeaderTimeout: historyTimeout, WriteTimeout: historyTimeout}
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxHistoryRequestBytes))
		if err == nil {
			body, err = n.hub.ServeRemote(body)
		}
		if err != nil {
			n.ReportReadError(err)
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
		_, _ = writer.Write(body) // The peer repeats a request whose response is lost.
	})
	err := server.Serve(n.transport.Listen(transport.ServiceHistory))
	// Shutdown waits for the handlers, which must not outlive the store.
	return errors.Join(err, server.Shutdown(context.WithoutCancel(ctx)))
}

// newHistoryFetcher returns the client of serveHistory. A URL's host is a member ID.
func (n *node) newHistoryFetcher() func(context.Context, []byte) ([]byte, error) {
	client := &http.Client{Timeout: historyTimeout, Transport: &http.Transport{
		IdleConnTimeout: historyTimeout,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			host, _, _ := net.SplitHostPort(address)
			peer, err := strconv.ParseUint(host, 16, 64)
			if err != nil {
				return nil, err
			}
			return n.transport.Dial(ctx, peer, transport.ServiceHistory)
		},
	}}
	return func(ctx context.Context, body []byte) ([]byte, error) {
		peer := n.replica.SelectForwardTarget(true)
		if peer == 0 {
			return nil, errors.New("no reachable peer has complete history")
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+replica.FormatID(peer)+"/v1/history", bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		response, err := client.Do(request)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		answer, err := readHistoryResponse(response, maxHistoryResponseBytes)
		if err == nil && response.StatusCode != http.StatusOK {
			return nil, fmt.Errorf("history from peer %x: %q", peer, answer)
		}
		return answer, err
	}
}

// readHistoryResponse returns the body of response, or an error if it exceeds maxBytes.
func readHistoryResponse(response *http.Response, maxBytes int64) ([]byte, error) {
	if response.ContentLength > maxBytes {
		return nil, fmt.Errorf("history response has %d bytes, expected at most %d", response.ContentLength, maxBytes)
	}
	return io.ReadAll(http.MaxBytesReader(nil, response.Body, maxBytes))
}
