package raft

import "time"

// replicator sends a leader's entries and heartbeats, and maintains each peer's progress. The invariants are:
//
//   - Entries from memory are sent only after a prefix that the peer is assumed to have. A rejection rewinds the stream.
//   - Each rewind starts an epoch. Only a rejection of the current epoch rewinds again, unless it starts a stream from the disk.
//   - The bytes in flight exceed the peer's window by at most one entry.
//   - Progress describes one incarnation of a peer, and is reset when another one responds.
type replicator struct {
	*memberState
	outbox  *outbox
	stall   *stallTracker
	rounds  *confirmationRounds
	monitor *leaderMonitor
	fences  *fenceRequester

	heartbeatSchedule
}

// heartbeatSchedule is the zero value on a member that does not lead.
type heartbeatSchedule struct {
	nextHeartbeatTime time.Duration
	// fedHeartbeatTime is that of the last heartbeats to the fed learners.
	fedHeartbeatTime time.Duration
	retention        logRetention
}

// ReportLinkReset says that sequenced messages to peer may have been lost. It
// only speeds up the repair: the core also finds losses by itself.
func (c *Core) ReportLinkReset(peer uint64) {
	if c.role != RoleLeader {
		c.follower.needsResponse = c.follower.needsResponse || peer == c.leaderID
	} else if target := c.findPeer(peer); target != nil {
		// The next tick probes. Probing now would loop while the link rejects messages.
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
		c.leader.monitor.progressTime = c.clock
	}
	for _, entry := range c.log.getEntries(receivedIndex, min(target.sentIndex, receivedIndex+maxInspectedEntries)) {
		maxEntryBytes = max(maxEntryBytes, len(entry.Data))
	}
	return maxEntryBytes
}

// recordResponse updates the progress of the sender of response. It returns that peer, or nil if it ignores response.
func (r *replicator) recordResponse(response *Message) *peer {
	peer := r.findPeer(response.From)
	if peer == nil || response.ReceivedIndex > r.log.getLastIndex() || response.Round > r.rounds.round {
		return nil
	}
	if peer.incarnation != 0 && peer.incarnation != response.Incarnation {
		// Incarnations have no order. A delayed response of an old one was true
		// when it was sent, and costs one more probe.
		peer.resetIncarnation(&r.log, &r.timing)
		peer.isProbing, peer.needsProbe = true, true
	}
	if response.CommitIndex != 0 {
		// The response to a heartbeat of an earlier term has no commit index.
		r.stall.observeFormerLeader(response)
	}
	peer.diskReport = newDiskReport(response)
	peer.contactTime, peer.round, peer.freeBufferBytes = r.clock, max(peer.round, response.Round), int(response.WindowBytes)
	peer.commitIndex = max(peer.commitIndex, response.CommitIndex)
	if peer.isVoter && peer.receivedIndex < min(response.ReceivedIndex, r.log.commitIndex) {
		// Another leader would have to wait for this voter too.
		r.monitor.progressTime = r.clock
	}
	if response.ReceivedIndex >= peer.receivedIndex {
		peer.windowBytes = int(response.WindowBytes)
		peer.recordReceipt(&r.log, &r.timing, response.ReceivedIndex)
	}
	if response.Flags.has(FlagRejected) {
		isHandled := r.handleDiskRejection(peer, response)
		if !isHandled && response.Epoch == peer.epoch {
			peer.handleRejection(&r.log, &r.timing, response)
		}
	}
	peer.durableIndex = max(peer.durableIndex, min(response.DurableIndex, response.ReceivedIndex))
	if response.Type == MessageHeartbeatResponse {
		peer.fenceIndex, peer.linkedVoterCount = max(peer.fenceIndex, response.Index), int(min(response.Epoch, maxMembers))
		peer.stalledDiskCount = int(min(response.LogTerm, maxMembers))
	}
	return peer
}

