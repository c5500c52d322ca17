package frontend

import (
	"slices"
	"sync"
)

// dependentTable counts the clients that a drain sent away and whose certificate only one
// serving peer knows, by that peer and then by address. It is bounded by the peers' census.
type dependentTable struct {
	mutex  sync.Mutex
	counts map[uint64]map[clientKey]int
}

// findSoleAlternative returns the only serving peer that has the address and certificate of conn, or 0.
func (c *Census) findSoleAlternative(conn *Connection) (peerID uint64) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, id := range c.servingPeers {
		if table := c.peers[id]; table != nil && table.getCount(conn.client.keys.certificate) > 0 {
			if peerID != 0 {
				return 0
			}
			peerID = id
		}
	}
	return peerID
}

// listServingPeers also returns a channel that is closed when one of them stops serving.
func (c *Census) listServingPeers() ([]uint64, <-chan struct{}) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.servingPeers, c.peerLost
}

// recordAlternative must precede markDraining, which removes the keys of conn.
func (d *drain) recordAlternative(conn *Connection) {
	peerID, t := d.frontend.census.findSoleAlternative(conn), &d.dependents
	if peerID == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.counts == nil {
		t.counts = make(map[uint64]map[clientKey]int)
		go d.watchAlternatives()
	}
	if t.counts[peerID] == nil {
		t.counts[peerID] = make(map[clientKey]int)
	}
	t.counts[peerID][d.computeAddressKey(conn)]++
}

// watchAlternatives runs until the drain ends.
func (d *drain) watchAlternatives() {
	for {
		servingPeers, peerLost := d.frontend.census.listServingPeers()
		d.releaseStrandedAddresses(servingPeers)
		select {
		case <-peerLost:
		case <-d.ctx.Done():
			return
		}
	}
}

// releaseStrandedAddresses serves each address of which one client in strandedRatio has lost its only
// alternative. A held connection has shown no certificate, so the others are served too.
func (d *drain) releaseStrandedAddresses(servingPeers []uint64) {
	d.dependents.mutex.Lock()
	defer d.dependents.mutex.Unlock()
	for peerID, counts := range d.dependents.counts {
		if slices.Contains(servingPeers, peerID) {
			continue
		}
		for key, strandedCount := range counts {
			d.holds.update(key, func(address *heldAddress) {
				if strandedCount*strandedRatio >= address.countAway() {
					address.releaseConnections()
				}
			})
		}
		delete(d.dependents.counts, peerID)
	}
}

// releaseConnections serves the connections that are held or expected.
func (a *heldAddress) releaseConnections() {
	close(a.released)
	a.released = make(chan struct{})
	clear(a.expectedCounts[:])
}
