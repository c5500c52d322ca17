package limit

import (
	"encoding/binary"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"

	"steadykv.example/steadykv/internal/base/wire"
)

// LeaseOwners has the user of each lease that was granted while that user had a limit of Leases.
// The zero value is empty, and all methods are safe for concurrent use.
type LeaseOwners struct {
	mutex  sync.RWMutex
	owners btree.Map[int64, string]
	counts btree.Map[string, int64]
	hash   uint64 // the sum of hashOwner
}

func appendOwner(destination []byte, leaseID int64, user string) []byte {
	return wire.AppendString(binary.LittleEndian.AppendUint64(destination, uint64(leaseID)), user)
}

func hashOwner(leaseID int64, user string) uint64 {
	return xxhash.Sum64(appendOwner(nil, leaseID, user))
}

// Add records the owner of a lease that has none.
func (o *LeaseOwners) Add(leaseID int64, user string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	count, _ := o.counts.Get(user)
	o.counts.Set(user, count+1)
	o.owners.Set(leaseID, user)
	o.hash += hashOwner(leaseID, user)
}

// Remove forgets the owner of a lease, if it has one.
func (o *LeaseOwners) Remove(leaseID int64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	user, exists := o.owners.Delete(leaseID)
	if !exists {
		return
	}
	o.hash -= hashOwner(leaseID, user)
	if count, _ := o.counts.Get(user); count > 1 {
		o.counts.Set(user, count-1)
	} else {
		o.counts.Delete(user)
	}
}

// CountLeases returns the number of leases that user owns.
func (o *LeaseOwners) CountLeases(user string) int64 {
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	count, _ := o.counts.Get(user)
	return count
}

// Hash returns a hash of all owners in constant time.
func (o *LeaseOwners) Hash() uint64 {
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	return o.hash
}

// Clone returns a copy-on-write copy in constant time. It returns nil if o is nil or empty.
func (o *LeaseOwners) Clone() *LeaseOwners {
	if o == nil {
		return nil
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.owners.Len() == 0 {
		return nil
	}
	return &LeaseOwners{owners: *o.owners.Copy(), counts: *o.counts.Copy(), hash: o.hash}
}

// Replace sets the contents of o to those of source, which may be nil.
func (o *LeaseOwners) Replace(source *LeaseOwners) {
	clone := source.Clone()
	if clone == nil {
		clone = &LeaseOwners{}
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.owners, o.counts, o.hash = clone.owners, clone.counts, clone.hash
}

// AppendLeaseOwners appends the encoding of owners, which may be nil:
//
//	count uvarint | count * (lease ID 8 bytes | user), by ascending ID
func AppendLeaseOwners(destination []byte, owners *LeaseOwners) []byte {
	clone := owners.Clone()
	if clone == nil {
		return append(destination, 0)
	}
	destination = binary.AppendUvarint(destination, uint64(clone.owners.Len()))
	for leaseID, user := range clone.owners.Scan {
		destination = appendOwner(destination, leaseID, user)
	}
	return destination
}

// ReadLeaseOwners reads the output of AppendLeaseOwners. It reports errors through reader.
func ReadLeaseOwners(reader *wire.Reader) *LeaseOwners {
	owners := &LeaseOwners{}
	for range reader.Count() {
		leaseID, user := int64(reader.Uint64()), reader.Text()
		if lastID, _, exists := owners.owners.Max(); exists && leaseID <= lastID {
			reader.Fail("unsorted lease owners")
			break
		}
		owners.Add(leaseID, user)
	}
	return owners.Clone()
}
