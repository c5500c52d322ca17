package frontend

import (
	"testing"
	"time"
)

// Bug 1910.
func TestClientIsKnownOnlyIfItsPeersAreCertain(t *testing.T) {
	const key = clientKey(1)
	newTable := func(count uint32) *connectionCountsTable {
		table := new(connectionCountsTable)
		table.shards[key.getShardIndex()] = map[clientKey]uint32{key: count}
		return table
	}
	for name, test := range map[string]struct {
		localCount, peerCount uint32
		isNew, expected       bool
	}{
		"one client with two endpoints":         {localCount: 1, peerCount: 1, expected: true},
		"one client with one endpoint":          {localCount: 1, expected: true},
		"two equal clients":                     {localCount: 2, peerCount: 2, expected: true},
		"a new connection of a reported client": {localCount: 1, peerCount: 1, isNew: true, expected: true},
		"a client that no peer has reported":    {localCount: 1, isNew: true},
		"two different clients":                 {localCount: 2, peerCount: 1},
		"many clients behind one address":       {localCount: 450, peerCount: 50},
		"many clients that are spread evenly":   {localCount: 450, peerCount: 450},
	} {
		counts := &ConnectionCounts{local: *newTable(test.localCount), peers: map[uint64]*connectionCountsTable{7: newTable(test.peerCount)}}
		conn := &Connection{frontend: &Frontend{connectionCounts: counts}}
		conn.client.keys.address = key
		if test.isNew {
			conn.startOffset = 2 * time.Second
		}
		if _, isKnown := conn.IdentifyClient(clockOrigin.Add(time.Second)); isKnown != test.expected {
			t.Errorf("%s: isKnown=%t, expected %t", name, isKnown, test.expected)
		}
	}
}
