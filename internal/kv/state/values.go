package state

import (
	"errors"
	"fmt"
	"slices"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// ErrValueNeeded is wrapped by an error of Apply that changed nothing: the entry
// compares a value that cannot be read now. The caller repeats the call.
var ErrValueNeeded = errors.New("the entry compares a value that is not readable")

// getDigestPolicy follows the earlier releases while they may apply the same entry. Their logs have no compare results.
func (m *Machine) getDigestPolicy() mvcc.DigestPolicy {
	switch clusterVersion := m.ClusterVersion(); {
	case clusterVersion < version.Cluster2:
		return mvcc.DigestUnused
	case clusterVersion == version.Cluster2 || m.compares.assumesEquality:
		return mvcc.DigestAssumesEquality
	}
	return mvcc.DigestProvesInequality
}

// SetAssumesEqualDigests makes Apply take a lost value for equal to an operand with its CRC32C.
// It is for an export, which reports the assumption; a running member never assumes. Only the caller of Apply may call it.
func (m *Machine) SetAssumesEqualDigests(assumesEquality bool) {
	m.compares.assumesEquality = assumesEquality
}

// getMaxComparedKeys is 0, for no limit, while members of release 0.2.0 may apply the same entry.
func (m *Machine) getMaxComparedKeys() int {
	if m.ClusterVersion() < version.Cluster2 {
		return 0
	}
	return mvcc.MaxComparedKeys
}

// getBudget is nil, for no limit, while members of release 0.5.0 may apply the same entry.
func (m *Machine) getBudget(current *batch) *mvcc.EntryBudget {
	if m.ClusterVersion() < version.Cluster5 {
		return nil
	}
	return &current.budget
}

// loadValues makes resident the values that entry may compare, and first evicts those beyond the memory limit.
func (m *Machine) loadValues(entry *raft.Entry) error {
	m.store.EvictExcessValues()
	m.compares.beginEntry(entry)
	if m.compares.current.IsReplayed || !m.store.HasUnloadedValues() {
		return nil
	}
	for command := range iterateCommands(entry) {
		if encoded := command.getTxn(); encoded != nil {
			hints, _ := command.SplitCompareHints()
			m.compares.hints.AddHints(hints, encoded)
			if err := m.store.PrepareTxn(encoded, m.getDigestPolicy(), m.compares.hints); err != nil {
				return fmt.Errorf("%w: %w", ErrValueNeeded, err)
			}
		}
	}
	return nil
}

// CheckValues returns an error if command needs a value that this member can
// neither read nor fetch. Such a command must not be proposed.
func (m *Machine) CheckValues(command Command) error {
	if !m.store.HasUnloadedValues() {
		return nil
	}
	if encoded := command.getTxn(); encoded != nil {
		return m.store.CheckTxn(encoded)
	}
	return nil
}

// AddCompareHints returns command, or a copy with the hints that decide its compares if their values are lost before it is applied.
func (m *Machine) AddCompareHints(command Command) Command {
	encoded := command.getTxn()
	if encoded == nil || m.ClusterVersion() < version.Cluster5 {
		return command
	}
	hints := m.store.AppendCompareHints(nil, encoded)
	if len(hints) == 0 {
		return command
	}
	return slices.Concat(wire.AppendBytes([]byte{kindHinted}, hints), []byte(command))
}

// SplitCompareHints reverses Machine.AddCompareHints.
func (c Command) SplitCompareHints() (hints []byte, original Command) {
	reader := wire.NewReader(c)
	if reader.Byte() != kindHinted {
		return nil, c
	}
	return reader.Bytes(), reader.Raw(reader.Remaining())
}

// getTxn returns the encoded transaction in c, or nil if c is of another kind.
func (c Command) getTxn() []byte {
	if kind, payload := c.splitKind(); kind == kindTxn {
		return payload
	}
	return nil
}
