package raft

import "time"

const (
	// allowanceTimeouts is how many Config.getMarginUnit a leader waits for more allowance before it hands off.
	allowanceTimeouts = 5
	// earlyAllowanceTimeouts replaces it if no allowance restricts a majority of successors.
	earlyAllowanceTimeouts = 0.5
	// earlyHandoffHoldDown is the time after a handoff for lack of room in which there is no early one.
	// If all disks are large and nearly full, each follower seems unrestricted for most of its step.
	earlyHandoffHoldDown = 10 * time.Minute
)

// appendAllowance limits the log's growth on a nearly full disk. The zero value sets no limit.
type appendAllowance struct {
	isLimited      bool
	remainingBytes int64
	// grantTime is when the allowance was last set to a positive value.
	grantTime time.Duration
}

// SetAppendAllowance limits the commands that this member appends, as leader or follower, until the next
// call. The last entry may exceed allowanceBytes. Beyond it the core acts as with a full buffer.
func (c *Core) SetAppendAllowance(allowanceBytes int64) {
	allowance := &c.log.disk.allowance
	if allowance.isExhausted() && allowanceBytes > 0 && c.leaderID != 0 {
		c.follower.needsResponse = true // It reopens the leader's window.
	}
	if allowanceBytes > 0 {
		allowance.grantTime = c.clock
	}
	allowance.isLimited, allowance.remainingBytes = true, allowanceBytes
}

// isBlockedByAllowance reports whether this leader has been unable to append, while a majority of successors can.
// Its disk may hang in maintenance. It then has no pending write or uncommitted entry that would show the fault.
func (m *leaderMonitor) isBlockedByAllowance() bool {
	allowance := &m.log.disk.allowance
	blockedDuration := m.clock - max(allowance.grantTime, m.leadership.startTime)
	if !allowance.isExhausted() || blockedDuration <= m.getDiskTimeout(earlyAllowanceTimeouts) {
		return false
	}
	minFreeBytes := 1
	if blockedDuration <= m.getDiskTimeout(allowanceTimeouts) {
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

func (a *appendAllowance) isExhausted() bool { return a.isLimited && a.remainingBytes <= 0 }

func (a *appendAllowance) countEntry(data []byte) {
	a.remainingBytes -= int64(len(data) + entryOverheadBytes)
}

// getWindowBytes returns Message.WindowBytes. An allowance that cannot restrict the
// leader is left out, because the leader also takes the result for the free buffer.
func (l *raftLog) getWindowBytes(config *Config) uint64 {
	windowBytes := int64(config.MaxUnsyncedBytes - l.getUnsyncedBytes())
	if allowance := l.disk.allowance; allowance.isLimited && allowance.remainingBytes < int64(config.MaxInflightBytes) {
		windowBytes = min(windowBytes, allowance.remainingBytes)
	}
	return uint64(max(0, windowBytes))
}

// getUnrestrictedBytes returns the freeBufferBytes from which no allowance seems to restrict a peer.
func (c *Config) getUnrestrictedBytes() int {
	return min(c.MaxInflightBytes, c.MaxUnsyncedBytes*3/4)
}
