package storage

import (
	"errors"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// RecoveryFile names a file of recovery entries. Releases before 0.4.0 ignore these files.
type RecoveryFile string

const (
	// LogRecoveryFile holds raft.Restored.Recoveries.
	LogRecoveryFile RecoveryFile = "recoveries"
	// ImportRecoveryFile holds raft.Restored.ImportRecoveries.
	ImportRecoveryFile RecoveryFile = "import-recoveries"
)

// ReadRecoveries returns the argument of WriteRecoveries for file, or nil if there was none.
func (s *Storage) ReadRecoveries(file RecoveryFile) ([]raft.RecoveryEntry, error) {
	payload, err := s.directory.readSmallFile(string(file))
	if payload == nil {
		return nil, err
	}
	return raft.DecodeRecoveries(payload)
}

// WriteRecoveries durably replaces the entries in file.
func (s *Storage) WriteRecoveries(file RecoveryFile, recoveries []raft.RecoveryEntry) error {
	return s.directory.writeSmallFile(string(file), raft.EncodeRecoveries(recoveries))
}

// restoreRecoveries is ReadRecoveries for Open, which continues without a corrupted file.
func (s *Storage) restoreRecoveries(file RecoveryFile) ([]raft.RecoveryEntry, error) {
	recoveries, err := s.ReadRecoveries(file)
	if errors.Is(err, ErrCorrupt) || vfs.IsDeviceFailure(err) && s.config.DeletesUnreadableFiles {
		s.config.Logger.Warn("cannot read the recovery entries; a member with writes that a recovery gave up may import over them", "error", err)
		return nil, nil
	}
	return recoveries, err
}
