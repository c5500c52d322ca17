package frontend

import "cmp"

// IdentifyClient returns two hashes. clientHash, of the address and the certificate of c, is equal on all servers. peerSetHash is
// of the peers on which that client had connections when they last reported, whether or not they serve now. It requires IsPolled.
func (c *Connection) IdentifyClient() (clientHash uint32, peerSetHash uint64) {
	counts := c.frontend.connectionCounts
	counts.mutex.RLock()
	defer counts.mutex.RUnlock()
	key := cmp.Or(c.client.keys.certificate, c.client.keys.address)
	localCount := counts.local.getCount(key)
	for id, table := range counts.peers {
		if 2*table.getCount(key) > localCount {
			peerSetHash ^= id
		}
	}
	return uint32(key), peerSetHash
}
