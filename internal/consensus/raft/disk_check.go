package raft

import "slices"

// diskCheckTimeouts is the least number of election timeouts between two checks of an idle disk.
const diskCheckTimeouts = 50

// checkIdleDisk rewrites the hard state of a voter that is cut off from a live leader. A disk that hangs shows only
// in a pending sync, and that leader must not resign for a voter that cannot vote. An ordinary election gets no such sync.
func (e *elector) checkIdleDisk() {
	if !e.members.isVoter || len(e.log.disk.pendingWrites) > 0 || e.clock < e.nextDiskCheckTime {
		return
	}
	isUnheard := e.isPolling && e.clock-e.leaderContactTime >= e.config.ElectionTimeout &&
		slices.ContainsFunc(e.peers, func(p *peer) bool { return p.preVote.flags.has(FlagHasLeader) })
	isStalled := e.follower.linkStallTime != 0 && e.clock-e.follower.linkStallTime >= e.getTimeout(blockedCommitTimeouts/2)
	if isUnheard || isStalled {
		e.nextDiskCheckTime = e.clock + e.getTimeout(diskCheckTimeouts)
		e.log.disk.markHardStateChanged()
	}
}
