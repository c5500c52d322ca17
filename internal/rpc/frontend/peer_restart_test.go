package frontend

import (
	"math"
	"net/url"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/resolver"
)

// restartFixture is a server whose peer 1 restarts, and whose peer 2 keeps running.
type restartFixture struct {
	*Frontend
	t                *testing.T
	restarted, third *ConnectionCounts
}

func newRestartFixture(t *testing.T) *restartFixture {
	f := &Frontend{connectionCounts: newConnectionCounts(""), connections: make(map[*Connection]struct{})}
	f.config.ListEndpoints = func() []string { return nil }
	return &restartFixture{Frontend: f, t: t, restarted: newConnectionCounts(""), third: newConnectionCounts("")}
}

// addClient connects a client with the certificate name to each of servers.
func (f *restartFixture) addClient(name string, servers ...*ConnectionCounts) {
	for _, server := range servers {
		if conn := addConnectionCountsClient(server, "10.0.0.1", name, ClientRetrying); server == f.connectionCounts {
			f.connections[conn] = struct{}{}
		}
	}
}

func (f *restartFixture) fetchCounts() {
	f.t.Helper()
	fetchConnectionCounts(f.t, f.connectionCounts, f.restarted)
	if err := f.connectionCounts.UpdatePeer(2, f.third.RespondToRequest); err != nil {
		f.t.Fatal(err)
	}
	f.connectionCounts.replaceServingPeers([]uint64{1, 2})
}

func (f *restartFixture) restartPeer(outage time.Duration) {
	f.fetchCounts()
	table := f.connectionCounts.peers[1]
	table.fetchTime, f.restarted = table.fetchTime.Add(-outage), newConnectionCounts("")
	f.fetchCounts()
}

func (f *restartFixture) assertCounts(pendingCount, strandedCount int) {
	f.t.Helper()
	f.fetchCounts()
	if actual := f.CountReconnections(1); actual.PendingCount != pendingCount || actual.StrandedCount != strandedCount {
		f.t.Errorf("%d connections are pending and %d stranded, expected %d and %d", actual.PendingCount, actual.StrandedCount, pendingCount, strandedCount)
	}
}

func TestOnlyClientsThatDependOnARestartedPeerAreAwaited(t *testing.T) {
	f := newRestartFixture(t)
	local := f.connectionCounts
	f.addClient("dependent", local, f.restarted)
	f.addClient("all endpoints", local, f.restarted, f.third)
	f.addClient("unaffected", local, f.third)
	f.addClient("one endpoint", local)
	f.addClient("elsewhere", f.restarted, f.third)
	f.addClient("shared", local, f.restarted)
	f.addClient("shared", local, f.third)
	f.assertCounts(0, 0)
	f.restartPeer(time.Minute)
	f.assertCounts(3, 1)
	// A second restart finds the same clients in backoff.
	f.restartPeer(0)
	f.assertCounts(3, 1)
	f.addClient("dependent", f.restarted)
	f.assertCounts(2, 0)
	f.addClient("shared", f.restarted)
	f.assertCounts(0, 0)
}

func TestClientsAreAwaitedOnlyDuringTheirBackoff(t *testing.T) {
	for outage, backoff := range map[time.Duration]time.Duration{time.Minute: time.Minute + baseBackoff, time.Hour: maxBackoff} {
		f := newRestartFixture(t)
		f.addClient("gone", f.connectionCounts, f.restarted)
		startTime := time.Now()
		f.restartPeer(outage)
		if actual := f.CountReconnections(1).Deadline.Sub(startTime); actual < backoff || actual > backoff+2*time.Since(startTime) {
			t.Errorf("after an outage of %v, the deadline is in %v, expected %v", outage, actual, backoff)
		}
		f.connectionCounts.restarts[1].deadline = startTime
		f.assertCounts(0, 0)
		if len(f.connectionCounts.restarts) != 0 {
			t.Error("the previous counts outlive the deadline")
		}
	}
}

func TestClientOfABalancerIsMovableAndNotAwaited(t *testing.T) {
	f := newDrainFixture(t, false)
	f.connect(f.drained)
	if count, delay := len(f.drained.ListMovableConnections()), f.drained.GetBalancerDelay(1); count != 0 || delay != 0 {
		t.Errorf("a client with one endpoint has %d movable connections and delays a stop by %v, expected neither", count, delay)
	}

	f = newDrainFixture(t, false)
	f.callUntilServed(f.newBalancedClient(f.drained), f.drained, "")
	f.callUntilServed(f.newBalancedClient(f.peer), f.peer, "")
	fetchConnectionCounts(t, f.drained.connectionCounts, f.peer.connectionCounts)
	if f.drained.GetBalancerDelay(1) != healthCheckDelay || f.drained.GetBalancerDelay(2) != 0 {
		t.Error("GetBalancerDelay does not count exactly one connection")
	}
	if count := len(f.drained.ListMovableConnections()); count != 1 {
		t.Errorf("%d connections are movable, expected 1", count)
	}
	fetchConnectionCounts(t, f.drained.connectionCounts, newConnectionCounts(""))
	if count := f.drained.CountReconnections(1).PendingCount; count != 0 {
		t.Errorf("%d connections are pending, expected 0", count)
	}
}

