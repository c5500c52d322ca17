package frontend

import (
	"slices"
	"testing"
)

func TestReconnectionDuringADrainIsNotHeld(t *testing.T) {
	f := newDrainFixture(t, false)
	client := f.connect(f.drained)
	f.connect(f.peer)
	conn := f.drained.ListConnections()[0]
	conn.SetSingleEndpoint(true)
	f.startDrain()
	f.waitUntil("the drain has selected its connections", func() bool { return f.drained.drain.Load().deferred.Load() != nil })
	if !conn.RequestReconnection(0) {
		t.Fatal("RequestReconnection returned false during a drain")
	}
	f.waitUntil("the connection is closed", conn.IsClosed)
	f.call(client, "")
	if !slices.ContainsFunc(f.drained.ListConnections(), func(next *Connection) bool { return next != conn && !next.IsProbed() }) {
		t.Error("the client has no new connection outside a trial")
	}
}
