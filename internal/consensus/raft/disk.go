package raft

import "time"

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
	budget        appendBudget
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

// markSynced records that all writes up to writeID are durable.
func (d *diskState) markSynced(writeID uint64) {
	completedCount := 0
	for _, write := range d.pendingWrites {
		if write.id > writeID {
			break
		}
		d.syncedWriteID = write.id
		d.durableIndex = max(d.durableIndex, write.lastIndex)
		completedCount++
	}
	d.pendingWrites = append(d.pendingWrites[:0], d.pendingWrites[completedCount:]...)
}

// beginWrite returns the ID of a write that ends at writtenIndex.
func (d *diskState) beginWrite(clock time.Duration) uint64 {
	d.lastWriteID++
	d.pendingWrites = append(d.pendingWrites, pendingWrite{d.lastWriteID, d.writtenIndex, clock})
	return d.lastWriteID
}
