package raft

import "time"

// peer is another member of the latest or the committed configuration.
type peer struct {
	id uint64
	// isVoter and namedGeneration refer to the latest configuration.
	isVoter         bool
	namedGeneration uint64
	// committedMember is nil until the peer's addition is committed.
	committedMember *Member
	// namedDiskContactTime is when this member, as leader, last heard a disk of the peer that counts.
	namedDiskContactTime       time.Duration
	link                       peerLink
	stopAnswer                 stopAnswer
	issuedToken, redeemedToken tokenReceipt
	preVote, vote              voteRecord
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

	// durableIndex <= receivedIndex <= sentIndex.
	durableIndex  uint64
	receivedIndex uint64
	sentIndex     uint64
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
func (c *Core) resetProgress(peer *peer) {
	peer.highestDurableIndex = 0
	c.resetIncarnation(peer)
}

func (c *Core) resetIncarnation(peer *peer) {
	peer.progress = progress{
		diskReport: diskReport{diskStatus: DiskStale}, windowBytes: c.config.MaxInflightBytes, freeBufferBytes: c.config.MaxInflightBytes, epoch: peer.epoch,
		targetIndex: c.log.getLastIndex(), targetTime: c.clock, waitStartTime: c.clock,
	}
	c.rewind(peer, c.log.getLastIndex(), false)
}

// rewind restarts peer's stream after index, or at the log's start if that is later.
func (c *Core) rewind(peer *peer, index uint64, isProbing bool) {
	peer.isProbing = isProbing || index < c.log.baseIndex
	peer.sentIndex = max(index, c.log.baseIndex)
	peer.receivedOffset = c.log.getOffset(peer.sentIndex)
	peer.needsProbe, peer.sentCommit, peer.advanceTime = peer.isProbing, 0, c.clock
	peer.epoch++
}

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

func (c *Core) isActive(peer *peer) bool {
	return c.clock-peer.contactTime <= c.getPeerTimeout(peer, 1)
}

func (c *Core) getInflightBytes(peer *peer) int {
	return max(0, c.log.getOffset(max(peer.sentIndex, c.log.baseIndex))-peer.receivedOffset)
}

// tickProgress probes a peer that has stopped advancing. The probe queues
// behind the entries, so a slow link accepts it and only a real loss causes a resend.
func (c *Core) tickProgress(peer *peer) {
	if !peer.isProbing && peer.receivedIndex == peer.sentIndex {
		peer.advanceTime = c.clock
	} else if c.clock-peer.advanceTime >= 2*c.config.HeartbeatInterval && c.isActive(peer) {
		peer.needsProbe, peer.advanceTime = true, c.clock
	}
	if peer.receivedIndex == c.log.getLastIndex() || peer.durableIndex < peer.receivedIndex {
		peer.waitStartTime = c.clock
	}

	isInTime := c.clock-peer.targetTime <= c.getPeerTimeout(peer, catchUpTimeouts)
	if max(peer.receivedIndex, peer.commitIndex) >= peer.targetIndex && c.isActive(peer) {
		peer.isCaughtUp, peer.targetIndex, peer.targetTime = isInTime, c.commitIndex, c.clock
	} else if !isInTime {
		peer.isCaughtUp = false
	}
}

func (c *Core) handleResponse(response *Message) {
	peer := c.findPeer(response.From)
	if peer == nil || response.ReceivedIndex > c.log.getLastIndex() || response.Round > c.round {
		return
	}
	if peer.incarnation != 0 && peer.incarnation != response.Incarnation {
		// Incarnations have no order. A delayed response of an old one was true
		// when it was sent, and costs one more probe.
		c.resetIncarnation(peer)
		peer.isProbing, peer.needsProbe = true, true
	}
	peer.diskReport = newDiskReport(response)
	peer.contactTime, peer.round, peer.freeBufferBytes = c.clock, max(peer.round, response.Round), int(response.WindowBytes)
	peer.commitIndex = max(peer.commitIndex, response.CommitIndex)
	if response.ReceivedIndex >= peer.receivedIndex {
		peer.windowBytes = int(response.WindowBytes)
		c.recordReceipt(peer, response.ReceivedIndex)
	}
	if response.Flags.has(FlagRejected) && response.Epoch == peer.epoch {
		c.handleRejection(peer, response)
	}
	peer.durableIndex = max(peer.durableIndex, min(response.DurableIndex, response.ReceivedIndex))
	if peer.getQuorumStatus() < DiskStale {
		peer.namedDiskContactTime, peer.highestDurableIndex = c.clock, max(peer.highestDurableIndex, peer.durableIndex)
	}
	if peer.durableIndex > c.commitIndex {
		c.advanceLeaderCommit()
	}
}

func (c *Core) recordReceipt(peer *peer, index uint64) {
	if index > peer.receivedIndex {
		if peer.isVoter && peer.receivedIndex < c.commitIndex {
			// Another leader would have to wait for this voter too.
			c.leader.progressTime = c.clock
		}
		peer.receivedIndex, peer.advanceTime, peer.waitStartTime = index, c.clock, c.clock
	}
	if index >= peer.sentIndex {
		peer.sentIndex, peer.isProbing = index, false
	}
	if index >= c.log.baseIndex {
		peer.receivedOffset = max(peer.receivedOffset, c.log.getOffset(index))
	}
}

func (c *Core) handleRejection(peer *peer, response *Message) {
	index := c.log.findLastPossibleMatch(response.Index, response.LogTerm)
	isMatch := index == response.Index && c.log.contains(index, response.LogTerm)
	if index <= peer.receivedIndex {
		index, isMatch = peer.receivedIndex, true
	} else if !isMatch && response.Index >= c.log.baseIndex && response.Index <= min(response.CommitIndex, c.commitIndex) {
		// Both members have committed that index. A probe there shows the conflict to the peer.
		index = response.Index
	}
	// A peer that needs a snapshot rejects every probe. The timer paces those.
	if isMatch || index != peer.sentIndex || !peer.isProbing {
		c.rewind(peer, index, !isMatch)
	}
}

// sendAppends sends each peer its new entries, commit index and round: one
// message per output, unless the entries exceed MaxAppendBytes.
func (c *Core) sendAppends() {
	c.leader.isRoundUnsent = false
	for _, peer := range c.peers {
		if peer.sentIndex < c.log.baseIndex {
			c.rewind(peer, c.log.baseIndex, true)
		}
		if peer.flags.has(FlagImporting) {
			peer.isProbing = true
			continue
		}
		if !peer.isProbing {
			c.sendEntries(peer)
		}
		hasNews := peer.sentRound < c.round && peer.isVoter || peer.sentCommit < min(c.commitIndex, peer.sentIndex)
		if peer.needsProbe || (hasNews && !peer.isProbing && c.isActive(peer)) {
			c.sendAppend(peer, nil)
		}
	}
}

func (c *Core) sendEntries(peer *peer) {
	for lastIndex := c.log.getLastIndex(); peer.sentIndex < lastIndex; {
		freeBytes := min(c.config.MaxInflightBytes, peer.windowBytes) - c.getInflightBytes(peer)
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
	if peer.sentIndex == c.log.baseIndex {
		message.Flags |= FlagLogStart
		message.Extension.RecoveryEntry = c.members.getLatest().RecoveryEntry
	}
	c.send(message)
	peer.sentIndex += uint64(len(entries))
	peer.needsProbe, peer.sentRound, peer.sentCommit = false, c.round, min(c.commitIndex, peer.sentIndex)
}
