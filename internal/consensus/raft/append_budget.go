package raft

import "time"

const (
	// budgetTimeouts is how many Config.getMarginUnit a leader waits for more budget before it hands off.
	budgetTimeouts = 5
	// earlyBudgetTimeouts replaces it if no budget restricts a majority of successors.
	earlyBudgetTimeouts = 0.5
	// earlyHandoffHoldDown is the time after a handoff for lack of room in which there is no early one.
	// If all disks are large and nearly full, each follower seems unrestricted for most of its step.
	earlyHandoffHoldDown = 10 * time.Minute
)

// appendBudget limits the log's growth on a nearly full disk. The zero value sets no limit.
type appendBudget struct {
	isLimited      bool
	remainingBytes int64
	// grantTime is when the budget was last set to a positive value.
	grantTime time.Duration
}

// SetAppendBudget limits the commands that this member appends, as leader or follower, until the next
// call. The last entry may exceed budgetBytes. Beyond it the core acts as with a full buffer.
func (c *Core) SetAppendBudget(budgetBytes int64) {
	budget := &c.log.disk.budget
	if budget.isExhausted() && budgetBytes > 0 && c.leaderID != 0 {
		c.follower.needsResponse = true // It reopens the leader's window.
	}
	if budgetBytes > 0 {
		budget.grantTime = c.clock
	}
	budget.isLimited, budget.remainingBytes = true, budgetBytes
}

// isBlockedByBudget reports whether this leader has been unable to append, while a majority of successors can.
// Its disk may hang in maintenance. It then has no pending write or uncommitted entry that would show the fault.
func (m *leaderMonitor) isBlockedByBudget() bool {
	budget := &m.log.disk.budget
	blockedDuration := m.clock - max(budget.grantTime, m.leadership.startTime)
	if !budget.isExhausted() || blockedDuration <= m.getDiskTimeout(earlyBudgetTimeouts) {
		return false
	}
	minFreeBytes := 1
	if blockedDuration <= m.getDiskTimeout(budgetTimeouts) {
		if m.changeReason == ReasonBufferFull && m.clock-m.leadership.startTime < earlyHandoffHoldDown {
			return false
		}
		minFreeBytes = m.config.getUnrestrictedBytes()
	}
	votes := m.quorum.countVoters(DiskStale, func(p *peer) (DiskStatus, bool) {
		return DiskVerified, m.canSucceed(p) && p.freeBufferBytes >= minFreeBytes
	})
	return votes[DiskVerified] > m.members.voterCount/2
}

func (a *appendBudget) isExhausted() bool { return a.isLimited && a.remainingBytes <= 0 }

func (a *appendBudget) countEntry(data []byte) {
	a.remainingBytes -= int64(len(data) + entryOverheadBytes)
}

// getWindowBytes returns Message.WindowBytes. A budget that cannot restrict the
// leader is left out, because the leader also takes the result for the free buffer.
func (l *raftLog) getWindowBytes(config *Config) uint64 {
	windowBytes := int64(config.MaxUnsyncedBytes - l.getUnsyncedBytes())
	if budget := l.disk.budget; budget.isLimited && budget.remainingBytes < int64(config.MaxInflightBytes) {
		windowBytes = min(windowBytes, budget.remainingBytes)
	}
	return uint64(max(0, windowBytes))
}

// getUnrestrictedBytes returns the freeBufferBytes from which no budget seems to restrict a peer.
func (c *Config) getUnrestrictedBytes() int {
	return min(c.MaxInflightBytes, c.MaxUnsyncedBytes*3/4)
}
