package raft

import "time"

const (
	// recentPeriod is the time constant of feedPacer.recentBytes.
	recentPeriod = time.Second
	// windowPeriod is the part of the log that a window holds beyond two round trips.
	windowPeriod = 20 * time.Millisecond
	// maxCatchUpBurst bounds the unused part of Config.CatchUpBytesPerSecond. It exceeds the period of ticks.
	maxCatchUpBurst = 15 * time.Millisecond
)

// feedPacer bounds what a source sends, whatever its subscribers do. The invariants are:
//
//   - Each subscription has a credit of the bytes that commit during it, up to Config.MaxInflightBytes.
//   - All other backlogs share one further copy of the commits and Config.CatchUpBytesPerSecond.
//     They get neither while the source's own messages wait in its commit path.
//   - A window follows the average rate, so a burst waits in the log and not in a queue that acknowledgements and
//     proposals share. A change of source repeats at most one window.
type feedPacer struct {
	// catchUpBytes is the shared budget. It is negative after an entry that exceeded it.
	catchUpBytes int
	// recentBytes is the size of the committed entries, decaying with recentPeriod.
	recentBytes int
	// commitOffset is that of the commit index at updateTime.
	commitOffset        int
	updateTime          time.Duration
	isCommitPathStalled bool
}

// SetCommitPathStalled suspends the catch-up of this member's subscribers while its messages toward a quorum are unacknowledged.
func (c *Core) SetCommitPathStalled(isStalled bool) { c.source.pacer.isCommitPathStalled = isStalled }

// scaleBytes returns the bytes in duration, at a rate of byteCount per period.
func scaleBytes(byteCount int, duration, period time.Duration) int {
	return int(float64(byteCount) * float64(duration) / float64(period))
}

// update returns the size of the entries that have committed since the last call.
func (p *feedPacer) update(log *raftLog, t *timing) (committedBytes int) {
	commitOffset, elapsed, rate := log.getOffset(log.commitIndex), t.clock-p.updateTime, t.config.CatchUpBytesPerSecond
	committedBytes = max(commitOffset-p.commitOffset, 0)
	p.commitOffset, p.updateTime = commitOffset, t.clock
	p.recentBytes += committedBytes - scaleBytes(p.recentBytes, min(elapsed, recentPeriod), recentPeriod)
	if p.isCommitPathStalled {
		p.catchUpBytes = min(p.catchUpBytes, 0)
	} else {
		p.catchUpBytes += scaleBytes(rate, min(elapsed, maxCatchUpBurst), time.Second)
		p.catchUpBytes = min(p.catchUpBytes, scaleBytes(rate, maxCatchUpBurst, time.Second)) + committedBytes
	}
	return committedBytes
}

// getWindowBytes returns the window for a link whose round trip without a queue is roundTrip.
func (p *feedPacer) getWindowBytes(config *Config, roundTrip time.Duration) int {
	catchUpBytes := scaleBytes(config.CatchUpBytesPerSecond, maxCatchUpBurst+roundTrip, time.Second)
	return min(scaleBytes(p.recentBytes, windowPeriod+2*roundTrip, recentPeriod)+catchUpBytes, config.MaxInflightBytes)
}

// getAllowance returns the bytes that s may get now, or 0. An entry may exceed them, unless the shared budget has a debt.
func (p *feedPacer) getAllowance(s *subscription, nextEntryBytes int) int {
	if p.catchUpBytes <= 0 && s.creditBytes < nextEntryBytes {
		return 0
	}
	return s.creditBytes + max(p.catchUpBytes, 0)
}

// charge takes byteCount from the credit of s, and the rest from the shared budget.
func (p *feedPacer) charge(s *subscription, byteCount int) {
	ownBytes := min(byteCount, s.creditBytes)
	p.catchUpBytes, s.creditBytes = p.catchUpBytes-(byteCount-ownBytes), s.creditBytes-ownBytes
}
