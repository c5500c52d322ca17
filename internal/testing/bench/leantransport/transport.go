// Package leantransport carries a clientv3's calls over grpcclient instead of grpc-go, at a fraction of the CPU time.
//
// It is the innermost interceptor, so clientv3 still builds each request and decides on each retry.
// It copies from grpc-go the round-robin choice among ready connections, the wait for one, the transparent
// retry of an unprocessed call and the reconnection backoff. It sends no keepalive pings and no credentials.
package leantransport

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/rpc/grpcclient"
)

// typicalEndpointCount sizes a list that then stays on the stack.
const typicalEndpointCount = 8

// Transport has one connection to each endpoint of one client.
type Transport struct {
	endpoints []*endpoint
	pickCount atomic.Uint64

	// anyReady is closed and replaced whenever a connection becomes ready.
	anyReady atomic.Pointer[chan struct{}]

	stop       context.CancelFunc
	goroutines sync.WaitGroup
}

// New starts to connect to endpointURLs. tlsConfig applies to those without the scheme http.
func New(endpointURLs []string, tlsConfig *tls.Config) (*Transport, error) {
	t := new(Transport)
	t.pickCount.Store(rand.Uint64N(uint64(len(endpointURLs))))
	t.anyReady.Store(new(make(chan struct{})))
	for _, text := range endpointURLs {
		if !strings.Contains(text, "://") {
			text = "//" + text
		}
		parsed, err := url.Parse(text)
		if err != nil || parsed.Port() == "" {
			return nil, fmt.Errorf("endpoint %q: expected a TCP host and port", text)
		}
		e := &endpoint{address: parsed.Host, backoffReset: make(chan struct{}, 1)}
		if parsed.Scheme == "https" || parsed.Scheme == "" && tlsConfig != nil {
			e.config.TLS = newTLSConfig(tlsConfig, parsed.Hostname())
		}
		e.config.Authority = parsed.Host
		t.endpoints = append(t.endpoints, e)
	}
	var ctx context.Context
	ctx, t.stop = context.WithCancel(context.Background())
	for _, e := range t.endpoints {
		t.goroutines.Go(func() { e.keepConnected(ctx, t.announceReady) })
	}
	return t, nil
}

func newTLSConfig(base *tls.Config, host string) *tls.Config {
	config := new(tls.Config)
	if base != nil {
		config = base.Clone()
	}
	if config.ServerName == "" {
		config.ServerName = host
	}
	config.NextProtos = []string{"h2"}
	return config
}

// GetDialOptions returns the options that must come last in clientv3.Config.DialOptions.
func (t *Transport) GetDialOptions() []grpc.DialOption {
	return []grpc.DialOption{grpc.WithChainUnaryInterceptor(t.invoke), grpc.WithChainStreamInterceptor(t.openStream)}
}

// ResetConnectBackoff makes each endpoint that waits between attempts connect now.
func (t *Transport) ResetConnectBackoff() {
	for _, e := range t.endpoints {
		wait.Notify(e.backoffReset)
	}
}

// Close closes the connections.
func (t *Transport) Close() {
	t.stop()
	t.goroutines.Wait()
}

func (t *Transport) announceReady() { close(*t.anyReady.Swap(new(make(chan struct{})))) }

// pickConnection returns the next ready connection, and waits for one until ctx ends.
func (t *Transport) pickConnection(ctx context.Context) (*grpcclient.Connection, *endpoint, error) {
	for ctx.Err() == nil {
		anyReady := *t.anyReady.Load()
		candidates := make([]*endpoint, 0, typicalEndpointCount)
		for _, e := range t.endpoints {
			if connection := e.ready.Load(); connection != nil && connection.Context().Err() == nil {
				candidates = append(candidates, e)
			}
		}
		if len(candidates) > 0 {
			e := candidates[t.pickCount.Add(1)%uint64(len(candidates))]
			return e.ready.Load(), e, nil
		}
		select {
		case <-anyReady:
		case <-ctx.Done():
		}
	}
	return nil, nil, getContextError(ctx)
}

func getContextError(ctx context.Context) error { return status.FromContextError(ctx.Err()).Err() }
