package frontend

import (
	"math"
	"testing"
)

// addCertificate counts conn as if its client had shown a certificate for commonName.
func addCertificate(conn *Connection, commonName string) {
	census := conn.frontend.census
	census.mutex.Lock()
	defer census.mutex.Unlock()
	census.replaceKey(&conn.client.keys.certificate, census.computeKey(conn.getSource(), "certificate "+commonName))
}

func TestHeldClientOnASharedAddressIsServedWhenItsOnlyAlternativeStopsServing(t *testing.T) {
	const alternativeID, otherID, unrelatedID = 101, 102, 103
	f := newDrainFixture(t, false)
	client, census := f.connect(f.drained, f.peer), f.drained.census
	conn := f.drained.ListConnections()[0]
	addCertificate(conn, "agent")
	for id, commonName := range map[uint64]string{alternativeID: "agent", otherID: "other", unrelatedID: "other"} {
		peer := newCensus(census.networkIdentity)
		addCensusClient(peer, "127.0.0.1", commonName, ClientRetrying)
		census.mutex.Lock()
		census.peers[id] = &peer.local
		census.mutex.Unlock()
	}
	census.SetServingPeers([]uint64{alternativeID, otherID, unrelatedID})
	f.drained.StartDrain(math.Inf(1))
	d := f.drained.drain.Load()
	d.drainDirectConnection(conn)
	f.waitForHeld(1)

	var released <-chan struct{}
	d.holds.update(d.computeAddressKey(f.peer.ListConnections()[0]), func(address *heldAddress) { released = address.released })
	d.releaseStrandedAddresses([]uint64{alternativeID, otherID})
	select {
	case <-released:
		t.Fatal("the loss of an unrelated peer released the address")
	default:
	}

	census.SetServingPeers([]uint64{otherID})
	f.callUntilServed(client, f.drained, "")
}