// Bug 1940: an early GOAWAY leaves such a client without a connection for the whole stop.
func TestClientOfAnAliasIsNotMovable(t *testing.T) {
	f := newDrainFixture(t, false)
	f.callUntilServed(f.newBalancedClient(f.drained), f.drained, "")
	fetchConnectionCounts(t, f.drained.connectionCounts, f.peer.connectionCounts)
	if count := len(f.drained.ListMovableConnections()); count != 0 {
		t.Errorf("%d connections are movable, expected 0", count)
	}
}

// Bug 1940: the counts cannot say which client of a shared key has the connection to the peer.
func TestClientOfASharedKeyIsMovableOnlyWithProof(t *testing.T) {
	f := newRestartFixture(t)
	f.addClient("exclusive", f.connectionCounts, f.third)
	f.addClient("shared", f.connectionCounts)
	for range 3 {
		f.addClient("shared", f.connectionCounts, f.third)
	}
	f.fetchCounts()
	if movable := f.ListMovableConnections(); len(movable) != 1 || movable[0].commonName != "exclusive" {
		t.Errorf("%d connections are movable, expected only that of the exclusive key", len(movable))
	}
	for conn := range f.connections {
		conn.client.check.hasLeft.Store(true)
	}
	if count := len(f.ListMovableConnections()); count != len(f.connections) {
		t.Errorf("%d connections are movable after their endpoint checks, expected %d", count, len(f.connections))
	}
}

// newBalancedClient returns a client of a balancer that selects server.
func (f *drainFixture) newBalancedClient(server *testServer) grpc_health_v1.HealthClient {
	state := resolver.State{Addresses: []resolver.Address{{Addr: server.address, ServerName: "balancer.test:2379"}}}
	return f.newClient(state, grpc.WithNoProxy())
}

// Bug 1942: kubeadm's API server has over 64 connections to 127.0.0.1.
func TestLoopbackAuthorityIsNoBalancer(t *testing.T) {
	for authority, expected := range map[string]time.Duration{"127.0.0.1:1": 0, "[::1]:1": 0, "localhost:1": 0, "10.0.0.1:1": healthCheckDelay, "127.0.0.100:1": healthCheckDelay} {
		f := newDrainFixture(t, false)
		state := resolver.State{Addresses: []resolver.Address{{Addr: f.drained.address, ServerName: authority}}}
		f.callUntilServed(f.newClient(state, grpc.WithNoProxy()), f.drained, "")
		if actual := f.drained.GetBalancerDelay(1); actual != expected {
			t.Errorf("the authority %s delays a stop by %v, expected %v", authority, actual, expected)
		}
	}
}

// Bug 1943: a proxy, or the Go package, replaces a lost connection with one to any member, and may never return.
func TestProxyIsNotAwaited(t *testing.T) {
	f := newRestartFixture(t)
	f.addClient("proxy", f.connectionCounts, f.restarted)
	for conn := range f.connections {
		conn.RecordProxyCall()
	}
	f.restartPeer(time.Minute)
	f.assertCounts(0, 0)
}

// Bug 1940: a new client, such as etcdctl on the loopback URL, need not wait for the moves of another URL's fleet.
func TestStopClosesOnlyTheListenersOfMovedConnectionsFirst(t *testing.T) {
	f := newDrainFixture(t, false)
	f.connect(f.drained)
	f.requireNoError(f.drained.Listen([]url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}, PortShared, nil))
	moved, other := f.drained.listeners[0], f.drained.listeners[1]
	f.drained.DrainForStop(t.Context(), f.drained.ListConnections(), math.Inf(1))
	if !moved.isClosed || other.isClosed {
		t.Errorf("isClosed is %t for the listener of the moved connection and %t for the other, expected true and false", moved.isClosed, other.isClosed)
	}
	f.drained.DrainAll(t.Context(), math.Inf(1))
	if !other.isClosed {
		t.Error("DrainAll has left a listener open")
	}
}

// Bug 2000: every member has clients of its own loopback URL.
func TestLoopbackClientsOfSeveralServersAreNotBalanced(t *testing.T) {
	f := newDrainFixture(t, false)
	for _, server := range []*testServer{f.drained, f.peer} {
		state := resolver.State{Addresses: []resolver.Address{{Addr: server.address, ServerName: "127.0.0.1:2379"}}}
		f.callUntilServed(f.newClient(state, grpc.WithNoProxy()), server, "")
	}
	fetchConnectionCounts(t, f.drained.connectionCounts, f.peer.connectionCounts)
	if count, delay := len(f.drained.ListMovableConnections()), f.drained.GetBalancerDelay(1); count != 0 || delay != 0 {
		t.Errorf("%d connections are movable and the stop is delayed by %v, expected neither", count, delay)
	}
}

// Bug 2000: a host may have one client for each member.
func TestAddressWithoutACertificateDoesNotIdentifyAClient(t *testing.T) {
	f := newRestartFixture(t)
	f.addClient("", f.connectionCounts)
	f.addClient("", f.third)
	f.fetchCounts()
	if count := len(f.ListMovableConnections()); count != 0 {
		t.Errorf("%d connections are movable, expected 0", count)
	}
}
