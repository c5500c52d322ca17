package raft

import "time"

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

// pendingWrite is an output that is not durable yet.
type pendingWrite struct {
	id uint64
	// lastIndex is the end of the log that the write makes durable. Truncation
	// lowers it, so that a late completion cannot cover overwritten entries.
	lastIndex uint64
	startTime time.Duration
}

// diskState tracks how much of the log and the hard state is on disk.
// durableIndex <= writtenIndex <= the log's last index.
type diskState struct {
	writtenIndex uint64
	durableIndex uint64
	lastWriteID  uint64
	// syncedWriteID is the highest ID passed to ReportSynced.
	syncedWriteID uint64
	// hardStateWriteID is the write that holds, or will hold, the current hard state.
	hardStateWriteID uint64
	// pendingWrites is bounded by MaxUnsyncedBytes and by one write per hard state change.
	pendingWrites []pendingWrite
}

func (d *diskState) markHardStateChanged() { d.hardStateWriteID = d.lastWriteID + 1 }

func (d *diskState) isHardStateSynced() bool { return d.hardStateWriteID <= d.syncedWriteID }

// truncateAfter forgets the writes of all entries after index.
func (d *diskState) truncateAfter(index uint64) {
	d.writtenIndex = min(d.writtenIndex, index)
	d.durableIndex = min(d.durableIndex, index)
	for i := range d.pendingWrites {
		d.pendingWrites[i].lastIndex = min(d.pendingWrites[i].lastIndex, index)
	}
}

// TakeOutput returns the work that has accumulated since the last call.
func (c *Core) TakeOutput() Output {
	c.trimLog()
	if c.role != RoleLeader {
		c.sendAppendResponse()
	} else if !c.isIsolated() {
		c.sendAppends()
	}
	output := Output{Messages: c.messages}
	clear(c.spareMessages)
	c.messages, c.spareMessages = c.spareMessages[:0], c.messages

	if c.disk.hardStateWriteID > c.disk.lastWriteID {
		output.HardState = &HardState{
			Term: c.term, Vote: c.vote, DiskStatus: c.trust.status, StopToken: c.stop.token, HeldTokens: c.trust.heldTokens,
		}
		if c.trust.usesGenerations {
			output.HardState.Generations = c.trust.generations
		}
	}
	if !c.isImporting {
		output.Entries = c.log.getEntries(c.disk.writtenIndex, c.log.getLastIndex())
		output.Committed = c.log.getEntries(c.deliveredIndex, c.commitIndex)
		c.disk.writtenIndex, c.deliveredIndex = c.log.getLastIndex(), c.commitIndex
	}
	if output.HardState != nil || len(output.Entries) > 0 {
		c.disk.lastWriteID++
		output.WriteID = c.disk.lastWriteID
		c.disk.pendingWrites = append(c.disk.pendingWrites, pendingWrite{output.WriteID, c.disk.writtenIndex, c.clock})
	}
	return output
}

// ReportSynced says that all writes up to writeID are durable.
func (c *Core) ReportSynced(writeID uint64) {
	disk := &c.disk
	wasHardStateSynced := disk.isHardStateSynced()
	completedCount := 0
	for _, write := range disk.pendingWrites {
		if write.id > writeID {
			break
		}
		disk.syncedWriteID = write.id
		disk.durableIndex = max(disk.durableIndex, write.lastIndex)
		completedCount++
	}
	disk.pendingWrites = append(disk.pendingWrites[:0], disk.pendingWrites[completedCount:]...)
	if !wasHardStateSynced && disk.isHardStateSynced() {
		c.releaseVotes()
	}
	if c.role == RoleLeader {
		c.advanceLeaderCommit()
	}
	c.trust.verifyPromotedDisk()
}

// trimLog drops the oldest entries, but none that is unsynced or undelivered.
// An import may end at any entry, whose successors are then delivered again.
func (c *Core) trimLog() {
	if c.isImporting {
		return
	}
	limit := min(c.disk.durableIndex, c.deliveredIndex)
	c.log.trimPrefix(limit, c.config.MaxLogBytes)
	c.log.trimPrefix(min(limit, c.replicatedIndex), c.config.MaxLogBytes/8)
}

// ReleaseEntries recycles the data of the entries up to appliedIndex that are synced and have
// left the log. The caller must have sent every message that it took. Overwritten entries
// may still await the disk, so they are left to the garbage collector.
func (c *Core) ReleaseEntries(appliedIndex uint64) {
	for trimmed := &c.log.trimmed; trimmed.Len() > 0 && trimmed.Items()[0].Index <= appliedIndex; trimmed.DropFirst(1) {
		trimmed.Items()[0].buffer.Release()
	}
}

func (c *Core) getUnsyncedBytes() int { return c.log.getBytesAfter(c.disk.durableIndex) }

// isDiskBehindQuorum reports whether the disk is stalled while a quorum has synced more.
// Otherwise a filling buffer shows only a burst or a load, which the next leader would have too.
func (c *Core) isDiskBehindQuorum() bool {
	return c.commitIndex > c.disk.durableIndex && c.isDiskStalled()
}

// isDiskStalled reports whether a write has been pending for half an election timeout.
func (c *Core) isDiskStalled() bool {
	writes := c.disk.pendingWrites
	return len(writes) > 0 && c.clock-writes[0].startTime > c.config.ElectionTimeout/2
}

// send queues message with the sender's identity, term and state.
func (c *Core) send(message Message) {
	c.messages = append(c.messages, c.stampMessage(message))
}

func (c *Core) stampMessage(message Message) Message {
	message.From, message.Incarnation = c.config.ID, c.config.Incarnation
	message.Term, message.DiskStatus = c.term, c.trust.status
	message.Flags |= c.trust.getReport().flags | FlagImporting.selectIf(c.isImporting) |
		FlagUnhealthy.selectIf(c.isUnhealthy()) | FlagNeedsSnapshot.selectIf(c.follower.minSnapshotIndex != 0)
	c.addExtension(&message)
	return message
}
