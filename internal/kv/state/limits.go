package state

import (
	"bytes"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/kv/limit"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// ErrLimitsUnsupported rejects NewLimitCommand below cluster version 4.
var ErrLimitsUnsupported = status.Error(codes.FailedPrecondition, "limits need cluster version 4; upgrade all members, and raise --max-cluster-version")

// NewLimitCommand sets or removes a limit. It requires cluster version 4.
func NewLimitCommand(change limit.Change) Command {
	return limit.AppendChange([]byte{kindLimit}, change)
}

// GetLimits returns the limits in force, with one atomic load if there are none. Those
// of a backup have no effect on a cluster that is restored below version 4.
func (m *Machine) GetLimits() *limit.Table {
	if limits := m.limits.Load(); limits != nil && m.ClusterVersion() >= version.Cluster4 {
		return limits
	}
	return nil
}

// HasLimitState reports whether the state has limits or owners of leases, whether or not they are in force. No entry may be applied meanwhile.
func (m *Machine) HasLimitState() bool { return m.limits.Load() != nil || m.leaseOwners.Clone() != nil }

func (m *Machine) changeLimit(change limit.Change) error {
	if m.ClusterVersion() < version.Cluster4 {
		return ErrLimitsUnsupported
	}
	changed, err := m.limits.Load().WithChange(change)
	m.limits.Store(changed)
	return err
}

// AppendLimits appends each limit of table that applies to a, once. A grant has those of its user and of the empty prefix.
func (a *Addition) AppendLimits(limits []*limit.Limit, table *limit.Table) []*limit.Limit {
	for index := range max(len(a.Puts), 1) {
		for matched := range table.IterateMatches(a.GetKey(index), a.User) {
			if !slices.Contains(limits, matched) {
				limits = append(limits, matched)
			}
		}
	}
	return limits
}

// GetKey returns the key of the put at index, or nil for a grant.
func (a *Addition) GetKey(index int) []byte {
	if a.IsGrant {
		return nil
	}
	return a.Puts[index].Key
}

// IsCritical reports whether the user of addition, or each of its keys, is critical.
func (m *Machine) IsCritical(addition *Addition) bool {
	for index := range max(len(addition.Puts), 1) {
		if !m.GetLimits().IsCritical(addition.GetKey(index), addition.User) {
			return false
		}
	}
	return true
}

// hasKeyLimit reports whether CheckCounts locks the store.
func (m *Machine) hasKeyLimit(addition *Addition) bool {
	var limits [4]*limit.Limit
	return slices.ContainsFunc(addition.AppendLimits(limits[:0], m.GetLimits()), func(matched *limit.Limit) bool { return matched.MaxKeys != nil })
}

// CheckCounts returns a limit.ExceededError if addition may add a key or a lease beyond a limit. It
// counts the puts of all branches, and no deletes. The applier and the proposer both call it.
func (m *Machine) CheckCounts(addition *Addition) error {
	var limits [4]*limit.Limit
	for _, matched := range addition.AppendLimits(limits[:0], m.GetLimits()) {
		if addition.IsGrant && matched.MaxLeases != nil && m.CountLeases(matched.User) >= *matched.MaxLeases {
			return limit.ExceededError{Limit: matched, Quantity: limit.Leases}
		}
		if matched.MaxKeys == nil {
			continue
		}
		if newCount := m.countNewKeys(addition.Puts, matched); newCount > 0 && m.store.CountPrefixKeys(matched.Prefix)+newCount > *matched.MaxKeys {
			return limit.ExceededError{Limit: matched, Quantity: limit.Keys}
		}
	}
	return nil
}

func (m *Machine) countNewKeys(puts []mvcc.Put, matched *limit.Limit) int64 {
	newKeys := make([][]byte, 0, 4)
	for _, put := range puts {
		if !matched.Prefix.Matches(put.Key) {
			continue
		}
		if _, isLive := m.store.GetKeySize(put.Key); !isLive {
			newKeys = append(newKeys, put.Key)
		}
	}
	// Two branches may put the same key.
	slices.SortFunc(newKeys, bytes.Compare)
	return int64(len(slices.CompactFunc(newKeys, bytes.Equal)))
}

// CountLeases returns the leases that count against the limit of user, or all leases if user is empty.
func (m *Machine) CountLeases(user string) int64 {
	if user == "" {
		return int64(m.leases.Len())
	}
	return m.leaseOwners.CountLeases(user)
}

// recordLeaseOwner follows the grant of the lease with id by command. It returns the owner, or "".
func (m *Machine) recordLeaseOwner(id int64, command Command) string {
	_, user, _ := command.splitUser()
	if matched := m.GetLimits().GetUserLimit(user); matched != nil && matched.MaxLeases != nil {
		m.leaseOwners.Add(id, matched.User)
		return matched.User
	}
	return ""
}
