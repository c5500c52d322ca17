package raft

import "time"

// maxCampaignDoublings bounds the backoff of the election timer after campaigns that elected nobody.
const maxCampaignDoublings = 2

// elector runs pre-votes (a poll) and votes (a campaign), and makes the transitions between terms and roles.
// A campaign stays open during later polls, so votes from slow disks still count. The invariants are:
//
//   - A member raises its term for a campaign only after a quorum has granted its poll, unless it is the only voter.
//   - A vote is requested or sent only after the sync of the hard state, and goes to one incarnation per term.
//   - A vote goes only to a log that isAcceptableCandidate allows.
//   - A campaign that wins without a verified majority has skipped terms, because copies of disks may have forgotten some.
//   - A member that hears a leader grants a poll only for a handoff.
type elector struct {
	*memberState
	outbox   *outbox
	quorum   *quorumCounter
	stall    *stallTracker
	recovery *recoveryCoordinator
	follower *followerRole
	leader   *leaderRole
	versions *versionTracker

	pollState
	deadline time.Duration
	// rejectionDeadline is the time until which pre-votes are rejected.
	rejectionDeadline time.Duration
	// hasDeferred is set once the member has postponed its own poll in favor of
	// another's. It does so once per leader loss, in case the other cannot win.
	hasDeferred bool
	// supportedID is the member whose poll this one deferred to, or began itself, at supportTime.
	supportedID uint64
	supportTime time.Duration
	// shorterPollTime, if after leaderContactTime, is when the first poll for a shorter log than this member's arrived since then.
	shorterPollTime time.Duration
	// quorumPollTime, if after leaderContactTime, is when awaitsVersionReports first saw a poll with a quorum since then.
	quorumPollTime time.Duration
	// longestLeaderlessPeriod lets awaitsVersionReports continue its timeout after a leader that has committed nothing.
	longestLeaderlessPeriod leaderlessPeriod
	// earlierReleaseCampaignTime, if after leaderContactTime, is when delaysEarlierRelease first rejected a vote request since then.
	earlierReleaseCampaignTime time.Duration
	// nextDiskCheckTime is the earliest time for the next sync of checkIdleDisk.
	nextDiskCheckTime time.Duration
	// grantedPolls has the latest granted pre-vote request of each peer.
	grantedPolls []grantedPoll
	// firstOwnEntry is the first entry of the latest term that this process has led, or zero.
	firstOwnEntry LogEnd
	// reason is what this member announces if it wins.
	reason LeaderChangeReason

	// isRecovery marks a campaign that counts accepted disks.
	isRecovery bool
	// hasSkippedTerms marks a campaign that may win without a verified majority.
	hasSkippedTerms bool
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

// pollState describes the latest poll.
type pollState struct {
	isPolling bool
	// The polls from firstPollID to pollID followed each other without a pause.
	firstPollID, pollID uint64
	// pollTime and previousPollTime are the start times of the last two consecutive polls.
	pollTime, previousPollTime time.Duration
}

// voteRecord is a peer's response to a poll or a campaign.
type voteRecord struct {
	diskReport
	hasResponse bool
	isGranted   bool
	// clockMicros is the voter's wall clock. It is meaningful only for a campaign.
	clockMicros uint64
	// recordedRevision is the voter's RevisionRecord.GetRecordedRevision. It is meaningful only for a campaign.
	recordedRevision uint64
	// missingCommitIndex is the voter's result of findCommitMissingFrom. It is meaningful only for a campaign.
	missingCommitIndex uint64
	// The remaining fields are set only for a poll. hasData and blocksOldDisks are results of the recoveryCoordinator methods.
	hasData, hasLongerLog, hasShorterLog, blocksOldDisks bool
	// hasLaterCommit means that the voter has committed beyond the end of this member's log.
	hasLaterCommit bool
	recoveryAction RecoveryAction
	pollID         uint64
}

func newVoteRecord(response *Message) voteRecord {
	return voteRecord{
		diskReport: newDiskReport(response), hasResponse: !response.Flags.has(FlagHasLeader), isGranted: !response.Flags.has(FlagRejected),
		clockMicros: response.Round, recordedRevision: response.Epoch, missingCommitIndex: response.Index,
	}
}

func (r voteRecord) isVerifiedGrant() bool { return r.isGranted && r.diskStatus == DiskVerified }

func (e *elector) resetTimer() {
	timeout := e.config.ElectionTimeout << min(max(e.campaignCount-1, 0), maxCampaignDoublings)
	e.deadline = e.clock + timeout + e.drawDuration(timeout/2)
}

// deferToCandidate postpones this member's own poll, which avoids most split
// votes. Of two concurrent polls with equal logs, the lower ID proceeds.
func (e *elector) deferToCandidate(request *Message) (hasEndedPoll bool) {
	if e.hasDeferred || (e.isPolling && e.log.compareWith(request) <= 0 && request.From > e.config.ID) {
		return false
	}
	e.hasDeferred, e.supportedID, e.supportTime = true, request.From, e.clock
	deadline := e.clock + e.config.ElectionTimeout/2 + e.drawDuration(e.config.ElectionTimeout/4)
	if e.isPolling {
		hasEndedPoll, e.isPolling, e.deadline = true, false, deadline
	}
	e.deadline = max(e.deadline, deadline)
	return hasEndedPoll
}

// supportsOtherPoll reports whether the poll of candidateID must wait. Voters time out
// together, and two polls that both succeed would split the vote.
func (e *elector) supportsOtherPoll(candidateID uint64) bool {
	return candidateID != e.supportedID && e.clock-e.supportTime < e.config.HeartbeatInterval*2/5+e.roundTrip
}

// hasPromisedVote overrides stickiness, because the term of candidateID will depose a leader that has returned since the poll.
func (e *elector) hasPromisedVote(candidateID uint64) bool {
	return candidateID == e.supportedID && e.clock-e.supportTime < e.getTimeout(0.5)
}
