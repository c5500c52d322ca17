package state

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/version"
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
	// A change of single records weighs minDeltaWeight, and 1 more for each deltaWeightBytes of its encoding.
	minDeltaWeight, deltaWeightBytes = 4, 128
	// maxCopiedAuthBytes bounds the copies of all users, roles and limits in the result of OpenViewSince, unless there is only one.
	maxCopiedAuthBytes = 16 << 20
)

// The kinds of an encoded MetadataChange. The last two need version.Cluster5.
const (
	metadataKindLease byte = iota
	metadataKindCopy
	metadataKindAuthDelta
	metadataKindLimit
)

// MetadataChange is one change of the leases, the auth state or the limits.
type MetadataChange struct {
	// Index is that of its entry, and Revision is the store's revision after it.
	Index    uint64
	Revision int64
	// Auth and Limits replace the previous ones, unless Auth is nil. From version.Cluster5 on, AuthDelta or Limit is set instead.
	Auth      *auth.State
	Limits    *limit.Table
	AuthDelta *auth.Delta
	// Limit replaces that of its subject, or removes it.
	Limit *limit.Change
	// Lease is the change if all of the above are nil.
	Lease lease.Change
	// LeaseOwner is the user whose limit counts a granted lease, if any.
	LeaseOwner string
}

func (c *MetadataChange) getWeight() int {
	switch {
	case c.Auth != nil:
		return authChangeWeight
	case c.AuthDelta != nil || c.Limit != nil:
		return minDeltaWeight + len(AppendMetadataChange(nil, *c))/deltaWeightBytes
	}
	return 1
}

// describeAuthChange follows a successful change.
func (m *Machine) describeAuthChange(change auth.Change) MetadataChange {
	if m.ClusterVersion() < version.Cluster5 {
		return MetadataChange{Auth: m.Auth(), Limits: m.limits.Load()}
	}
	return MetadataChange{AuthDelta: m.Auth().GetDelta(change)}
}

// describeLimitChange follows a successful change of the limit of subject.
func (m *Machine) describeLimitChange(subject limit.Subject) MetadataChange {
	if m.ClusterVersion() < version.Cluster5 {
		return MetadataChange{Auth: m.Auth(), Limits: m.limits.Load()}
	}
	limits := m.limits.Load().List()
	if index := slices.IndexFunc(limits, func(listed *limit.Limit) bool { return listed.Subject == subject }); index >= 0 {
		return MetadataChange{Limit: &limit.Change{Limit: *limits[index]}}
	}
	return MetadataChange{Limit: &limit.Change{Limit: limit.Limit{Subject: subject}, IsRemoval: true}}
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

// OpenViewSince is OpenView. It also returns the changes by the entries above index, if this process still has them all, and they are not too large.
func (m *Machine) OpenViewSince(index uint64) (capture *Capture, view *mvcc.View, changes []MetadataChange, hasChanges bool) {
	capture, view, changes, hasChanges = m.openViewWithChanges(index)
	var encoded []byte
	copiedBytes := 0
	for _, change := range changes {
		if change.Auth == nil {
			continue
		}
		encoded = AppendMetadataChange(encoded[:0], change)
		if copiedBytes > 0 && copiedBytes+len(encoded) > maxCopiedAuthBytes {
			return capture, view, nil, false
		}
		copiedBytes += len(encoded)
	}
	return capture, view, changes, hasChanges
}

func (m *Machine) openViewWithChanges(index uint64) (capture *Capture, view *mvcc.View, changes []MetadataChange, hasChanges bool) {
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
	case change.AuthDelta != nil:
		m.Auth = m.Auth.WithDelta(change.AuthDelta)
	case change.Limit != nil:
		// A change that fails leaves the table, which then has the wrong hash.
		m.Limits, _ = m.Limits.WithChange(limit.Change{Limit: limit.Limit{Subject: change.Limit.Subject}, IsRemoval: true})
		if !change.Limit.IsRemoval {
			m.Limits, _ = m.Limits.WithChange(*change.Limit)
		}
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
//	index uvarint | revision varint | kind byte | one of:
//	  lease:      revoked byte | lease ID 8 bytes | TTL uvarint | grant index uvarint | owner length uvarint | owner
//	  copy:       auth.AppendState | limit.AppendTable
//	  auth delta: auth.AppendDelta
//	  limit:      limit.AppendChange
func AppendMetadataChange(destination []byte, change MetadataChange) []byte {
	destination = binary.AppendVarint(binary.AppendUvarint(destination, change.Index), change.Revision)
	switch {
	case change.Auth != nil:
		return limit.AppendTable(auth.AppendState(append(destination, metadataKindCopy), change.Auth.WithoutTokenKey()), change.Limits)
	case change.AuthDelta != nil:
		return auth.AppendDelta(append(destination, metadataKindAuthDelta), change.AuthDelta)
	case change.Limit != nil:
		return limit.AppendChange(append(destination, metadataKindLimit), *change.Limit)
	}
	destination = change.Lease.AppendTo(wire.AppendBool(append(destination, metadataKindLease), change.Lease.IsRevoked))
	return wire.AppendString(destination, change.LeaseOwner)
}

// ReadMetadataChange reads the output of AppendMetadataChange. It reports errors through reader.
func ReadMetadataChange(reader *wire.Reader) MetadataChange {
	change := MetadataChange{Index: reader.Uvarint(), Revision: reader.Varint()}
	switch kind := reader.Byte(); kind {
	case metadataKindCopy:
		change.Auth, change.Limits = auth.ReadState(reader), limit.ReadTable(reader)
	case metadataKindAuthDelta:
		change.AuthDelta = auth.ReadDelta(reader)
	case metadataKindLimit:
		change.Limit = new(limit.ReadChange(reader))
	case metadataKindLease:
		change.Lease = lease.Change{IsRevoked: reader.Bool(), Lease: lease.ReadLease(reader)}
		change.LeaseOwner = reader.Text()
		if !change.Lease.IsValid() {
			reader.Fail("invalid lease")
		}
	default:
		reader.FailUnsupported(fmt.Sprintf("metadata change kind %d", kind))
	}
	return change
}
