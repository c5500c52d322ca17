package state

import (
	"bytes"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// These bound the additions that NOSPACE permits. They are part of the result of applying a command.
const (
	// maxReserveBytes bounds a key and its uncompressed value together.
	maxReserveBytes = 4 << 10
	// maxReserveTTL is the default TTL of a session of clientv3's package concurrency, in seconds.
	maxReserveTTL = 60
	// compactionClaimKey is the key that kube-apiserver must write before each of its compactions.
	compactionClaimKey = "compact_rev_key"
)

// Addition is a command that may add data: a lease grant, or a transaction with a put in any branch.
// Limits and NOSPACE apply to no other command. Its slices alias the command.
type Addition struct {
	// User is empty while auth is disabled.
	User []byte
	// Puts is empty for a grant.
	Puts         []mvcc.Put
	IsGrant      bool
	LeaseTTL     int64
	CommandBytes int64
	// KeptBytes is 0 until MeasureKeptValues is called.
	KeptBytes int64
}

// ParseAddition reports whether c is an Addition. It reuses the memory of puts.
func (c Command) ParseAddition(puts []mvcc.Put) (addition Addition, isAddition bool) {
	kind, user, payload := c.splitUser()
	addition = Addition{User: user, Puts: puts[:0], IsGrant: kind == kindLeaseGrant, CommandBytes: int64(len(c))}
	if addition.IsGrant {
		reader := wire.NewReader(payload)
		reader.Uint64()
		addition.LeaseTTL = reader.Varint()
	} else if kind == kindTxn {
		addition.Puts = mvcc.AppendPuts(addition.Puts, payload)
	}
	return addition, addition.IsGrant || len(addition.Puts) > 0
}

// IsCompactionClaim reports whether the only put of a is that of compactionClaimKey.
func (a *Addition) IsCompactionClaim() bool {
	return len(a.Puts) == 1 && string(a.Puts[0].Key) == compactionClaimKey
}

// EstimateGrowth returns about the most that a adds to the memory or the disk use of a member.
func (a *Addition) EstimateGrowth() int64 {
	if a.IsGrant {
		return LeaseMemoryBytes
	}
	return a.CommandBytes + a.KeptBytes + int64(len(a.Puts))*mvcc.PutOverheadBytes
}

// MeasureKeptValues adds the values that puts with ignore_value repeat to a. Their sizes may differ between members.
func (a *Addition) MeasureKeptValues(store *mvcc.Store) {
	a.KeptBytes += store.MeasureKeptValues(a.Puts)
}

// VisitMismatchedAdditions calls visit for each Addition in entry, unless member proposed that. visit must not retain it.
func VisitMismatchedAdditions(entry *raft.Entry, member uint64, visit func(*Addition)) {
	if header, err := DecodeBatchHeader(entry.Data); err != nil || header.Member == member {
		return
	}
	var addition Addition
	for command := range iterateCommands(entry) {
		var isAddition bool
		addition, isAddition = command.ParseAddition(addition.Puts)
		if isAddition {
			visit(&addition)
		}
	}
}

// checkAddition returns the rejection of command under NOSPACE or a limit. It uses only state that is equal on all members.
func (m *Machine) checkAddition(command Command) error {
	hasAlarm := m.HasAlarm(pb.AlarmType_NOSPACE)
	if !hasAlarm && m.limits.Load() == nil {
		return nil
	}
	addition, isAddition := command.ParseAddition(m.puts)
	m.puts = addition.Puts
	defer clear(m.puts) // drops the references to the entry
	if !isAddition {
		return nil
	}
	if hasAlarm || m.hasKeyLimit(&addition) {
		m.store.ReleaseLock()
	}
	if hasAlarm && !m.FitsReserve(&addition) {
		return rpctypes.ErrGRPCNoSpace
	}
	return m.CheckCounts(&addition)
}

// FitsReserve reports whether NOSPACE permits addition: if it is critical, a grant with a short TTL, or
// has only small puts of existing keys, lock keys or compactionClaimKey. Its proposer bounds the sum of such additions.
func (m *Machine) FitsReserve(addition *Addition) bool {
	switch {
	case m.ClusterVersion() < version.Cluster4:
		return false
	case m.IsCritical(addition):
		return true
	case addition.IsGrant:
		return addition.LeaseTTL <= maxReserveTTL
	}
	for _, put := range addition.Puts {
		if int64(len(put.Key))+put.Size.ValueBytes > maxReserveBytes {
			return false
		}
		if _, isLive := m.store.GetKeySize(put.Key); !isLive && !isLockKey(put) && !addition.IsCompactionClaim() {
			return false
		}
	}
	return true
}

// isLockKey recognizes the key of a candidate in etcd's locks and elections, which ends in the ID of its lease.
func isLockKey(put mvcc.Put) bool {
	return put.Lease != 0 && bytes.HasSuffix(put.Key, strconv.AppendInt([]byte{'/'}, put.Lease, 16))
}
