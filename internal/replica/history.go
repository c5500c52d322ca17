package replica

import (
	"time"

	"steadykv/internal/state"
)

// lostHistoryDelay is how long all members must report incomplete history before
// it counts as lost. It is far longer than the age of a report.
const lostHistoryDelay = 2 * time.Second

// maxBackfillLag is the lag above which the backfill of history pauses.
const maxBackfillLag = 100 * time.Millisecond

// IsLogBehind reports whether a backfill of history must pause, so that the log has the link and the disk.
func (r *Replica) IsLogBehind() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.serving.mode != ModeServe || r.serving.lag > maxBackfillLag
}

// compactLostHistory makes the leader compact the history that no member has.
// That happens when the last member with complete history loses its disk, or
// imports, while the others still backfill. Watches and reads of that history
// would otherwise wait for a peer until some client compacts it.
func (r *Replica) compactLostHistory() {
	l := &r.leadership
	if !r.isLeader() || !r.isHistoryLost() {
		l.lostHistoryAt = 0
		return
	}
	if l.lostHistoryAt == 0 {
		l.lostHistoryAt = r.runningTime
	}
	if r.runningTime-l.lostHistoryAt < lostHistoryDelay {
		return
	}
	l.lostHistoryAt = r.runningTime
	store := r.config.Machine.Store()
	if revision := min(store.GetHistoryGapEnd()+1, store.Revision()); revision > max(store.CompactRevision(), 1) {
		r.logger.Warn("no member has the complete history; compacting the missing part", "revision", revision)
		r.Propose(state.NewCompactCommand(revision), func(state.Result, error) {})
	}
}

// isHistoryLost is false while any member is silent, because it may have the history.
func (r *Replica) isHistoryLost() bool {
	if r.environment.HasCompleteHistory {
		return false
	}
	for _, member := range r.status.Configuration.Members {
		if peer, _ := r.monitor.GetPeer(r.now, member.ID); member.ID != r.id && (!peer.IsHeard || peer.Report.HasCompleteHistory) {
			return false
		}
	}
	return true
}
