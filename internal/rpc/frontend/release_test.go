package frontend

import "testing"

func TestReleasedClientIsHeldAgainAfterItsRedirect(t *testing.T) {
	f := newDrainFixture(t, false)
	client := f.connect(f.drained, f.peer)
	f.startDrain()
	f.waitForHeld(1)
	f.waitUntil("the client is released", func() bool {
		f.drained.ReleasePresumedClients()
		return f.drained.CountHeldConnections() == 0
	})
	f.callUntilServed(client, f.drained, "redirect")
	f.waitForHeld(1)

	d, next := f.drained.drain.Load(), trial{}
	d.holds.update(d.computeAddressKey(f.peer.ListConnections()[0]), func(address *heldAddress) { next = trial{drain: d, released: address.released} })
	if f.drained.ReleasePresumedClients(); next.isReleased() {
		t.Error("the drain released its clients twice")
	}
}

func TestFleetIsNotReleasedAfterAPause(t *testing.T) {
	var table holdTable
	table.initialize()
	for key := range clientKey(maxBurstConnections + 1) {
		table.expectConnection(key+1, trialNone)
	}
	table.releaseAllAddresses()
	if _, isHeld := table.beginHold(1); !isHeld {
		t.Error("a connection of a fleet was released")
	}
}
