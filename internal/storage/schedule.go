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

// jobSchedule is the part of Storage that delays jobs. maintenanceMutex guards it.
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
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.schedule.turn, s.schedule.compactRevision = turn, s.machine.Store().CompactRevision()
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
func (s *Storage) canAwaitCompaction() bool {
	return s.config.Now()-s.schedule.compactionTime < 2*s.schedule.compactionInterval && s.isScheduled() && !s.needsSpaceNow()
}

func (s *Storage) isScheduled() bool {
	return s.schedule.turn != nil && s.machine.Store().EstimateVersionCount() >= s.config.MinScheduledVersions
}

// needsSpaceNow reports whether a delay of maintenance could fill the disk.
func (s *Storage) needsSpaceNow() bool {
	return s.maintenance.space.isShort || s.maintenance.hasTransferred || s.machine.IsImporting()
}

// mayRunJob precedes the start of a checkpoint, and each step of a trim.
func (s *Storage) mayRunJob(isOverdue bool) bool {
	if !s.isScheduled() {
		return true
	}
	s.schedule.needsTurn = true
	s.schedule.isWaiting = !s.schedule.turn.TryAcquire(isOverdue || s.needsSpaceNow())
	return !s.schedule.isWaiting
}

// mayShortenLog reports whether a checkpoint for the log's size is due and has its turn.
func (s *Storage) mayShortenLog() bool {
	return s.isLogTooLong() && s.mayRunJob(s.getReplayShare() >= maxLogOverrun)
}

// mayReclaim reports whether a checkpoint that only frees space may start.
func (s *Storage) mayReclaim() bool {
	isTooSoon := s.config.Now()-s.maintenance.checkpointTime < reclaimSpacingFactor*s.maintenance.checkpointDuration
	if isTooSoon && s.isScheduled() && !s.needsSpaceNow() {
		return false
	}
	return s.mayRunJob(false)
}

// stepJobsInTurn is stepJobs, and releases the turn after a step that has not needed it.
func (s *Storage) stepJobsInTurn(now time.Duration) (didWork bool, err error) {
	s.schedule.needsTurn, s.schedule.isWaiting = false, false
	didWork, err = s.stepJobs(now)
	if s.schedule.turn != nil && (!s.schedule.needsTurn || err != nil) {
		s.schedule.turn.Release()
	}
	return didWork, err
}
