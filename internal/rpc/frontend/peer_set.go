package frontend

import (
	"cmp"
	"time"
)

// maxKnownConnections bounds the connections with one key that count as those of equal clients. Among
// more, some with all servers can hide behind others that have one each, and are spread evenly.
const maxKnownConnections = 4

// ClientIdentity is what the ConnectionCounts say about the client of a connection.
type ClientIdentity struct {
	// Hash, of the address and the certificate, is equal on all servers.
	Hash uint32
	// PeerSetHash is of the peers that had the client's connections when they last reported, whether or not they serve now.
	PeerSetHash uint64
}

// IdentifyClient returns false unless the client's peers are known. The peers have reported the connections from before reportTime. It requires IsPolled.
func (c *Connection) IdentifyClient(reportTime time.Time) (identity ClientIdentity, isKnown bool) {
	counts := c.frontend.connectionCounts
	counts.mutex.RLock()
	defer counts.mutex.RUnlock()
	key := cmp.Or(c.client.keys.certificate, c.client.keys.address)
	localCount := counts.local.getCount(key)
	identity, isKnown = ClientIdentity{Hash: uint32(key)}, localCount > 0 && localCount <= maxKnownConnections
	for id, table := range counts.peers {
		switch table.getCount(key) {
		case 0:
		case localCount:
			identity.PeerSetHash ^= id
		default:
			isKnown = false
		}
	}
	return identity, isKnown && (identity.PeerSetHash != 0 || clockOrigin.Add(c.startOffset).Before(reportTime))
}
