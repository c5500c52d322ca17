package frontend

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

// The formats of a census exchange. Integers are little-endian.
//
//	request:  version:u8 incarnation:u64 revision:u64    (of the last response, or zeros)
//	response: version:u8 incarnation:u64 revision:u64 shard*    (those that changed since)
//	shard:    index:u8 entry_count:u16 (key:u32 connection_count:u32)*
const (
	connectionCountsVersion     = 1
	connectionCountsHeaderBytes = 17
	shardHeaderBytes            = 3
	connectionCountsEntryBytes  = 8
	connectionCountsShardCount  = math.MaxUint8 + 1
	// maxShardEntries bounds a response to 8 MiB. A client that is left out has no known alternative.
	maxShardEntries = 4096
)

// clientKey is the hash of a source address, alone or with a certificate's name or an :authority. It is never 0.
type clientKey uint32

func (k clientKey) getShardIndex() uint8 { return uint8(k >> 24) }

// clientKeys are the keys under which a connection is counted, each 0 if it is not. Census.mutex guards them.
type clientKeys struct{ address, certificate, authority clientKey }

// connectionCountsTable holds the connection counts of one server.
type connectionCountsTable struct {
	incarnation, revision uint64
	shards                [connectionCountsShardCount]map[clientKey]uint32
	// fetchTime is when the request for a peer's table was sent.
	fetchTime time.Time
}

func (t *connectionCountsTable) getCount(key clientKey) int {
	return int(t.shards[key.getShardIndex()][key])
}

func (t *connectionCountsTable) encodeHeader() []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64([]byte{connectionCountsVersion}, t.incarnation), t.revision)
}

func decodeConnectionCountsHeader(message []byte) (incarnation, revision uint64, err error) {
	if len(message) < connectionCountsHeaderBytes {
		return 0, 0, fmt.Errorf("census message has %d bytes, expected at least %d", len(message), connectionCountsHeaderBytes)
	}
	if message[0] != connectionCountsVersion {
		return 0, 0, fmt.Errorf("census message has version %d, expected %d", message[0], connectionCountsVersion)
	}
	return binary.LittleEndian.Uint64(message[1:]), binary.LittleEndian.Uint64(message[9:]), nil
}

// ConnectionCounts counts the gRPC connections of each client on this server and on its peers, so that
// a server knows before a fault which clients have an alternative. Draining connections do not count.
type ConnectionCounts struct {
	// networkIdentity tells the loopback addresses of different machines apart.
	networkIdentity string

	mutex sync.RWMutex
	local connectionCountsTable
	// shardRevisions has local.revision as of each shard's last change.
	shardRevisions [connectionCountsShardCount]uint64
	peers          map[uint64]*connectionCountsTable
	restarts       map[uint64]*peerRestart
	servingPeers   []uint64
}

func newConnectionCounts(networkIdentity string) *ConnectionCounts {
	return &ConnectionCounts{
		networkIdentity: networkIdentity, local: connectionCountsTable{incarnation: rand.Uint64() | 1},
		peers: make(map[uint64]*connectionCountsTable), restarts: make(map[uint64]*peerRestart),
	}
}

// computeKey returns 0 for the invalid source of a Unix socket.
func (c *ConnectionCounts) computeKey(source netip.Addr, attribute string) clientKey {
	if !source.IsValid() {
		return 0
	}
	address := source.As16()
	input := append(address[:], attribute...)
	if source.IsLoopback() {
		input = append(input, c.networkIdentity...)
	}
	return max(1, clientKey(xxhash.Sum64(input)))
}

// replaceKey moves one connection's count from *current to next.
func (c *ConnectionCounts) replaceKey(current *clientKey, next clientKey) {
	c.changeCount(*current, -1)
	c.changeCount(next, 1)
	*current = next
}

func (c *ConnectionCounts) changeCount(key clientKey, delta int) {
	if key == 0 {
		return
	}
	index := key.getShardIndex()
	if c.local.shards[index] == nil {
		c.local.shards[index] = make(map[clientKey]uint32)
	}
	if count := c.local.getCount(key) + delta; count > 0 {
		c.local.shards[index][key] = uint32(count)
	} else {
		delete(c.local.shards[index], key)
	}
	c.local.revision++
	c.shardRevisions[index] = c.local.revision
}

func (c *ConnectionCounts) addConnection(conn *Connection) {
	source, keys := conn.getSource(), &conn.client.keys
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.replaceKey(&keys.address, c.computeKey(source, ""))
	if conn.commonName != "" {
		c.replaceKey(&keys.certificate, c.computeKey(source, "certificate "+conn.commonName))
	}
}

func (c *ConnectionCounts) addAuthority(conn *Connection, authority string) {
	key, keys := c.computeKey(conn.getSource(), "authority "+authority), &conn.client.keys
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if keys.address != 0 {
		c.replaceKey(&keys.authority, key)
	}
}

// removeConnection may be called again.
func (c *ConnectionCounts) removeConnection(conn *Connection) {
	keys := &conn.client.keys
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.replaceKey(&keys.address, 0)
	c.replaceKey(&keys.certificate, 0)
	c.replaceKey(&keys.authority, 0)
}

