package storage

import "steadykv/internal/raft"

// recoveriesName holds the argument of WriteRecoveries. Releases before 0.4.0 ignore it.
const recoveriesName = "recoveries"

// ReadRecoveries returns the argument of WriteRecoveries, or nil if there was none.
func (s *Storage) ReadRecoveries() ([]raft.RecoveryEntry, error) {
	payload, err := s.directory.readSmallFile(recoveriesName)
	if payload == nil {
		return nil, err
	}
	return raft.DecodeRecoveries(payload)
}

// WriteRecoveries durably records the next value of raft.Restored.Recoveries.
func (s *Storage) WriteRecoveries(recoveries []raft.RecoveryEntry) error {
	return s.directory.writeSmallFile(recoveriesName, raft.EncodeRecoveries(recoveries))
}
