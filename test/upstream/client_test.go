// Package upstream tests a proxy's upstream half against real members.
package upstream

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/client/upstream"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// linkFault affects the connections between one client and one member.
type linkFault uint8

const (
	noFault linkFault = iota
	// holdResponses delivers requests, and no response until the fault ends.
	holdResponses
	// rejectConnections also closes the open ones, without their held responses.
	rejectConnections
)

// client is an upstream.Cluster whose connections can have faults.
type client struct {
	*upstream.Cluster
	t *testing.T
	// faults has a linkFault for each host:port.
	faults sync.Map
}

func newClient(t *testing.T, config upstream.Config, unreachable ...*harness.Member) *client {
	c := &client{t: t}
	for _, member := range unreachable {
		c.setFault(member, rejectConnections)
	}
	config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if c.getFault(address) == rejectConnections {
			return nil, errors.New("connection refused by the test")
		}
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil || config.TLS != nil {
			return conn, err
		}
		return faultyConn{conn, c, address}, nil
	}
	c.Cluster = require.Value(upstream.New(config))
	t.Cleanup(c.Close)
	return c
}

func connectClient(t *testing.T, cluster *harness.Cluster) *client {
	c := newClient(t, upstream.Config{Endpoints: cluster.Endpoints(), TLS: cluster.ClientTLS})
	c.waitForConnections(min(2, len(cluster.Members)))
	return c
}

func (c *client) setFault(member *harness.Member, fault linkFault) {
	c.faults.Store(strings.TrimPrefix(member.ClientURL, "http://"), fault)
}

func (c *client) getFault(address string) linkFault {
	stored, _ := c.faults.Load(address)
	fault, _ := stored.(linkFault)
	return fault
}

type faultyConn struct {
	net.Conn
	client  *client
	address string
}

func (f faultyConn) Read(data []byte) (int, error) {
	length, err := f.Conn.Read(data)
	for f.client.getFault(f.address) == holdResponses && f.client.t.Context().Err() == nil {
		time.Sleep(time.Millisecond)
	}
	if f.client.getFault(f.address) == rejectConnections {
		return 0, net.ErrClosed
	}
	return length, err
}

func (c *client) waitForConnections(count int) {
	c.t.Helper()
	harness.WaitUntil(c.t, "the client is connected", func() bool { return len(c.GetStatistics().Endpoints) == count })
}

func (c *client) findPrimary(cluster *harness.Cluster) *harness.Member {
	return cluster.Members[slices.Index(cluster.Endpoints(), c.GetStatistics().Endpoints[0])]
}

func (c *client) openRoute(token string) *upstream.Route {
	return require.Value(c.OpenRoute(harness.NewContext(c.t), upstream.Metadata{Token: token}))
}

func (c *client) put(ctx context.Context, token, key string) (*pb.PutResponse, error) {
	route := c.openRoute(token)
	defer route.Close()
	return pb.NewKVClient(route).Put(ctx, &pb.PutRequest{Key: []byte(key), PrevKv: true})
}

func (c *client) requirePut(key string) *pb.PutResponse {
	c.t.Helper()
	response, err := c.put(harness.NewContext(c.t), "", key)
	harness.RequireNoError(c.t, err)
	return response
}

// readVersion returns the number of puts of key.
func readVersion(t *testing.T, cluster *harness.Cluster, key string) int64 {
	for _, kv := range require.Value(cluster.NewClient().Get(harness.NewContext(t), key)).Kvs {
		return kv.Version
	}
	return 0
}

func requireError(t *testing.T, description string, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("%s returned %v, expected %v", description, actual, expected)
	}
}
