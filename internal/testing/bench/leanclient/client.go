package leanclient

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"syscall"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcdversion "go.etcd.io/etcd/api/v3/version"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/backoff"

	"steadykv.example/steadykv/internal/rpc/grpcclient"
)

// maxInitialWait is how long the first streams wait for all connections, so that they spread over the endpoints.
const maxInitialWait = time.Second

// Client has one connection to each endpoint.
type Client struct {
	loop      *Loop
	endpoints []*endpoint
	// ready has the connections that accept calls.
	ready     []*connection
	pickCount int
	streams   []*Stream

	createdAt time.Time
}

// endpoint reconnects with the backoff of grpc-go.
type endpoint struct {
	address string
	// current is nil during a dial or a backoff.
	current              *connection
	isDialing            bool
	dialedAt, nextDialAt time.Time
	delay                time.Duration
}

// NewClient starts to connect to endpointURLs, which have the scheme http or none.
func (l *Loop) NewClient(endpointURLs []string) (*Client, error) {
	c := &Client{loop: l, pickCount: rand.IntN(len(endpointURLs)), createdAt: time.Now()}
	for _, text := range endpointURLs {
		address := strings.TrimSuffix(strings.TrimPrefix(text, "http://"), "/")
		if _, _, err := net.SplitHostPort(address); err != nil || strings.Contains(address, "/") {
			return nil, fmt.Errorf("endpoint %q: the lean client expects http://HOST:PORT", text)
		}
		c.endpoints = append(c.endpoints, &endpoint{address: address, delay: backoff.DefaultConfig.BaseDelay})
	}
	l.clients = append(l.clients, c)
	return c, nil
}

// GetLoop returns the loop that owns c.
func (c *Client) GetLoop() *Loop { return c.loop }

// RestorePlacement ends each connection backoff, and moves each stream to the endpoint that it used first.
// It reports whether all streams are there, and is repeated until they are.
func (c *Client) RestorePlacement() (isRestored bool) {
	for _, e := range c.endpoints {
		e.nextDialAt, e.delay = time.Time{}, backoff.DefaultConfig.BaseDelay
	}
	isRestored = true
	for _, s := range c.streams {
		isRestored = s.restorePlacement() && isRestored
	}
	return isRestored
}

// maintain reconnects, reopens streams and sends their requests.
func (c *Client) maintain(now time.Time) {
	previousCount := len(c.ready)
	c.ready = c.ready[:0]
	for _, e := range c.endpoints {
		c.maintainEndpoint(e, now)
	}
	if len(c.ready) != previousCount {
		c.restartRotation()
	}
	if len(c.ready) == len(c.endpoints) || now.Sub(c.createdAt) > maxInitialWait {
		for _, s := range c.streams {
			s.openIfDue(now)
			s.startSending(now)
		}
	}
}

// maintainEndpoint leaves a connection that got a GOAWAY open. It closes after its last stream.
func (c *Client) maintainEndpoint(e *endpoint, now time.Time) {
	switch current := e.current; {
	case current == nil:
		if !e.isDialing && !now.Before(e.nextDialAt) {
			c.dial(e, now)
		}
	case current.hasSettings() && current.isUsable():
		c.ready = append(c.ready, current)
	case current.hasSettings():
		e.current, e.delay = nil, backoff.DefaultConfig.BaseDelay
	case !current.isUsable() || now.Sub(e.dialedAt) > connectTimeout:
		current.close(syscall.ETIMEDOUT)
		e.startBackoff()
	}
}

func (c *Client) dial(e *endpoint, now time.Time) {
	e.isDialing, e.dialedAt = true, now
	c.loop.goroutines.Go(func() {
		descriptor, err := dialSocket(c.loop.ctx, e.address)
		c.loop.Post(func() {
			e.isDialing = false
			if err != nil {
				e.startBackoff()
			} else {
				e.current = c.loop.addConnection(e, descriptor)
			}
		})
	})
}

func (e *endpoint) startBackoff() {
	policy := backoff.DefaultConfig
	e.current = nil
	e.nextDialAt = time.Now().Add(time.Duration(float64(e.delay) * (1 + policy.Jitter*(2*rand.Float64()-1))))
	e.delay = min(time.Duration(float64(e.delay)*policy.Multiplier), policy.MaxDelay)
}

// pickConnection returns nil if no connection is ready.
func (c *Client) pickConnection() *connection {
	for len(c.ready) > 0 {
		c.pickCount++
		index := c.pickCount % len(c.ready)
		if picked := c.ready[index]; picked.isUsable() {
			return picked
		}
		c.ready = slices.Delete(c.ready, index, index+1)
		c.restartRotation()
	}
	return nil
}

// restartRotation follows a change of the ready connections, after which grpc-go also starts at a random one.
// Otherwise all streams of a dead member would move to the same survivor.
func (c *Client) restartRotation() { c.pickCount = rand.IntN(max(len(c.ready), 1)) }

func newHeader(method string, deadline time.Time) grpcclient.Header {
	header := grpcclient.Header{Method: method, Deadline: deadline}
	header.Metadata[0] = hpack.HeaderField{Name: rpctypes.MetadataClientAPIVersionKey, Value: etcdversion.APIVersion}
	return header
}
