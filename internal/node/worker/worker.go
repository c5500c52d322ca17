// Package worker has the steps that connect a member's replica to its storage. Package member
// calls them from its goroutines, and the simulator from its tasks. No step sleeps or reads a clock.
package worker

import (
	"errors"
	"slices"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/node/replica"
	"steadykv.example/steadykv/internal/storage"
	"steadykv.example/steadykv/internal/storage/snapshot"
)

// Steps belongs to the member with ID. Different methods may run concurrently, but WriteBatch has one caller.
type Steps struct {
	ID      uint64
	Storage *storage.Storage
	Replica *replica.Replica

	// isDiskFull is the result of the last WriteBatch.
	isDiskFull bool
}

// WriteBatch is Storage.WriteBatch, and tells the replica whether the disk is full.
func (s *Steps) WriteBatch() (hasBatch bool, err error) {
	hasBatch, err = s.Storage.WriteBatch()
	if isFull := vfs.IsNoSpace(err); isFull != s.isDiskFull {
		s.isDiskFull = isFull
		s.Replica.UpdateEnvironment(func(environment *replica.Environment) { environment.IsDiskFull = isFull })
	}
	return hasBatch, err
}

// ReadLog loads one batch of the entries that the consensus core sends from the disk. It reports whether one was requested.
func (s *Steps) ReadLog() bool {
	didRead := s.Storage.GetDiskLog().ReadNext()
	if didRead {
		s.Replica.RequestStep()
	}
	return didRead
}

// ReportHash proposes the state hash in outcome, if it has one. Only the voters' hashes
// outvote a member, so a fed learner compares without reporting.
func (s *Steps) ReportHash(outcome state.Outcome) {
	if outcome.Hash != nil && !s.Storage.Machine().Applied().Configuration.IsFedLearner(s.ID) {
		s.Replica.Propose(state.NewHashReportCommand(*outcome.Hash), func(state.Result, error) {})
	}
}

// ReportHistory tells the replica which revisions the store has.
func (s *Steps) ReportHistory() {
	store := s.Storage.Machine().Store()
	s.Replica.UpdateEnvironment(func(environment *replica.Environment) { environment.ObserveHistory(store) })
}

// FetchHistory returns the first successful result of call for the peers that serve history, or else the last error.
func (s *Steps) FetchHistory(call func(peer uint64) ([]byte, error)) (response []byte, err error) {
	err = errors.New("no reachable peer serves history")
	for _, peer := range s.Replica.ListHistorySources() {
		response, err = call(peer)
		if err == nil {
			break
		}
	}
	return response, err
}

// NewReceiver returns the receiver of imports and backfills. It takes only ApplyTransfer and SmallRoundBytes from config.
func (s *Steps) NewReceiver(config snapshot.ReceiverConfig) *snapshot.Receiver {
	config.Machine, config.IsAbandoned = s.Storage.Machine(), s.Replica.IsAbandoned
	config.GetMinTerm = func() uint64 { return s.Replica.GetRaftStatus().MinSnapshotTerm }
	config.GetComparedTerm = func() uint64 { return s.Replica.GetRaftStatus().ComparedTerm }
	config.GetRecoveries = func() raft.RecoveryList { return s.Replica.GetRaftStatus().ComparedRecoveries }
	return snapshot.NewReceiver(config)
}

// RecoveryRecord describes the content of storage.ImportRecoveryFile.
type RecoveryRecord struct {
	Entries []raft.RecoveryEntry
	// Err is the result of the last read or write. The content is unknown unless it is nil.
	Err error
}

// RecordImportRecoveries writes the recovery entries by which an import rejects sources, unless record
// shows that the file has them. It returns the new record, so the next call repeats a failed write.
func (s *Steps) RecordImportRecoveries(record RecoveryRecord) RecoveryRecord {
	current := s.Replica.ListImportRecoveries()
	if record.Err == nil && slices.Equal(current, record.Entries) {
		return record
	}
	return RecoveryRecord{Entries: current, Err: s.Storage.WriteRecoveries(storage.ImportRecoveryFile, current)}
}
