package frontend

import (
	"net/netip"
	"testing"
)

// addConnectionCountsClient counts a connection from source that has no socket.
func addConnectionCountsClient(connectionCounts *ConnectionCounts, source, commonName string, kind ClientKind) *Connection {
	conn := &Connection{
		Conn:       &polledSocket{remoteAddress: netip.AddrPortFrom(netip.MustParseAddr(source), 1)},
		commonName: commonName, frontend: &Frontend{connectionCounts: connectionCounts},
	}
	conn.client.kind.Store(uint32(kind))
	connectionCounts.addConnection(conn)
	return conn
}

// fetchConnectionCounts makes peer the serving peer 1 of local, and returns the size of its response.
func fetchConnectionCounts(t *testing.T, local, peer *ConnectionCounts) (responseBytes int) {
	t.Helper()
	err := local.UpdatePeer(1, func(request []byte) ([]byte, error) {
		response, err := peer.RespondToRequest(request)
		responseBytes = len(response)
		return response, err
	})
	if err != nil {
		t.Fatal(err)
	}
	local.replaceServingPeers([]uint64{1})
	return responseBytes
}

func TestHasAlternative(t *testing.T) {
	for name, test := range map[string]struct {
		source, peerNetwork, peerName string
		localCount, peerCount         int
		kind                          ClientKind
		isExpected                    bool
	}{
		"all endpoints":               {"10.0.0.1", "b", "agent", 1, 1, ClientRetrying, true},
		"no call yet":                 {"10.0.0.1", "b", "agent", 1, 1, clientUnknown, true},
		"one endpoint":                {"10.0.0.1", "b", "agent", 1, 0, ClientRetrying, false},
		"another certificate":         {"10.0.0.1", "b", "other", 1, 1, ClientRetrying, false},
		"loopback of another machine": {"127.0.0.1", "b", "agent", 1, 1, ClientRetrying, false},
		"shared loopback":             {"127.0.0.1", "a", "agent", 1, 1, ClientRetrying, true},
		"most are matched":            {"10.0.0.1", "b", "agent", 9, 8, ClientRetrying, true},
		"half are matched":            {"10.0.0.1", "b", "agent", 2, 1, ClientRetrying, false},
		"other library":               {"10.0.0.1", "b", "agent", 8, 8, ClientOther, false},
	} {
		local, peer := newConnectionCounts("a"), newConnectionCounts(test.peerNetwork)
		var conn *Connection
		for range test.localCount {
			conn = addConnectionCountsClient(local, test.source, "agent", test.kind)
		}
		for range test.peerCount {
			addConnectionCountsClient(peer, test.source, test.peerName, test.kind)
		}
		fetchConnectionCounts(t, local, peer)
		if conn.HasAlternative() != test.isExpected {
			t.Errorf("%s: HasAlternative is %v", name, !test.isExpected)
		}
		local.replaceServingPeers(nil)
		if conn.HasAlternative() {
			t.Errorf("%s: HasAlternative is true without a serving peer", name)
		}
	}
}

func TestCensusSendsOnlyChanges(t *testing.T) {
	local, peer := newConnectionCounts(""), newConnectionCounts("")
	conn, peerConn := addConnectionCountsClient(local, "10.1.0.1", "", ClientRetrying), addConnectionCountsClient(peer, "10.1.0.1", "", ClientRetrying)
	for address, count := netip.MustParseAddr("10.0.0.0"), 0; count < 40000; address, count = address.Next(), count+1 {
		addConnectionCountsClient(peer, address.String(), "", ClientRetrying)
	}
	fullBytes := fetchConnectionCounts(t, local, peer)
	if responseBytes := fetchConnectionCounts(t, local, peer); responseBytes != connectionCountsHeaderBytes || !conn.HasAlternative() {
		t.Errorf("without a change, responseBytes=%d and HasAlternative is %v", responseBytes, conn.HasAlternative())
	}
	peer.removeConnection(peerConn)
	if responseBytes := fetchConnectionCounts(t, local, peer); responseBytes > fullBytes/100 || conn.HasAlternative() {
		t.Errorf("after a removal, responseBytes=%d of %d and HasAlternative is %v", responseBytes, fullBytes, conn.HasAlternative())
	}
	peer.addConnection(peerConn)
	fetchConnectionCounts(t, local, peer)
	fetchConnectionCounts(t, local, newConnectionCounts(""))
	if conn.HasAlternative() {
		t.Error("HasAlternative is true after the peer restarted")
	}
}

func FuzzCensus(f *testing.F) {
	peer := newConnectionCounts("")
	addConnectionCountsClient(peer, "10.0.0.1", "agent", ClientRetrying)
	response, _ := peer.RespondToRequest(new(connectionCountsTable).encodeHeader())
	f.Add(response)
	f.Add(response[:len(response)-1])
	f.Fuzz(func(t *testing.T, message []byte) {
		local := newConnectionCounts("")
		if err := local.UpdatePeer(1, func([]byte) ([]byte, error) { return message, nil }); err != nil && len(local.peers) > 0 {
			t.Errorf("a response was stored in spite of the error %v", err)
		}
		if reply, err := peer.RespondToRequest(message); err == nil {
			if err := new(connectionCountsTable).applyResponse(reply); err != nil {
				t.Errorf("the response to %x is invalid: %v", message, err)
			}
		}
	})
}
