package state

import (
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/requestid"
)

// LogSalvager fills an empty Machine from entries whose preceding state is lost. See mvcc.Store.SalvageTxn.
type LogSalvager struct {
	machine *Machine
	// appliedIDs rejects the later copies of a write.
	appliedIDs map[requestid.ID]bool
}

// NewLogSalvager returns a salvager for m, which must be empty and not shared.
func (m *Machine) NewLogSalvager() *LogSalvager { return &LogSalvager{m, map[requestid.ID]bool{}} }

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
			if err := m.store.SalvageTxn(encoded, entry.Address+uint64(reader.Offset()-len(encoded))); err != nil {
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
