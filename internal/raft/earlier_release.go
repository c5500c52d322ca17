package raft

import "steadykv/internal/version"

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
