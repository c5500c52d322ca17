package raft

// ReportLinkReset says that sequenced messages to peer may have been lost. It
// only speeds up the repair: the core also finds losses by itself.
func (c *Core) ReportLinkReset(peer uint64) {
	if c.role != RoleLeader {
		c.follower.needsResponse = c.follower.needsResponse || peer == c.leaderID
	} else if target := c.findPeer(peer); target != nil {
		// The next tick probes. Probing now would loop while the link refuses messages.
		target.isProbing, target.advanceTime = true, 0
	}
}

// maxInspectedEntries bounds the work of ReportPartialProgress.
const maxInspectedEntries = 256

// ReportPartialProgress says that the link to peer is delivering a message that takes long. Another leader
// would have to send it too, so the wait is no reason to step down. The result is the size of the
// largest of the next entries in transit to peer, or 0.
func (c *Core) ReportPartialProgress(peer uint64) (maxEntryBytes int) {
	target := c.findPeer(peer)
	if c.role != RoleLeader || target == nil || target.isFed() {
		return 0
	}
	receivedIndex := max(target.receivedIndex, c.log.baseIndex)
	if receivedIndex >= target.sentIndex {
		return 0
	}
	target.waitStartTime = c.clock
	if target.isVoter && target.receivedIndex <= c.log.commitIndex {
		c.leader.progressTime = c.clock
	}
	for _, entry := range c.log.getEntries(receivedIndex, min(target.sentIndex, receivedIndex+maxInspectedEntries)) {
		maxEntryBytes = max(maxEntryBytes, len(entry.Data))
	}
	return maxEntryBytes
}

func (c *Core) handleResponse(response *Message) {
	peer := c.findPeer(response.From)
	if peer == nil || response.ReceivedIndex > c.log.getLastIndex() || response.Round > c.round {
		return
	}
	if peer.incarnation != 0 && peer.incarnation != response.Incarnation {
		// Incarnations have no order. A delayed response of an old one was true
		// when it was sent, and costs one more probe.
		peer.resetIncarnation(&c.log, &c.timing)
		peer.isProbing, peer.needsProbe = true, true
	}
	if response.CommitIndex != 0 {
		// The answer to a heartbeat of an earlier term has no commit index.
		c.stall.observeFormerLeader(response)
	}
	peer.diskReport = newDiskReport(response)
	peer.contactTime, peer.round, peer.freeBufferBytes = c.clock, max(peer.round, response.Round), int(response.WindowBytes)
	peer.commitIndex = max(peer.commitIndex, response.CommitIndex)
	if peer.isVoter && peer.receivedIndex < min(response.ReceivedIndex, c.log.commitIndex) {
		// Another leader would have to wait for this voter too.
		c.leader.progressTime = c.clock
	}
	if response.ReceivedIndex >= peer.receivedIndex {
		peer.windowBytes = int(response.WindowBytes)
		peer.recordReceipt(&c.log, &c.timing, response.ReceivedIndex)
	}
	if response.Flags.has(FlagRejected) {
		isHandled := c.handleDiskRejection(peer, response)
		if !isHandled && response.Epoch == peer.epoch {
			peer.handleRejection(&c.log, &c.timing, response)
		}
	}
	peer.durableIndex = max(peer.durableIndex, min(response.DurableIndex, response.ReceivedIndex))
	status := peer.getQuorumStatus()
	if status == DiskUnverified && c.needsElectionForJump() {
		c.resign(ReasonQuorumLost)
		return
	}
	if status < DiskStale {
		peer.namedDiskContactTime, peer.highestDurableIndex = c.clock, max(peer.highestDurableIndex, peer.durableIndex)
	}
	if peer.durableIndex > c.log.commitIndex {
		c.advanceLeaderCommit()
	}
}

// sendAppends sends each peer its new entries, commit index and round: one
// message per output, unless the entries exceed MaxAppendBytes.
func (c *Core) sendAppends() {
	c.leader.isRoundUnsent = false
	for _, peer := range c.peers {
		if c.sendDiskEntries(peer) {
			continue
		}
		if peer.sentIndex < c.log.baseIndex {
			peer.rewind(&c.log, &c.timing, c.log.baseIndex, true)
		}
		if peer.flags.has(FlagImporting) || peer.isFed() {
			peer.isProbing = true
			continue
		}
		if !peer.isProbing {
			c.sendEntries(peer)
		}
		hasNews := peer.sentRound < c.round && peer.isVoter || peer.sentCommit < min(c.log.commitIndex, peer.sentIndex)
		if peer.needsProbe || (hasNews && !peer.isProbing && c.isActive(peer)) {
			c.sendAppend(peer, nil)
		}
	}
}

func (c *Core) sendEntries(peer *peer) {
	for lastIndex := c.log.getLastIndex(); peer.sentIndex < lastIndex; {
		freeBytes := min(c.config.MaxInflightBytes, peer.windowBytes, c.config.GetWindowLimit(peer.id)) - peer.getInflightBytes(&c.log)
		if freeBytes <= 0 {
			return
		}
		c.sendAppend(peer, c.log.getBatch(peer.sentIndex, lastIndex, min(freeBytes, c.config.MaxAppendBytes)))
	}
}

func (c *Core) sendAppend(peer *peer, entries []*Entry) {
	message := c.newLeaderMessage(MessageAppend, peer)
	message.Index, message.LogTerm = peer.sentIndex, c.log.getTerm(peer.sentIndex)
	message.Epoch, message.Entries = peer.epoch, entries
	message.Flags = FlagProbe.selectIf(peer.needsProbe)
	if peer.sentIndex == c.log.baseIndex && !c.mayAvoidImport(peer) {
		c.markLogStart(&message)
	}
	c.send(message)
	peer.sentIndex += uint64(len(entries))
	peer.needsProbe, peer.sentRound, peer.sentCommit = false, c.round, min(c.log.commitIndex, peer.sentIndex)
}

// markLogStart adds FlagLogStart and the recovery entries to message, an append that follows the log's base index.
func (c *Core) markLogStart(message *Message) {
	message.Flags |= FlagLogStart
	latest := c.members.getLatest()
	message.Extension.RecoveryEntry, message.Extension.EarlierRecoveries = latest.RecoveryEntry, latest.EarlierRecoveries
}

// sendRecoveriesToImporter sends the recovery entries to peer if it is importing, because it gets no other append then.
// The message has epoch 0, so no rejection answers it.
func (c *Core) sendRecoveriesToImporter(peer *peer) {
	if peer.flags.has(FlagImporting) && c.isActive(peer) && MaySpanRecovery(0, c.term) {
		message := c.newLeaderMessage(MessageAppend, peer)
		message.Index, message.LogTerm = c.log.baseIndex, c.log.baseTerm
		c.markLogStart(&message)
		c.send(message)
	}
}
