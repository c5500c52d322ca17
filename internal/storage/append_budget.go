package storage

import (
	"context"
	"math"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
)

// Garbage can arrive faster than maintenance frees it, and a disk that it fills has no room for
// the checkpoint that would free it. So near the reserve, the log grows in steps, and each step
// waits until maintenance has nothing left to do. That wait is finite, because nothing is appended.
const (
	// A step is at most 1/stepCapacityDivisor of the capacity and 1/stepUnusedDivisor of the unused part.
	stepCapacityDivisor = 32
	stepUnusedDivisor   = 4
	// applyTimeout ends a step's wait for unapplied entries, whose commit may need later ones.
	applyTimeout = time.Second
)

// GetAppendBudget returns how many more bytes the caller should append for now. It never waits for I/O.
func (s *Storage) GetAppendBudget() int64 {
	// The log's writer or maintenance would never end the wait. Unwritten entries are bounded by their buffer.
	if s.isWriterFull.Load() || s.maintenance.lastError.Load() != nil {
		return math.MaxInt64
	}
	budgetBytes := s.maintenance.appendLimit.Load() - s.log.GetAppendedBytes()
	if budgetBytes <= 0 {
		s.RequestMaintenance()
	}
	return budgetBytes
}

// WaitForAppendBudget blocks until GetAppendBudget is positive or ctx ends.
func (s *Storage) WaitForAppendBudget(ctx context.Context) (err error) {
	for err == nil && s.GetAppendBudget() <= 0 {
		err = wait.Sleep(ctx, logWaitInterval)
	}
	return err
}

// observeApplier precedes each step of maintenance.
func (m *spaceState) observeApplier(now time.Duration, appliedIndex uint64, unappliedCount int) {
	if appliedIndex != m.appliedIndex || unappliedCount == 0 {
		m.appliedIndex, m.appliedAt = appliedIndex, now
	}
	m.awaitsApplier = unappliedCount > 0 && now-m.appliedAt < applyTimeout
}

// beginAppendStep follows a step in which maintenance was idle. Unapplied compactions may give it more work.
func (m *maintainer) beginAppendStep() {
	if measured := &m.space; !measured.awaitsApplier {
		measured.idleBytes = measured.usedBytes
		m.updateAppendLimit()
	}
}

// updateAppendLimit follows each change of m.space.
func (m *maintainer) updateAppendLimit() {
	measured := &m.space
	space := Space{CapacityBytes: m.capacityBytes.Load()}
	stepBytes := min(space.CapacityBytes/stepCapacityDivisor, (space.CapacityBytes-measured.idleBytes)/stepUnusedDivisor)
	maxUsedBytes := max(space.GetUsableBytes()-stepBytes, measured.idleBytes+max(stepBytes, m.getMinReclaimBytes()))
	// Free files count as unused, but the log cannot grow into their space before they are released.
	maxGrowthBytes := max((measured.availableBytes-m.checkpointBytes.Load())/2, m.getMinReclaimBytes())
	m.appendLimit.Store(measured.writtenBytes + min(maxUsedBytes-measured.usedBytes, maxGrowthBytes))
}
