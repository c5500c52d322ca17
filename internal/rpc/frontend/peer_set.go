package frontend

import "cmp"

// ClientIdentity is what the ConnectionCounts say about the client of a connection.
type ClientIdentity struct {
	// Hash, of the address and the certificate, is equal on all servers.
	Hash uint32
	// IsShared means that this server has other connections with Hash.
	IsShared bool
	// PeerSetHash is of the peers that had the client's connections when they last reported, whether or not they serve now.
	PeerSetHash uint64
}

// IdentifyClient requires IsPolled.
func (c *Connection) IdentifyClient() ClientIdentity {
	counts := c.frontend.connectionCounts
	counts.mutex.RLock()
	defer counts.mutex.RUnlock()
	key := cmp.Or(c.client.keys.certificate, c.client.keys.address)
	localCount := counts.local.getCount(key)
	identity := ClientIdentity{Hash: uint32(key), IsShared: localCount != 1}
	for id, table := range counts.peers {
		if 2*table.getCount(key) > localCount {
			identity.PeerSetHash ^= id
		}
	}
	return identity
}
