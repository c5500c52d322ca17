package raft

import "time"

// A commit that needs unverified disks needs more voters than a majority, by default all. The others must only be kept from
// electing a log without the entry, beside the original of a copy. So a voter that lags confirms a fence instead, which needs
// no entry and travels in heartbeats. The invariants are:
//
//   - An entry commits only if a majority has synced it, and a quorum has synced it or confirmed a fence at or after it.
//   - A fenced disk counts as unverified in the election of a log that ends before its fence. A quorum with such
//     disks shares an intact disk with the majority that has the entry.
//   - The fence is only in memory. Before it is confirmed, the disk has synced a status that is not verified, and it neither gets nor holds a token.

// fenceRequester is the leader's side.
type fenceRequester struct {
	*memberState
	quorum *quorumCounter

	fenceRequest
}

// fenceRequest is the zero value on a member that does not lead.
type fenceRequest struct {
	// index is the latest requested fence, or 0.
	index uint64
	// A majority had synced sampleIndex at sampleTime.
	sampleIndex uint64
	sampleTime  time.Duration
}

// tickRequest requests a fence at the majority's entry once that has waited for half an election timeout. A shorter wait is not worth two syncs.
func (f *fenceRequester) tickRequest() {
	majorityIndex := f.findMajorityIndex()
	if f.sampleIndex <= f.log.commitIndex || f.sampleIndex < f.leadership.firstIndex {
		f.sampleIndex, f.sampleTime = majorityIndex, f.clock
	} else if f.clock-f.sampleTime >= f.config.ElectionTimeout/2 && f.hasActiveQuorum() {
		f.index = max(f.index, majorityIndex)
	}
}

func (f *fenceRequester) hasActiveQuorum() bool {
	return f.quorum.hasQuorum(f.quorum.countVoters(f.getOwnQuorumStatus(), func(p *peer) (DiskStatus, bool) { return p.getQuorumStatus(), f.isPeerActive(p) }))
}

// findMajorityIndex returns the last entry that a majority has synced, on disks that are neither stale nor mismatched.
func (f *fenceRequester) findMajorityIndex() uint64 {
	return f.quorum.findHighestValue(f.log.disk.durableIndex, func(p *peer) uint64 { return p.durableIndex }, f.members.hasAcceptableQuorum)
}

// getRequestedIndex returns the fence that peer must confirm, or 0.
func (f *fenceRequester) getRequestedIndex(peer *peer) uint64 {
	if !peer.isVoter || f.index <= max(f.log.commitIndex, peer.durableIndex) {
		return 0
	}
	return f.index
}

// findCommittableIndex returns the last entry that the confirmed fences allow to commit, or 0 if none is pending.
func (f *fenceRequester) findCommittableIndex() uint64 {
	if f.index <= f.log.commitIndex {
		return 0
	}
	return min(f.findMajorityIndex(), f.quorum.getQuorumValue(f.log.disk.durableIndex, func(p *peer) uint64 { return max(p.durableIndex, p.fenceIndex) }))
}

// acceptFence takes the index of the leader's request, or 0.
func (f *followerRole) acceptFence(index uint64) {
	if index == 0 {
		return
	}
	f.fenceIndex, f.fenceTime = max(f.fenceIndex, index), f.clock
	if fence := (LogEnd{f.fenceIndex, f.term}); f.getDurableEnd().Compare(fence) < 0 {
		f.trust.setFence(fence)
	}
}

// getConfirmedFence returns the highest index at which the leader may count a fence of this member, or 0.
func (f *followerRole) getConfirmedFence() uint64 {
	if !f.log.disk.isHardStateSynced() {
		return 0
	}
	return f.fenceIndex
}

// releaseFence ends a fence whose entry is synced, once the requests have ended. Each change
// of the hard state holds back all acknowledgements, so it must not change with each request.
func (f *followerRole) releaseFence() {
	if f.trust.isFenced() && f.clock-f.fenceTime > f.config.ElectionTimeout && f.getDurableEnd().Compare(f.trust.fence) >= 0 {
		f.trust.setFence(LogEnd{})
	}
}

func (f *followerRole) getDurableEnd() LogEnd {
	index := max(f.log.disk.durableIndex, f.log.baseIndex)
	return LogEnd{index, f.log.getTerm(index)}
}

func (t *diskTrust) isFenced() bool { return t.fence != LogEnd{} }

func (t *diskTrust) setFence(fence LogEnd) {
	previousStatus := t.getDurableStatus()
	t.fence = fence
	if t.getDurableStatus() != previousStatus {
		t.disk.markHardStateChanged()
	}
}

// getVoteStatus returns the status of the disk in the election of a log that ends at candidateEnd.
func (t *diskTrust) getVoteStatus(candidateEnd LogEnd) DiskStatus {
	if candidateEnd.Compare(t.fence) < 0 {
		return max(t.status, DiskUnverified)
	}
	return t.status
}

// getDurableStatus returns the status of the hard state. The next process does not know the fence, so it holds for any log.
func (t *diskTrust) getDurableStatus() DiskStatus { return t.getVoteStatus(LogEnd{}) }

// getCandidateReport returns the report under which this member votes for its own log.
func (m *memberState) getCandidateReport() diskReport {
	return m.trust.newReport(m.trust.getVoteStatus(m.log.getEnd()))
}
