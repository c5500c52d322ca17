// Package lease has the replicated table of leases and the leader's record of
// their deadlines. Renewals are not logged, so deadlines are not replicated.
package lease

import (
	"encoding/binary"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"

	"steadykv.example/steadykv/internal/base/wire"
)

// MaxTTL is the largest TTL in seconds. It is the same as etcd's.
const MaxTTL = 9_000_000_000

// Lease is the replicated part of a lease.
type Lease struct {
	ID int64
	// TTL is in seconds, from 1 to MaxTTL.
	TTL int64
	// GrantIndex is the log index of the grant. It distinguishes the leases
	// that had the same ID at different times.
	GrantIndex uint64
}

// IsValid reports whether l has an ID and a TTL in the permitted range.
func (l Lease) IsValid() bool { return l.ID != 0 && l.TTL > 0 && l.TTL <= MaxTTL }

// AppendTo appends what ReadLease reads.
func (l Lease) AppendTo(destination []byte) []byte {
	destination = binary.LittleEndian.AppendUint64(destination, uint64(l.ID))
	destination = binary.AppendUvarint(destination, uint64(l.TTL))
	return binary.AppendUvarint(destination, l.GrantIndex)
}

func (l Lease) computeHash() uint64 {
	var buffer [8 + 2*binary.MaxVarintLen64]byte
	return xxhash.Sum64(l.AppendTo(buffer[:0]))
}

// Change is a grant, a revocation or a checkpoint that the state machine applied.
type Change struct {
	Lease
	IsRevoked, IsCheckpoint bool
	// ElapsedSeconds is that of a checkpoint, and less than TTL.
	ElapsedSeconds int64
}

// Table is the set of granted leases. The zero value is empty, and all methods
// are safe for concurrent use.
type Table struct {
	mutex  sync.RWMutex
	leases btree.Map[int64, Lease]
	hash   uint64 // the sum of the hashes of leases
	// checkpoints has the elapsed seconds that are not 0, by lease ID.
	checkpoints     btree.Map[int64, int64]
	checkpointHash  uint64
	checkpointOrder CheckpointOrder
}

// Get returns the lease with id.
func (t *Table) Get(id int64) (Lease, bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.leases.Get(id)
}

// Has reports whether a lease with id exists.
func (t *Table) Has(id int64) bool {
	_, exists := t.Get(id)
	return exists
}

// Len returns the number of leases.
func (t *Table) Len() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.leases.Len()
}

// Hash returns a hash of all leases, without their checkpoints, in constant time.
func (t *Table) Hash() uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.hash
}

// List returns all leases in ID order. It does not block writers while it copies.
func (t *Table) List() []Lease { return t.Clone().leases.Values() }

// Add inserts lease. It returns false if lease.ID is in use.
func (t *Table) Add(lease Lease) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, exists := t.leases.Get(lease.ID); exists {
		return false
	}
	t.leases.Set(lease.ID, lease)
	t.hash += lease.computeHash()
	return true
}

// Remove deletes the lease with id, if there is one.
func (t *Table) Remove(id int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if lease, exists := t.leases.Delete(id); exists {
		t.hash -= lease.computeHash()
		t.removeCheckpoint(id)
	}
}

// Clone returns a copy-on-write copy in constant time.
func (t *Table) Clone() *Table {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return &Table{leases: *t.leases.Copy(), hash: t.hash, checkpoints: *t.checkpoints.Copy(), checkpointHash: t.checkpointHash, checkpointOrder: t.checkpointOrder}
}

// Replace sets the contents of t to those of source.
func (t *Table) Replace(source *Table) {
	clone := source.Clone()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.leases, t.hash = clone.leases, clone.hash
	t.checkpoints, t.checkpointHash, t.checkpointOrder = clone.checkpoints, clone.checkpointHash, clone.checkpointOrder
}

// AppendLeases appends the encoding of leases. The enclosing format has the version.
//
//	count uvarint | count * (ID 8 bytes | TTL uvarint | grant index uvarint)
func AppendLeases(destination []byte, leases []Lease) []byte {
	destination = binary.AppendUvarint(destination, uint64(len(leases)))
	for _, lease := range leases {
		destination = lease.AppendTo(destination)
	}
	return destination
}

// ReadLease reads one element of the list that AppendLeases wrote.
func ReadLease(reader *wire.Reader) Lease {
	return Lease{ID: int64(reader.Uint64()), TTL: int64(reader.Uvarint()), GrantIndex: reader.Uvarint()}
}

// ReadTable reads a list written by AppendLeases. It reports errors through reader.
func ReadTable(reader *wire.Reader) *Table {
	table := &Table{}
	for range reader.Count() {
		if lease := ReadLease(reader); !lease.IsValid() || !table.Add(lease) {
			reader.Fail("invalid or duplicate lease")
			break
		}
	}
	return table
}
