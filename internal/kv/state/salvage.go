package state

import (
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/requestid"
)

// LogSalvager fills a Machine from entries whose preceding state is lost. See mvcc.Store.SalvageTxn.
type LogSalvager struct {
	machine  *Machine
	salvaged *mvcc.Store
	// appliedIDs rejects the later copies of a write.
	appliedIDs map[requestid.ID]bool
}

// NewLogSalvager returns a salvager for m, which must not be shared, and must be empty if salvaged is nil.
func (m *Machine) NewLogSalvager(salvaged *mvcc.Store) *LogSalvager {
	m.sessions = sessionTable{}
	return &LogSalvager{m, salvaged, map[requestid.ID]bool{}}
}

// SalvageEntry applies the transactions of entry that no earlier one has had.
func (s *LogSalvager) SalvageEntry(entry *raft.Entry) error {
	if entry.Type != raft.EntryCommand {
		return nil
	}
	if err := VerifyBatch(entry.Data); err != nil {
		return err
	}
	m, reader := s.machine, wire.NewReader(entry.Data)
	if !m.sessions.admit(readBatchHeader(reader), entry.Index, m.maxSessions) {
		return nil
	}
	for range reader.Count() {
		command := Command(reader.Bytes())
		write, isIdentified, _ := readIdentity(wire.NewReader(command))
		if encoded := command.getTxn(); encoded != nil && !s.appliedIDs[write.id] {
			if err := m.store.SalvageTxn(encoded, entry.Address+uint64(reader.Offset()-len(encoded)), s.salvaged); err != nil {
				return err
			}
		}
		s.appliedIDs[write.id] = isIdentified
	}
	return reader.Finish()
}

// Finish makes the Machine ready for a backup.
func (s *LogSalvager) Finish() {
	s.machine.sessions = sessionTable{}
	s.machine.store.FinishSalvage()
}
