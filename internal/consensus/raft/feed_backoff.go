package raft

import (
	"slices"
	"time"
)

const (
	// A learner backs off after over maxFutileMoves changes of source, if it has not caught up for futileTimeouts margin units since the first.
	maxFutileMoves = 2
	futileTimeouts = 5
	// backoffTimeouts is the period, in margin units, at which a learner that backs off compares its backlog with the previous one.
	backoffTimeouts = 10
	// maxGrowingPeriods is the number of those periods with a growing backlog after which it tries another source than the planned one.
	maxGrowingPeriods = 5
	// backoffProbeTimeouts is the time without a probe after which a source counts as down. A saturated link loses several in a row.
	backoffProbeTimeouts = 5
)

// feedBackoff detects that other sources do not help, because the learner's own link, or that of its zone, is the limit. Each change
// would repeat a window on that link, and each learner that leaves its group would add a copy of the log. Such a learner therefore
// keeps any source with which its backlog does not grow, and otherwise returns to the plan, even if the planned source lags too.
type feedBackoff struct {
	// moveCount counts the changes of source since the learner last had every entry that it knew to be committed.
	moveCount     int
	firstMoveTime time.Duration
	// backlog is the number of those entries that it lacks. It was previousBacklog at periodTime.
	backlog, previousBacklog uint64
	periodTime               time.Duration
	growingPeriodCount       int
}

func (b *feedBackoff) recordBacklog(commitIndex, witnessIndex uint64) {
	if b.backlog = witnessIndex - min(commitIndex, witnessIndex); b.backlog == 0 {
		b.moveCount = 0
	}
}

func (b *feedBackoff) recordMove(clock time.Duration) {
	if b.moveCount == 0 {
		b.firstMoveTime = clock
	}
	b.moveCount, b.previousBacklog, b.periodTime, b.growingPeriodCount = b.moveCount+1, b.backlog, clock, 0
}

// isBackingOff excludes a joining learner, whose timeouts are longer anyway, and whose planned source may not have joined yet.
func (s *sourceSelector) isBackingOff(t *timing) bool {
	return s.backoff.moveCount > maxFutileMoves && t.clock-s.backoff.firstMoveTime > t.getDiskTimeout(futileTimeouts) && !s.isJoining
}

func (c *sourceCandidate) isRunning(t *timing) bool {
	return c.probeTime != 0 && t.clock-c.probeTime < t.getDiskTimeout(backoffProbeTimeouts)
}

// selectDuringBackoff replaces the trials. It requires a current source, and may mark that as failed.
func (s *sourceSelector) selectDuringBackoff(t *timing) {
	b := &s.backoff
	if t.clock-b.periodTime < t.getDiskTimeout(backoffTimeouts) {
		return
	}
	b.growingPeriodCount++
	if b.backlog <= b.previousBacklog {
		b.growingPeriodCount = 0
	}
	b.previousBacklog, b.periodTime = b.backlog, t.clock
	index := slices.IndexFunc(s.candidates, func(candidate *sourceCandidate) bool {
		return candidate.isRunning(t) && t.clock >= candidate.failedUntil
	})
	switch {
	case index < 0:
	case s.candidates[index] != s.current && (b.growingPeriodCount > 0 || s.current.id == s.leaderID):
		s.setCurrent(t, s.candidates[index])
		s.reason = "plan"
	case b.growingPeriodCount >= maxGrowingPeriods:
		s.markFailed(t, "growing backlog")
	}
}
