package storage

import (
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// Release 0.2.0 quarantines its directory when it reads a damaged value or a placeholder. If no member
// has the value, all of them do. So while a directory of cluster version 1 holds such a value, its format file
// has version 2, which that release refuses without changing a file.

// lostValueGuard is the part of maintenanceState that ends a guard.
type lostValueGuard struct {
	// scanner finds the damaged values that no read has met since Open.
	scanner mvcc.ValueScanner
	// minCheckpointCount, unless 0, is the Stats.CheckpointCount from which the absence of damaged values is durable.
	minCheckpointCount int64
}

// requireRecoveredVersions covers the records that release 0.3.0 wrote under a guard, for which it raised nothing.
func (s *Storage) requireRecoveredVersions() {
	if !s.format.isGuarded {
		return
	}
	s.format.require([]byte{byte(s.machine.ClusterVersion())})
	s.format.require(raft.AppendHardState(nil, s.consensus.hardState))
	for _, entry := range s.restored.Entries {
		if entry.Type == raft.EntryConfiguration {
			s.format.require(entry.Data)
		}
	}
}

// beginGuardIfNeeded precedes each step of maintenance. A repair does not run during an import, which may store placeholders.
func (s *Storage) beginGuardIfNeeded() error {
	if s.machine.ClusterVersion() > version.Cluster1 {
		return nil
	}
	stats := s.machine.Store().Stats()
	if stats.UnavailableValues == 0 && (stats.DamagedValues == 0 || !s.maintenance.hasTransferred) {
		return nil
	}
	s.maintenance.guard.minCheckpointCount = 0
	hasChanged, err := s.format.setGuard(true)
	if hasChanged {
		s.config.Logger.Warn("release 0.2.0 will refuse this directory until its damaged values are repaired, or replaced and compacted")
	}
	return err
}

// stepGuardEnd runs while no checkpoint is in progress.
func (s *Storage) stepGuardEnd() (didWork bool, err error) {
	guard, store := &s.maintenance.guard, s.machine.Store()
	if !s.format.hasGuard() || s.machine.IsImporting() {
		return false, nil
	}
	if store.Stats().DamagedValues > 0 {
		guard.minCheckpointCount = 0
		return false, nil
	}
	if guard.minCheckpointCount == 0 {
		if isDone, err := guard.scanner.Step(store); !isDone || store.Stats().DamagedValues > 0 {
			return true, err
		}
		guard.minCheckpointCount = s.checkpointCount.Load() + 1
	}
	if s.checkpointCount.Load() < guard.minCheckpointCount {
		return true, s.beginCheckpoint(causeDamage)
	}
	hasChanged, err := s.format.setGuard(false)
	if hasChanged {
		s.config.Logger.Info("no damaged value remains; release 0.2.0 can open this directory again")
	}
	return true, err
}
