package raft

import "steadykv.example/steadykv/internal/base/version"

// detectAcceptanceByEarlierRelease takes a message of an election, and skips terms if the sender's disk became verified without
// a leader. A release without cluster version 3 does that at the operator's command, and would then repeat a term that the disk forgot.
// A redeemed token looks the same, and a higher term is always safe.
func (c *Core) detectAcceptanceByEarlierRelease(message *Message) {
	peer := c.findPeer(message.From)
	if peer == nil {
		return
	}
	wasUnverified := peer.unverifiedReportTime >= c.election.leaderContactTime
	if peer.unverifiedReportTime = 0; message.DiskStatus == DiskUnverified {
		peer.unverifiedReportTime = c.clock
	}
	if !wasUnverified || message.DiskStatus != DiskVerified || message.Flags.has(FlagPromoted) || c.leaderID != 0 ||
		!c.senders.find(peer.id).lacksVersion(version.Cluster3) {
		return
	}
	c.skipTerms()
	c.enterTerm(c.term)
	c.config.Logger.Info("skipped terms, because a member of an earlier release verified its disk without a leader", "peer", formatID(peer.id), "term", c.term)
}

// isAcceptedForFirstRelease reports whether the member with id runs release 0.2.0, which knows
// no accepted disks, and this member's unverified disk counts because of the operator's command.
func (c *Core) isAcceptedForFirstRelease(id uint64) bool {
	return c.trust.status == DiskUnverified && c.getOwnVoteStatus() == DiskVerified && c.senders.find(id).release == firstRelease
}

// skipTermsForFirstRelease takes a poll. A candidate of release 0.2.0 skips no terms, so each accepted disk that can elect it does.
func (c *Core) skipTermsForFirstRelease(request *Message) {
	if c.leaderID != 0 || c.trust.hasSkippedTerms || !c.isAcceptedForFirstRelease(request.From) || !c.isAcceptableCandidate(request) {
		return
	}
	c.skipTerms()
	c.enterTerm(c.term)
	c.trust.hasSkippedTerms = true
}

// isVerifiedForFirstRelease reports whether message must show this member's accepted disk as verified.
func (c *Core) isVerifiedForFirstRelease(message *Message) bool {
	switch message.Type {
	case MessagePreVoteResponse, MessageVoteResponse:
		return c.trust.hasSkippedTerms && c.isAcceptedForFirstRelease(message.To)
	case MessageAppendResponse, MessageHeartbeatResponse:
		return c.isAcceptedForFirstRelease(message.To)
	default:
		return false
	}
}
