package frontend

import (
	"net/netip"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/resolver"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

func TestDrainHoldsNoClientWithOneEndpoint(t *testing.T) {
	knownbug.AllowFailure(t, 414, "has no other endpoint")
	f := newDrainFixture(t, false)
	f.connect(f.drained)
	f.connect(f.peer)
	f.startDrain()
	time.Sleep(time.Second)
	if f.drained.CountHeldConnections() > 0 {
		t.Error("the drain holds a client that has no other endpoint")
	}
}

func TestStopMovesNoClientWithOneEndpointEarly(t *testing.T) {
	knownbug.ExpectFailure(t, 1970, "has no other endpoint")
	f := newRestartFixture(t)
	f.addClient("host", f.connectionCounts)
	f.addClient("host", f.third)
	f.fetchCounts()
	if len(f.ListMovableConnections()) > 0 {
		t.Error("a stop begins with a client that has no other endpoint")
	}
}

// newRemoteLoopbackConnection returns a connection of another host, which reaches two servers with the :authority 127.0.0.1:2379.
func newRemoteLoopbackConnection(t *testing.T) *Connection {
	f := newDrainFixture(t, false)
	for _, server := range []*testServer{f.drained, f.peer} {
		state := resolver.State{Addresses: []resolver.Address{{Addr: server.address, ServerName: "127.0.0.1:2379"}}}
		f.callUntilServed(f.newClient(state, grpc.WithNoProxy()), server, "")
	}
	fetchConnectionCounts(t, f.drained.connectionCounts, f.peer.connectionCounts)
	// The test has only loopback sockets, so remote is local with the source of another host.
	local := f.drained.ListConnections()[0]
	remote := &Connection{
		Conn:     &polledSocket{remoteAddress: netip.MustParseAddrPort("10.0.0.1:1")},
		listener: local.listener, grpc: local.grpc, frontend: local.frontend,
	}
	f.drained.connectionCounts.mutex.RLock()
	remote.client.keys.authority = local.client.keys.authority
	f.drained.connectionCounts.mutex.RUnlock()
	return remote
}

// Bug 2003.
func TestBalancerAtTheLoopbackAddressOfAnotherHostDelaysAStop(t *testing.T) {
	if !newRemoteLoopbackConnection(t).mayBeBalanced(nil) {
		t.Error("a stop does not wait for the health check of a balancer at 127.0.0.1:2379 of another host")
	}
}

func TestBalancerAtTheLoopbackAddressOfAnotherHostIsDetected(t *testing.T) {
	knownbug.ExpectFailure(t, 2003, "is not detected as a balancer")
	if !newRemoteLoopbackConnection(t).isBalanced(nil) {
		t.Error("a host that reaches two servers with the :authority 127.0.0.1:2379 is not detected as a balancer")
	}
}
