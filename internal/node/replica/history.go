package replica

import (
	"fmt"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

// lostHistoryDelay is how long all members must report overlapping gaps before
// the overlap counts as lost. It is far longer than the age of a report.
const lostHistoryDelay = 2 * time.Second

// A lag of maxBackfillLag pauses the backfill of history for backfillPauseDuration. In the next backfillPauseDuration,
// it pauses only for as long as a lag lasts. Otherwise large entries, of which each is a short lag, would renew the pause for ever.
const (
	maxBackfillLag        = 40 * time.Millisecond
	backfillPauseDuration = 500 * time.Millisecond
)

// ObserveHistory records which history store lacks.
func (e *Environment) ObserveHistory(store *mvcc.Store) {
	e.HasCompleteHistory = store.HasCompleteHistory()
	e.historyGap.First, e.historyGap.Last = store.GetHistoryGap()
}

// ListHistorySources returns the peers that a watch asks for history in turn, best first.
// A peer with a gap has the revisions above it.
func (r *Replica) ListHistorySources() (ids []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, peer := range r.rankPeers(false) {
		if peer.Report.IsServing {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}

// IsLogBehind reports whether a backfill of history must pause, so that the log has the link and the disk.
func (r *Replica) IsLogBehind() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// In these modes the member does not follow the log, or cannot measure its lag.
	return r.serving.mode >= routing.ModeForward || r.importState.isLagging || r.runningTime < r.importState.backfillResumesAt
}

// observeLag pauses the backfill if lag exceeds what the round trip to the source of the entries explains.
func (s *importState) observeLag(runningTime, lag, roundTrip time.Duration) {
	s.isLagging = lag-roundTrip >= maxBackfillLag
	if s.isLagging && runningTime >= s.nextPauseAt {
		s.backfillResumesAt, s.nextPauseAt = runningTime+backfillPauseDuration, runningTime+2*backfillPauseDuration
	}
}

// listHistoryHolders returns the members that report complete history, this one included.
// A member that is not promoted may have the complete history of an old or empty state.
func (r *Replica) listHistoryHolders() (ids []uint64) {
	if r.status.IsPromoted && r.environment.HasCompleteHistory {
		ids = append(ids, r.id)
	}
	for _, peer := range r.rankPeers(true) {
		if peer.Report.IsPromoted {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}

// IsHistoryUnreachable reports whether this member has served for lostHistoryDelay
// without a source for its backfill. All running members may be in that state at
// once, so nothing may wait for the backfill then.
func (r *Replica) IsHistoryUnreachable() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.runningTime-r.importState.historyReachableAt >= lostHistoryDelay
}

// CheckChangeKeepsHistory rejects to promote a learner before its backfill ends, and
// to remove the only running member with complete history.
func (r *Replica) CheckChangeKeepsHistory(change raft.Change) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	holders, id := r.listHistoryHolders(), change.Member.ID
	switch isHolder := slices.Contains(holders, id); {
	case change.Type == raft.ChangePromote && len(holders) > 0 && !isHolder && !slices.Contains(r.peers.ListUnlinkedMembers(r.id), id):
		return fmt.Errorf("%w: %x has not copied the history", raft.ErrLearnerNotReady, id)
	case change.Type == raft.ChangeRemove && len(holders) == 1 && isHolder && len(r.rankPeers(false)) > 0:
		return fmt.Errorf("%x is the only running member with the complete history: wait until another passes /readyz, or compact the history", id)
	}
	return nil
}

// updateHistory runs once per tick.
func (r *Replica) updateHistory() {
	if r.environment.HasCompleteHistory || r.serving.mode == routing.ModeUnavailable || len(r.rankPeers(true)) > 0 {
		r.importState.historyReachableAt = r.runningTime
	}
	r.importState.observeLag(r.runningTime, r.serving.signals.Lag, r.monitor.GetRoundTrip(r.getUpstream()))
	r.compactLostHistory()
}

// compactLostHistory makes the leader compact the history that no member has.
// That happens when the last member with complete history loses its disk, or
// imports, while the others still backfill. Watches and reads of that history
// would otherwise wait for a peer until some client compacts it.
func (r *Replica) compactLostHistory() {
	l := &r.leader.leadership
	lastRevision := r.findLastLostRevision()
	if lastRevision == 0 {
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
	if revision := min(lastRevision+1, store.Revision()); revision > max(store.CompactRevision(), 1) {
		r.logger.Warn("no member has the complete history; compacting the missing part", "revision", revision)
		r.Propose(state.NewCompactCommand(revision), func(state.Result, error) {})
	}
}

// findLastLostRevision returns the end of the intersection of all members' gaps, or 0 on a follower.
// It returns 0 for an empty intersection too: two gaps are then disjoint, and those members backfill each other.
// A member that is unresponsive or reports no gap may have all history.
func (r *Replica) findLastLostRevision() int64 {
	lost := r.environment.historyGap
	if lost.Last == 0 || !r.isLeader() {
		return 0
	}
	for _, member := range r.status.Configuration.Members {
		if member.ID == r.id {
			continue
		}
		peer, _ := r.monitor.GetPeer(r.now, member.ID)
		if !peer.IsReachable {
			return 0
		}
		lost.First, lost.Last = max(lost.First, peer.Report.HistoryGap.First), min(lost.Last, peer.Report.HistoryGap.Last)
	}
	if lost.First > lost.Last {
		return 0
	}
	return lost.Last
}
