package storage

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

// A repair is a cycle of the cleaner. It copies every value out of the corrupted
// segments, reading the corrupted ones from peers, and the next checkpoint makes that
// durable and deletes the files. See journal/value-repair.md.

// Values that no peer supplied are tried again after repairSpacingFactor times the
// duration of the last repair, within these bounds.
const (
	repairSpacingFactor = 10
	minRepairSpacing    = time.Second
	maxRepairSpacing    = time.Minute
)

// repairState is the part of maintainer that rewrites corrupted values.
type repairState struct {
	// isRunning is true while the relocator is that of a repair.
	isRunning            bool
	startTime, retryTime time.Duration
	// hasSegments is false for a repair that only tries unavailable values again.
	hasSegments bool
	// loggedValues describes the unavailable values as of the last repair.
	loggedValues []string
}

// CountCorruptedValues returns the number of values that are known to be corrupted, and
// of those repaired since Open. A repair counts once it is durable.
func (s *Storage) CountCorruptedValues() (corruptedCount, repairedCount int64) {
	repairedCount = s.maintenance.repairedValueCount.Load()
	stats := s.machine.Store().Stats()
	return stats.CorruptedValues + stats.RepairedValues - repairedCount, repairedCount
}

// reportCorruption implements mvcc.Config.OnCorruption.
func (s *Storage) reportCorruption(address uint64, cause error) {
	if path := s.log.MarkCorrupted(address); path != "" {
		s.config.Logger.Error("a stored value is damaged; fetching it from a peer and replacing its file", "file", path, "error", cause)
		s.RequestMaintenance()
	}
}

// planRepair starts a repair if one is due and the cleaner is idle.
func (m *maintainer) planRepair() error {
	store, now := m.machine.Store(), m.config.Now()
	if m.relocator != nil || !m.log.HasCorruptedSegments() && (now < m.repair.retryTime || store.Stats().CorruptedValues == 0) {
		return nil
	}
	if err := m.log.SyncCold(); err != nil {
		return err
	}
	selected := m.log.TakeCorruptedSegments(1 + m.log.GetUsage().SegmentCount/cleaningBudgetDivisor)
	m.repair.isRunning, m.repair.startTime, m.repair.hasSegments = true, now, len(selected) > 0
	m.startRelocation(selected)
	m.isCleaningUrgent = true
	return nil
}

// finishRepair follows every relocation, and reports whether a checkpoint must follow it.
func (m *maintainer) finishRepair() (needsCheckpoint bool) {
	r, now := &m.repair, m.config.Now()
	if !r.isRunning {
		return true
	}
	r.isRunning, r.retryTime = false, now+min(max(repairSpacingFactor*(now-r.startTime), minRepairSpacing), maxRepairSpacing)
	m.logUnavailableValues()
	return r.hasSegments || m.machine.Store().Stats().RepairedValues != m.repairedValueCount.Load()
}

func (m *maintainer) logUnavailableValues() {
	var descriptions []string
	for _, value := range m.machine.Store().ListUnavailableValues() {
		descriptions = append(descriptions, value.Error())
		if !slices.Contains(m.repair.loggedValues, value.Error()) {
			m.config.Logger.Error("cannot repair a value yet", "error", value)
		}
	}
	m.repair.loggedValues = descriptions
}

// applyAvailable applies the entries through index, but stops before one that compares
// a corrupted value. The member applies the rest once it can reach its peers.
func (r *replay) applyAvailable(index uint64) error {
	r.loggedApplied, r.highestApplied = index, max(r.highestApplied, index)
	if r.blockedBy != nil || r.machine.IsImporting() {
		return nil
	}
	err := r.applyThrough(index)
	if errors.Is(err, state.ErrValueNeeded) && errors.Is(err, mvcc.ErrCorrupted) {
		r.blockedBy, err = err, nil
	}
	return err
}

// applyBeforeImport applies the entries that applyAvailable left, if record belongs to
// an import, which builds on them and whose cutover verifies the result.
func (r *replay) applyBeforeImport(record []byte) error {
	if r.blockedBy == nil || state.IsHistoryRecord(record) {
		return nil
	}
	r.blockedBy = nil
	r.machine.Store().SetPeers(mvcc.NoPeers{})
	defer r.machine.Store().SetPeers(nil)
	if err := r.applyAvailable(r.loggedApplied); r.blockedBy == nil {
		return err
	}
	return fmt.Errorf("%w: an import follows an entry that cannot be applied: %w", ErrCorrupt, r.blockedBy)
}
