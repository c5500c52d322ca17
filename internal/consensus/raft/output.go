package raft

// Output is the work that the caller must do. Its slices are valid until the
// next call of any method that changes the core; the entries stay valid until ReleaseEntries.
type Output struct {
	// HardState, if not nil, and then Entries go to the log, in this order and
	// after those of earlier outputs. Entries may overwrite a suffix.
	HardState *HardState
	Entries   []*Entry
	// WriteID is 0 if there is nothing to write. Otherwise the caller passes
	// it, or a later one, to ReportSynced once the write is durable.
	WriteID uint64
	// Messages are sent at once, without waiting for the write.
	Messages []Message
	// Committed entries are applied in order. They may not be durable locally yet.
	Committed []*Entry
}

// TakeOutput returns the work that has accumulated since the last call.
func (c *Core) TakeOutput() Output {
	// An import may end at any entry, whose successors are then delivered again.
	if !c.isImporting {
		c.log.trim(c.config.MaxLogBytes)
	}
	if c.role == RoleLeader && !c.leader.monitor.isIsolated() {
		c.leader.replication.sendAppends()
	} else if c.role != RoleLeader && c.leaderID != 0 && c.follower.isResponseDue(c.isFedLearner()) {
		c.outbox.send(c.follower.takeAppendResponse(c.leaderID))
	}
	committedBytes := c.source.pacer.update(&c.log, &c.timing)
	if len(c.source.subscriptions) > 0 && c.canFeed() {
		c.source.sendFeeds(committedBytes)
	}
	c.subscriber.sendFeedRequest()
	output := Output{Messages: c.outbox.takeMessages()}

	if c.log.disk.hardStateWriteID > c.log.disk.lastWriteID {
		output.HardState = &HardState{
			Term: c.term, Vote: c.vote, DiskStatus: c.trust.getDurableStatus(),
			Generations: c.trust.generations, StopToken: c.stop.token, HeldTokens: c.trust.heldTokens,
		}
	}
	if !c.isImporting {
		output.Entries = c.log.getEntries(c.log.disk.writtenIndex, c.log.getLastIndex())
		output.Committed = c.log.getEntries(c.log.deliveredIndex, c.log.commitIndex)
		c.log.disk.writtenIndex, c.log.deliveredIndex = c.log.getLastIndex(), c.log.commitIndex
	}
	if output.HardState != nil || len(output.Entries) > 0 {
		output.WriteID = c.log.disk.beginWrite(c.clock)
	}
	return output
}

// FindEntry returns the entry with index and term if the log in memory has it, or nil. It is valid until ReleaseEntries.
func (c *Core) FindEntry(index, term uint64) *Entry {
	if index == c.log.baseIndex || !c.log.contains(index, term) {
		return nil
	}
	return c.log.getEntries(index-1, index)[0]
}

// ReportSynced says that all writes up to writeID are durable.
func (c *Core) ReportSynced(writeID uint64) {
	disk := &c.log.disk
	wasHardStateSynced := disk.isHardStateSynced()
	disk.markSynced(writeID)
	if !wasHardStateSynced && disk.isHardStateSynced() {
		c.election.releaseVotes()
	}
	if c.role == RoleLeader {
		c.advanceLeaderCommit()
	}
	c.trust.verifyPromotedDisk()
}

// ReleaseEntries recycles the data of the entries up to appliedIndex that are synced and have
// left the log. The caller must have sent every message that it took. Overwritten entries
// may still await the disk, so they are left to the garbage collector.
func (c *Core) ReleaseEntries(appliedIndex uint64) {
	for trimmed := &c.log.trimmed; trimmed.Len() > 0 && trimmed.Items()[0].Index <= appliedIndex; trimmed.DropFirst(1) {
		trimmed.Items()[0].buffer.Release()
	}
}
