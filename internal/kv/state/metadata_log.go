package state

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/lease"
	"steadykv.example/steadykv/internal/kv/limit"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

const (
	// maxMetadataLogWeight bounds a metadataLog. A change of a lease weighs 1.
	maxMetadataLogWeight = 1 << 16
	// authChangeWeight is high, because a backup receives each such change as all users, roles and limits.
	authChangeWeight = 1 << 10
)

// MetadataChange is one change of the leases, the auth state or the limits.
type MetadataChange struct {
	// Index is that of its entry, and Revision is the store's revision after it.
	Index    uint64
	Revision int64
	// Auth and Limits replace the previous ones, unless Auth is nil. Then it is a change of Lease.
	Auth   *auth.State
	Limits *limit.Table
	Lease  lease.Change
	// LeaseOwner is the user whose limit counts a granted lease, if any.
	LeaseOwner string
}

func (c *MetadataChange) getWeight() int {
	if c.Auth != nil {
		return authChangeWeight
	}
	return 1
}

// metadataLog has the latest changes, so that an incremental backup can give each revision its own
// leases, users and limits. It is not replicated. It has every change of the entries above startIndex.
type metadataLog struct {
	startIndex uint64
	changes    pool.Queue[MetadataChange]
	weight     int
}

// logMetadataChange requires applyMutex, and follows the change.
func (m *Machine) logMetadataChange(current *batch, change MetadataChange) {
	log := &m.metadataLog
	change.Index, change.Revision = current.entry.Index, m.store.Revision()
	log.changes.Push(change)
	log.weight += change.getWeight()
	for log.weight > maxMetadataLogWeight {
		oldest := &log.changes.Items()[0]
		log.startIndex, log.weight = oldest.Index, log.weight-oldest.getWeight()
		log.changes.DropFirst(1)
	}
}

// OpenViewSince is OpenView. It also returns the changes by the entries above index, if this process still has them all.
func (m *Machine) OpenViewSince(index uint64) (capture *Capture, view *mvcc.View, changes []MetadataChange, hasChanges bool) {
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	hasChanges = index >= m.metadataLog.startIndex
	if logged := m.metadataLog.changes.Items(); hasChanges {
		changes = slices.Clone(logged[sort.Search(len(logged), func(i int) bool { return logged[i].Index > index }):])
	}
	return m.captureLocked(), m.store.OpenView(), changes, hasChanges
}

// ApplyChange changes m, whose Leases and LeaseOwners no Machine may share.
func (m *Metadata) ApplyChange(change MetadataChange) {
	owners := new(limit.LeaseOwners)
	owners.Replace(m.LeaseOwners)
	switch {
	case change.Auth != nil:
		m.Auth, m.Limits = change.Auth, change.Limits
	case change.Lease.IsRevoked:
		m.Leases.Remove(change.Lease.ID)
		owners.Remove(change.Lease.ID)
	default:
		m.Leases.Add(change.Lease.Lease)
		if change.LeaseOwner != "" {
			owners.Add(change.Lease.ID, change.LeaseOwner)
		}
	}
	m.LeaseOwners = owners.Clone()
}

// ComputeBackupHash covers all that a MetadataChange can change, except the key that signs tokens.
func (m *Metadata) ComputeBackupHash() uint64 {
	encoded := binary.LittleEndian.AppendUint64(limit.AppendTable(nil, m.Limits), m.Leases.Hash())
	encoded = binary.LittleEndian.AppendUint64(encoded, m.Auth.WithoutTokenKey().Hash())
	if m.LeaseOwners != nil {
		encoded = binary.LittleEndian.AppendUint64(encoded, m.LeaseOwners.Hash())
	}
	return xxhash.Sum64(encoded)
}

// AppendMetadataChange appends the encoding of change, without the key that signs tokens:
//
//	index uvarint | revision varint | has auth byte | with auth: auth.AppendState | limit.AppendTable |
//	otherwise: revoked byte | lease ID 8 bytes | TTL uvarint | grant index uvarint | owner length uvarint | owner
func AppendMetadataChange(destination []byte, change MetadataChange) []byte {
	destination = binary.AppendVarint(binary.AppendUvarint(destination, change.Index), change.Revision)
	destination = wire.AppendBool(destination, change.Auth != nil)
	if change.Auth != nil {
		return limit.AppendTable(auth.AppendState(destination, change.Auth.WithoutTokenKey()), change.Limits)
	}
	destination = change.Lease.AppendTo(wire.AppendBool(destination, change.Lease.IsRevoked))
	return wire.AppendString(destination, change.LeaseOwner)
}

// ReadMetadataChange reads the output of AppendMetadataChange. It reports errors through reader.
func ReadMetadataChange(reader *wire.Reader) MetadataChange {
	change := MetadataChange{Index: reader.Uvarint(), Revision: reader.Varint()}
	hasAuth := reader.Bool()
	if hasAuth {
		change.Auth, change.Limits = auth.ReadState(reader), limit.ReadTable(reader)
		return change
	}
	change.Lease = lease.Change{IsRevoked: reader.Bool(), Lease: lease.ReadLease(reader)}
	change.LeaseOwner = reader.Text()
	if !change.Lease.IsValid() {
		reader.Fail("invalid lease")
	}
	return change
}
