package storage

import "time"

// A trim or a checkpoint of a large store takes a processor for seconds. The members have the same log, so these
// jobs become due on all of them at once, and no member could mask another. They therefore take turns.

const (
	// turnPollInterval is how often RunMaintenance asks for a turn that it has not got.
	turnPollInterval = 20 * time.Millisecond
	// A checkpoint waits for no turn once the log is maxLogOverrun times as long as its limit.
	maxLogOverrun = 1.25
	// A checkpoint that only frees space follows the last one after reclaimSpacingFactor
	// times its duration. Under load, one for the log's size then does that work too.
	reclaimSpacingFactor = 10
)

// Turn is a member's right to run long jobs. Only Maintain calls its methods.
type Turn interface {
	// TryAcquire reports whether the member has the turn, which it does if isUrgent. It must succeed within a bounded time.
	TryAcquire(isUrgent bool) bool
	// Release ends the turn or the wait for it, if any.
	Release()
}

// jobSchedule is the part of maintainer that delays jobs.
type jobSchedule struct {
	// turn is nil if no job is delayed.
	turn Turn
	// needsTurn and isWaiting describe the latest step.
	needsTurn, isWaiting bool
	// compactRevision was first seen at compactionTime, compactionInterval after its predecessor. That is 0 without one.
	compactRevision                    int64
	compactionTime, compactionInterval time.Duration
}

// SetTurn makes the trims and checkpoints of a large store wait for turn.
func (s *Storage) SetTurn(turn Turn) {
	s.maintenance.mutex.Lock()
	defer s.maintenance.mutex.Unlock()
	s.maintenance.schedule.turn, s.maintenance.schedule.compactRevision = turn, s.machine.Store().CompactRevision()
}

func (j *jobSchedule) observeCompaction(now time.Duration, compactRevision int64) {
	if compactRevision == j.compactRevision {
		return
	}
	if j.compactionTime != 0 {
		j.compactionInterval = now - j.compactionTime
	}
	j.compactRevision, j.compactionTime = compactRevision, now
}

// canAwaitCompaction reports whether compactions are periodic, and the disk has room for garbage until the next.
func (m *maintainer) canAwaitCompaction() bool {
	return m.config.Now()-m.schedule.compactionTime < 2*m.schedule.compactionInterval && m.isScheduled() && !m.needsSpaceNow()
}

func (m *maintainer) isScheduled() bool {
	return m.schedule.turn != nil && m.machine.Store().EstimateVersionCount() >= m.config.MinScheduledVersions
}

// needsSpaceNow reports whether a delay of maintenance could fill the disk.
func (m *maintainer) needsSpaceNow() bool {
	return m.space.isShort || m.hasTransferred || m.machine.IsImporting()
}

// mayRunJob precedes the start of a checkpoint, and each step of a trim.
func (m *maintainer) mayRunJob(isOverdue bool) bool {
	if !m.isScheduled() {
		return true
	}
	m.schedule.needsTurn = true
	m.schedule.isWaiting = !m.schedule.turn.TryAcquire(isOverdue || m.needsSpaceNow())
	return !m.schedule.isWaiting
}

// mayShortenLog reports whether a checkpoint for the log's size is due and has its turn.
func (m *maintainer) mayShortenLog() bool {
	return m.isLogTooLong() && m.mayRunJob(m.getReplayShare() >= maxLogOverrun)
}

// mayReclaim reports whether a checkpoint that only frees space may start.
func (m *maintainer) mayReclaim() bool {
	isTooSoon := m.config.Now()-m.checkpointTime < reclaimSpacingFactor*m.checkpointDuration
	if isTooSoon && m.isScheduled() && !m.needsSpaceNow() {
		return false
	}
	return m.mayRunJob(false)
}

// stepJobsInTurn is stepJobs, and releases the turn after a step that has not needed it.
func (m *maintainer) stepJobsInTurn(now time.Duration) (didWork bool, err error) {
	m.schedule.needsTurn, m.schedule.isWaiting = false, false
	didWork, err = m.stepJobs(now)
	if m.schedule.turn != nil && (!m.schedule.needsTurn || err != nil) {
		m.schedule.turn.Release()
	}
	return didWork, err
}
