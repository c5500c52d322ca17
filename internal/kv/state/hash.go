package state

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/limit"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// HashRecord is a member's state hash at the hash check in the entry at Index.
type HashRecord struct{ Index, Hash uint64 }

// HashMismatch says that Member reported a different hash than this member
// computed for the same hash check.
type HashMismatch struct {
	Local        HashRecord
	Member       uint64
	ReportedHash uint64
	// IsLocalOutvoted is true if a majority of the voters has reported
	// ReportedHash, so this member's state is the one that diverged.
	IsLocalOutvoted bool
}

// hashCheck is the latest hash check that this process applied. It is not part
// of the replicated state.
type hashCheck struct {
	local   HashRecord
	reports map[uint64]uint64 // the reported hashes that differ from local, by member ID
}

// Hash returns a hash of the revision and its gaps, the keys, leases, limits and auth state in constant
// time, with the index of the last applied entry.
func (m *Machine) Hash() HashRecord {
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	return HashRecord{Index: m.applied.Index, Hash: m.computeHash()}
}

func (m *Machine) computeHash() uint64 {
	var encoded []byte
	for _, part := range [...]uint64{uint64(m.store.Revision()), m.store.Hash(), m.leases.Hash(), m.Auth().Hash()} {
		encoded = binary.LittleEndian.AppendUint64(encoded, part)
	}
	// Without gaps and limits, the hash is that of cluster version 3.
	if gaps := m.store.RevisionGaps(); len(gaps) > 0 {
		encoded = mvcc.AppendRevisionGaps(encoded, gaps)
	}
	if limits, ownerHash := m.limits.Load(), m.leaseOwners.Hash(); limits != nil || ownerHash != 0 {
		encoded = binary.LittleEndian.AppendUint64(limit.AppendTable(encoded, limits), ownerHash)
	}
	if _, checkpointHash := m.leases.GetCheckpointState(); checkpointHash != 0 {
		encoded = binary.LittleEndian.AppendUint64(encoded, checkpointHash)
	}
	return xxhash.Sum64(encoded)
}

// compare returns nil if reported matches the local hash or is for another check.
func (c *hashCheck) compare(member uint64, reported HashRecord, configuration *raft.Configuration) *HashMismatch {
	if c.reports == nil || reported.Index != c.local.Index || reported.Hash == c.local.Hash {
		return nil
	}
	mismatch := &HashMismatch{Local: c.local, Member: member, ReportedHash: reported.Hash}
	if configuration == nil || !configuration.IsVoter(member) {
		return mismatch
	}
	c.reports[member] = reported.Hash
	voteCount := 0
	for voter, hash := range c.reports {
		if hash == reported.Hash && configuration.IsVoter(voter) {
			voteCount++
		}
	}
	mismatch.IsLocalOutvoted = voteCount > configuration.CountVoters()/2
	return mismatch
}
