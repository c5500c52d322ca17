package raft

import "time"

// peer is another member of the latest or the committed configuration.
type peer struct {
	id uint64
	// isVoter, isFedLearner and namedGeneration refer to the latest configuration.
	isVoter, isFedLearner bool
	namedGeneration       uint64
	// committedMember is nil until the peer's addition is committed.
	committedMember *Member
	// namedDiskContactTime is when this member, as leader, last heard a disk of the peer that counts.
	namedDiskContactTime       time.Duration
	link                       peerLink
	stopResponse               stopResponse
	issuedToken, redeemedToken tokenReceipt
	preVote, vote              voteRecord
	logReport                  logReport
	// cannotCampaign is FlagCannotCampaign of the peer's latest poll. Its responses to polls lack that flag.
	cannotCampaign bool
	// highestDurableIndex is the maximum of durableIndex over the peer's incarnations that counted in this term.
	highestDurableIndex uint64
	progress
}

// progress is a leader's knowledge of one incarnation of a peer.
type progress struct {
	// diskReport has incarnation 0 until the peer has answered in this term.
	diskReport
	contactTime time.Duration
	round       uint64
	// promotedGeneration is the generation of this leader's latest promotion of the incarnation, or 0.
	promotedGeneration uint64

	// durableIndex <= receivedIndex <= sentIndex.
	durableIndex  uint64
	receivedIndex uint64
	sentIndex     uint64
	// fenceIndex is the highest fence that the peer has confirmed.
	fenceIndex uint64
	// linkedVoterCount and stalledDiskCount are the peer's latest results of countLinkedVoters.
	linkedVoterCount, stalledDiskCount int
	// receivedOffset is the log offset from which sent bytes are in flight.
	receivedOffset int
	windowBytes    int
	sentCommit     uint64
	sentRound      uint64
	// freeBufferBytes is the WindowBytes of the last response. windowBytes ignores
	// responses with a lower received index, which are all of them after an import.
	freeBufferBytes int

	// isProbing is true while it is unknown whether the peer has sentIndex. No entries are sent then.
	isProbing bool
	// needsProbe asks for an empty append that the peer answers at once.
	needsProbe bool
	// epoch tells rejections of the current stream from those of earlier ones.
	epoch       uint64
	advanceTime time.Duration
	// waitStartTime is the last time at which the peer received entries, had some to sync, or had the whole log.
	waitStartTime time.Duration

	diskStream diskStream
	// proposedIndex is the peer's latest own entry, whose result it awaits until proposalDeadline.
	proposedIndex    uint64
	proposalDeadline time.Duration

	// commitIndex is the peer's own, which an import raises too.
	commitIndex uint64
	// The peer is caught up if it reached the leader's commit index as of
	// targetTime, targetIndex, within catchUpTimeouts election timeouts. It may do
	// so by imports alone, if the log is trimmed faster than a slow leader can probe it.
	targetIndex uint64
	targetTime  time.Duration
	isCaughtUp  bool
}

const catchUpTimeouts = 5

// resetProgress starts a term by assuming that peer has the leader's whole log.
func (p *peer) resetProgress(log *raftLog, t *timing) {
	p.highestDurableIndex = 0
	p.resetIncarnation(log, t)
}

func (p *progress) resetIncarnation(log *raftLog, t *timing) {
	*p = progress{
		diskReport: diskReport{diskStatus: DiskStale}, windowBytes: t.config.MaxInflightBytes, freeBufferBytes: t.config.MaxInflightBytes, epoch: p.epoch,
		targetIndex: log.getLastIndex(), targetTime: t.clock, waitStartTime: t.clock,
	}
	p.rewind(log, t, log.getLastIndex(), false)
}

// rewind restarts peer's stream after index, or at the log's start if that is later.
func (p *progress) rewind(log *raftLog, t *timing, index uint64, isProbing bool) {
	p.isProbing = isProbing || index < log.baseIndex
	p.sentIndex = max(index, log.baseIndex)
	p.receivedOffset = log.getOffset(p.sentIndex)
	p.needsProbe, p.sentCommit, p.advanceTime = p.isProbing, 0, t.clock
	p.epoch++
}

func (p *progress) getInflightBytes(log *raftLog) int {
	return max(0, log.getOffset(max(p.sentIndex, log.baseIndex))-p.receivedOffset)
}

// tickProgress probes a peer that has stopped advancing. The probe queues
// behind the entries, so a slow link accepts it and only a real loss causes a resend.
func (p *peer) tickProgress(log *raftLog, t *timing) {
	if !p.isProbing && p.receivedIndex == p.sentIndex {
		p.advanceTime = t.clock
	} else if t.clock-p.advanceTime >= 2*t.config.HeartbeatInterval && t.isPeerActive(p) {
		p.needsProbe, p.advanceTime = true, t.clock
	}
	if p.receivedIndex == log.getLastIndex() || p.durableIndex < p.receivedIndex {
		p.waitStartTime = t.clock
	}

	isInTime := t.clock-p.targetTime <= t.getPeerTimeout(p, catchUpTimeouts)
	if max(p.receivedIndex, p.commitIndex) >= p.targetIndex && t.isPeerActive(p) {
		p.isCaughtUp, p.targetIndex, p.targetTime = isInTime, log.commitIndex, t.clock
	} else if !isInTime {
		p.isCaughtUp = false
	}
}

func (p *progress) recordReceipt(log *raftLog, t *timing, index uint64) {
	if index > p.receivedIndex {
		p.receivedIndex, p.advanceTime, p.waitStartTime = index, t.clock, t.clock
	}
	if index >= p.sentIndex {
		p.sentIndex, p.isProbing = index, false
	}
	if index >= log.baseIndex {
		p.receivedOffset = max(p.receivedOffset, log.getOffset(index))
	}
}

func (p *progress) handleRejection(log *raftLog, t *timing, response *Message) {
	index := log.findLastPossibleMatch(response.Index, response.LogTerm)
	isMatch := index == response.Index && log.contains(index, response.LogTerm)
	if index <= p.receivedIndex {
		index, isMatch = p.receivedIndex, true
	} else if !isMatch && response.Index >= log.baseIndex && response.Index <= min(response.CommitIndex, log.commitIndex) {
		// Both members have committed that index. A probe there shows the conflict to the peer.
		index = response.Index
	}
	// A peer that needs a snapshot rejects every probe. The timer paces those.
	if isMatch || index != p.sentIndex || !p.isProbing {
		p.rewind(log, t, index, !isMatch)
	}
}