// sendAppends sends each peer its new entries, commit index and round: one
// message per output, unless the entries exceed MaxAppendBytes.
func (r *replicator) sendAppends() {
	r.rounds.isRoundUnsent = false
	for _, peer := range r.peers {
		if r.sendDiskEntries(peer) {
			continue
		}
		if peer.sentIndex < r.log.baseIndex {
			peer.rewind(&r.log, &r.timing, r.log.baseIndex, true)
		}
		if peer.flags.has(FlagImporting) || peer.isFed() {
			peer.isProbing = true
			continue
		}
		if !peer.isProbing {
			r.sendEntries(peer)
		}
		hasNews := peer.sentRound < r.rounds.round && peer.isVoter || peer.sentCommit < min(r.log.commitIndex, peer.sentIndex)
		if peer.needsProbe || (hasNews && !peer.isProbing && r.isPeerActive(peer)) {
			r.sendAppend(peer, nil)
		}
	}
}

func (r *replicator) sendEntries(peer *peer) {
	for lastIndex := r.log.getLastIndex(); peer.sentIndex < lastIndex; {
		freeBytes := min(r.config.MaxInflightBytes, peer.windowBytes, r.config.GetWindowLimit(peer.id)) - peer.getInflightBytes(&r.log)
		if freeBytes <= 0 {
			return
		}
		r.sendAppend(peer, r.log.getBatch(peer.sentIndex, lastIndex, min(freeBytes, r.config.MaxAppendBytes)))
	}
}

func (r *replicator) sendAppend(peer *peer, entries []*Entry) {
	message := r.newLeaderMessage(MessageAppend, peer)
	message.Index, message.LogTerm = peer.sentIndex, r.log.getTerm(peer.sentIndex)
	message.Epoch, message.Entries = peer.epoch, entries
	message.Flags = FlagProbe.selectIf(peer.needsProbe)
	if peer.sentIndex == r.log.baseIndex && !r.mayAvoidImport(peer) {
		r.markLogStart(&message)
	}
	r.outbox.send(message)
	peer.sentIndex += uint64(len(entries))
	peer.needsProbe, peer.sentRound, peer.sentCommit = false, r.rounds.round, min(r.log.commitIndex, peer.sentIndex)
}

// sendRecoveriesToImporter sends the recovery entries to peer if it is importing, because it gets no other append then.
// The message has epoch 0, so no rejection answers it.
func (r *replicator) sendRecoveriesToImporter(peer *peer) {
	if peer.flags.has(FlagImporting) && r.isPeerActive(peer) && MaySpanRecovery(0, r.term) {
		message := r.newLeaderMessage(MessageAppend, peer)
		message.Index, message.LogTerm = r.log.baseIndex, r.log.baseTerm
		r.markLogStart(&message)
		r.outbox.send(message)
	}
}

func (r *replicator) sendHeartbeats() {
	// Keeping the phase prevents a tick period near the interval from halving the rate.
	interval := min(r.config.HeartbeatInterval, maxHeartbeatGap)
	r.nextHeartbeatTime = max(r.nextHeartbeatTime+interval, r.clock+interval/2)
	r.log.replicatedIndex = r.log.disk.durableIndex
	retainedIndex := r.retention.advance(&r.timing, r.log.commitIndex)
	for _, peer := range r.peers {
		if peer.isFedLearner {
			r.log.replicatedIndex = min(r.log.replicatedIndex, retainedIndex)
		} else {
			r.log.replicatedIndex = min(r.log.replicatedIndex, peer.durableIndex)
		}
	}
	includesFed := r.clock-r.fedHeartbeatTime >= r.config.getMarginUnit()
	if includesFed {
		r.fedHeartbeatTime = r.clock
	}
	for _, peer := range r.peers {
		if peer.isFed() && !includesFed {
			continue
		}
		r.outbox.send(r.newLeaderMessage(MessageHeartbeat, peer))
		r.notifyIfMismatched(peer)
		r.sendRecoveriesToImporter(peer)
	}
}

func (r *replicator) newLeaderMessage(messageType MessageType, peer *peer) Message {
	message := Message{
		Type: messageType, To: peer.id, Reason: r.changeReason,
		CommitIndex: r.log.commitIndex, DurableIndex: peer.highestDurableIndex, ReplicatedIndex: r.log.replicatedIndex,
	}
	if !peer.isFed() {
		message.Round = r.rounds.round
	}
	if messageType == MessageHeartbeat {
		message.Index = r.fences.getRequestedIndex(peer)
	}
	return message
}
