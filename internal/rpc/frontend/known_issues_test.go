package frontend

import (
	"testing"
	"time"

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
