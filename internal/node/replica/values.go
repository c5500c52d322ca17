package replica

import (
	"errors"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// blockedApplyTimeout is how long the applier waits for a corrupted value before the member
// imports instead. The peers may have compacted the value.
const blockedApplyTimeout = 2 * time.Second

// ListPeers implements that method of mvcc.Peers.
func (r *Replica) ListPeers() (ids []uint64, isComplete bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, peer := range r.rankPeers(false) {
		ids = append(ids, peer.ID)
	}
	// Only a member of another group can show whether a value is lost.
	if unlinkedIDs := r.peers.ListUnlinkedMembers(r.id); len(ids)+len(unlinkedIDs)+1 == len(r.peers.Members) {
		ids = append(ids, unlinkedIDs...)
	}
	return ids, !slices.ContainsFunc(r.peers.Members, func(member raft.Member) bool { return member.ID != r.id && !slices.Contains(ids, member.ID) })
}

func (r *Replica) hasPeerApplied(index uint64) bool {
	return slices.ContainsFunc(r.rankPeers(false), func(peer health.MemberStatus) bool { return peer.Report.AppliedIndex >= index })
}

// importPastCorruptedValue starts an import if the applier has waited too long for a
// corrupted value, and a peer has applied the entry that needs it. It also releases an import that waits for the applier.
func (r *Replica) importPastCorruptedValue() {
	i, blocked := &r.importState, r.applier.GetBlockedEntry()
	if i.isDrained || i.minIndex != 0 || !errors.Is(blocked.Cause, mvcc.ErrCorrupted) {
		i.applierProgressAt = r.runningTime
		return
	}
	minIndex := max(blocked.Index, r.status.BaseIndex)
	if r.runningTime-i.applierProgressAt < blockedApplyTimeout || !r.hasPeerApplied(minIndex) {
		return
	}
	r.logger.Warn("no peer supplies a damaged value that an entry needs; importing state from a peer", "min_index", minIndex, "error", blocked.Cause)
	i.isActive, i.minIndex = true, minIndex
	r.core.BeginImport()
	r.refreshStatus()
	r.applier.DiscardQueue()
}
