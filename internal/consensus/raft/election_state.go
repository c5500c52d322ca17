package raft

import "time"

// maxCampaignDoublings bounds the backoff of the election timer after campaigns that elected nobody.
const maxCampaignDoublings = 2

// electionState is the state of pre-votes (a poll) and votes (a campaign). A
// campaign stays open during later polls, so votes from slow disks still count.
type electionState struct {
	deadline          time.Duration
	leaderContactTime time.Duration
	// refusalDeadline is the time until which pre-votes are refused.
	refusalDeadline time.Duration
	// demotionDeadline is the time until which a leader that stepped down for
	// lack of progress regards itself as unhealthy.
	demotionDeadline time.Duration
	// hasDeferred is set once the member has postponed its own poll in favor of
	// another's. It does so once per leader loss, in case the other cannot win.
	hasDeferred bool
	// supportedID is the member whose poll this one deferred to, or began itself, at supportTime.
	supportedID uint64
	supportTime time.Duration
	// grantedPolls has the latest granted pre-vote request of each peer.
	grantedPolls []grantedPoll
	// longerLog is the latest report of a log that was longer than this member's.
	longerLog      observedLog
	recoverySuffix recoverySuffix
	// firstOwnEntry is the first entry of the latest term that this process has led, or zero.
	firstOwnEntry LogEnd
	// commandTime is when the operator last ran AcceptUnverifiedDisks, on this member or on one that passed it on.
	commandTime time.Duration
	requiredLog requiredLog
	// accessDigest is the argument of SetAccessDigest.
	accessDigest uint64
	// reason is what this member announces if it wins.
	reason LeaderChangeReason

	isPolling bool
	// The polls from firstPollID to pollID followed each other without a pause.
	firstPollID, pollID uint64
	// pollTime and previousPollTime are the start times of the last two consecutive polls.
	pollTime, previousPollTime time.Duration
	// isRecovery marks a campaign that counts accepted disks, and has therefore skipped terms.
	isRecovery bool
	// campaignCount counts this member's campaigns since it last knew a leader.
	campaignCount int
	// isHandoff marks a poll or campaign that the leader asked for. Such a poll
	// runs in the follower role and ends at handoffDeadline.
	isHandoff       bool
	handoffDeadline time.Duration
	isCampaigning   bool
	isOwnVoteSynced bool
	nextRequestTime time.Duration

	// voteIncarnation is the incarnation that received hardState.Vote, or 0 after
	// a restart. Another incarnation may have forgotten that it led this term.
	voteIncarnation uint64
	// heldVote is a granted vote that awaits the sync of the hard state.
	heldVote *Message
}

// voteRecord is a peer's answer to a poll or a campaign.
type voteRecord struct {
	diskReport
	isAnswered bool
	isGranted  bool
	// clockMicros is the voter's wall clock. It is meaningful only for a campaign.
	clockMicros uint64
	// The remaining fields are set only for a poll. hasData and blocksOldDisks are results of the Core methods.
	hasData, hasLongerLog, hasShorterLog, blocksOldDisks bool
	// hasLaterCommit means that the voter has committed beyond the end of this member's log.
	hasLaterCommit bool
	recoveryAction RecoveryAction
	pollID         uint64
}

func newVoteRecord(response *Message) voteRecord {
	return voteRecord{
		diskReport: newDiskReport(response), isAnswered: !response.Flags.has(FlagHasLeader), isGranted: !response.Flags.has(FlagRejected),
		clockMicros: response.Round,
	}
}

func (r voteRecord) isVerifiedGrant() bool { return r.isGranted && r.diskStatus == DiskVerified }

func (e *electionState) resetTimer(t *timing) {
	timeout := t.config.ElectionTimeout << min(max(e.campaignCount-1, 0), maxCampaignDoublings)
	e.deadline = t.clock + timeout + t.drawDuration(timeout/2)
}

// deferToCandidate postpones this member's own poll, which avoids most split
// votes. Of two concurrent polls with equal logs, the lower ID proceeds.
func (e *electionState) deferToCandidate(log *raftLog, t *timing, request *Message) (hasEndedPoll bool) {
	if e.hasDeferred || (e.isPolling && log.compareWith(request) <= 0 && request.From > t.config.ID) {
		return false
	}
	e.hasDeferred, e.supportedID, e.supportTime = true, request.From, t.clock
	deadline := t.clock + t.config.ElectionTimeout/2 + t.drawDuration(t.config.ElectionTimeout/4)
	if e.isPolling {
		hasEndedPoll, e.isPolling, e.deadline = true, false, deadline
	}
	e.deadline = max(e.deadline, deadline)
	return hasEndedPoll
}

// supportsOtherPoll reports whether the poll of candidateID must wait. Voters time out
// together, and two polls that both succeed would split the vote.
func (e *electionState) supportsOtherPoll(t *timing, candidateID uint64) bool {
	return candidateID != e.supportedID && t.clock-e.supportTime < t.config.HeartbeatInterval*2/5+t.roundTrip
}

// hasPromisedVote overrides stickiness, because the term of candidateID will depose a leader that has returned since the poll.
func (e *electionState) hasPromisedVote(t *timing, candidateID uint64) bool {
	return candidateID == e.supportedID && t.clock-e.supportTime < t.getTimeout(0.5)
}