// connectionCounts has the connections of one key here, and on the serving peer that has the most.
type connectionCounts struct {
	local, peer int
	// isPartial means that a serving peer has none.
	isPartial bool
}

func (c *ConnectionCounts) countLocked(key clientKey) connectionCounts {
	counts := connectionCounts{local: c.local.getCount(key)}
	for _, id := range c.servingPeers {
		if table := c.peers[id]; table != nil && key != 0 {
			count := table.getCount(key)
			counts.peer, counts.isPartial = max(counts.peer, count), counts.isPartial || count == 0
		}
	}
	return counts
}

func (c *ConnectionCounts) countConnections(key clientKey) connectionCounts {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.countLocked(key)
}

// countByCertificate counts the connections that have the address and the certificate of c.
func (c *Connection) countByCertificate() connectionCounts {
	table := c.frontend.connectionCounts
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	return table.countLocked(cmp.Or(c.client.keys.certificate, c.client.keys.address))
}

// countByAuthority counts the connections that have the address and the :authority of c.
func (c *Connection) countByAuthority() connectionCounts {
	table := c.frontend.connectionCounts
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	return table.countLocked(c.client.keys.authority)
}

func (c *ConnectionCounts) replaceServingPeers(ids []uint64) (hasLostPeer bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasLostPeer = slices.ContainsFunc(c.servingPeers, func(id uint64) bool { return !slices.Contains(ids, id) })
	c.servingPeers = ids
	return hasLostPeer
}

// RetainPeers forgets the counts of all peers but ids.
func (c *ConnectionCounts) RetainPeers(ids []uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.peers, func(id uint64, _ *connectionCountsTable) bool { return !slices.Contains(ids, id) })
	maps.DeleteFunc(c.restarts, func(id uint64, _ *peerRestart) bool { return c.peers[id] == nil })
}

// HasPeer reports whether UpdatePeer has succeeded for id.
func (c *ConnectionCounts) HasPeer(id uint64) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.peers[id] != nil
}

// RespondToRequest returns the response to the request of a peer's UpdatePeer.
func (c *ConnectionCounts) RespondToRequest(request []byte) ([]byte, error) {
	incarnation, revision, err := decodeConnectionCountsHeader(request)
	if err != nil {
		return nil, err
	}
	c.mutex.RLock()
	response, isKnown := c.local.encodeHeader(), incarnation == c.local.incarnation
	c.mutex.RUnlock()
	// A shard that changes meanwhile is sent again in the next response.
	for index := range connectionCountsShardCount {
		c.mutex.RLock()
		if !isKnown || c.shardRevisions[index] > revision {
			response = appendShard(response, uint8(index), c.local.shards[index])
		}
		c.mutex.RUnlock()
	}
	return response, nil
}

func appendShard(response []byte, index uint8, shard map[clientKey]uint32) []byte {
	remainingCount := min(len(shard), maxShardEntries)
	response = binary.LittleEndian.AppendUint16(append(response, index), uint16(remainingCount))
	for key, count := range shard {
		remainingCount--
		if remainingCount < 0 {
			break
		}
		response = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(response, uint32(key)), count)
	}
	return response
}

// UpdatePeer fetches the changes of peer id. call passes its request to that peer's
// RespondToRequest. Of overlapping calls for one id, the one that began last takes effect.
func (c *ConnectionCounts) UpdatePeer(id uint64, call func(request []byte) ([]byte, error)) error {
	var table connectionCountsTable
	c.mutex.RLock()
	if previous := c.peers[id]; previous != nil {
		table = *previous
	}
	c.mutex.RUnlock()
	table.fetchTime = time.Now()
	response, err := call(table.encodeHeader())
	if err != nil {
		return err
	}
	if err := table.applyResponse(response); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.peers[id]; previous == nil || !table.fetchTime.Before(previous.fetchTime) {
		c.peers[id] = &table
		c.trackRestart(id, previous, &table)
	}
	return nil
}

// applyResponse replaces shards of t, and modifies none.
func (t *connectionCountsTable) applyResponse(response []byte) (err error) {
	if t.incarnation, t.revision, err = decodeConnectionCountsHeader(response); err != nil {
		return err
	}
	for rest := response[connectionCountsHeaderBytes:]; len(rest) > 0; {
		if len(rest) < shardHeaderBytes {
			return fmt.Errorf("census shard has %d bytes, expected at least %d", len(rest), shardHeaderBytes)
		}
		entryCount := int(binary.LittleEndian.Uint16(rest[1:]))
		end := shardHeaderBytes + entryCount*connectionCountsEntryBytes
		if entryCount > maxShardEntries || end > len(rest) {
			return fmt.Errorf("census shard %d has the invalid entry_count %d, with %d bytes left", rest[0], entryCount, len(rest))
		}
		shard := make(map[clientKey]uint32, entryCount)
		for entry := range slices.Chunk(rest[shardHeaderBytes:end], connectionCountsEntryBytes) {
			shard[clientKey(binary.LittleEndian.Uint32(entry))] = binary.LittleEndian.Uint32(entry[4:])
		}
		t.shards[rest[0]], rest = shard, rest[end:]
	}
	return nil
}
