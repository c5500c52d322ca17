package raft

import (
	"cmp"

	"steadykv.example/steadykv/internal/base/pool"
)

// raftLog is the entries, and how many of them are durable, committed and delivered.
type raftLog struct {
	memoryLog
	disk diskState
	// baseIndex <= deliveredIndex <= commitIndex <= getLastIndex().
	commitIndex    uint64
	deliveredIndex uint64
	// replicatedIndex is an index that every member had on disk, except the fed learners, for which logRetention stands in.
	replicatedIndex uint64
}

func (l *raftLog) restore(applied Position, entries []*Entry) {
	l.memoryLog.restore(applied, entries)
	l.commitIndex, l.deliveredIndex = applied.Index, applied.Index
	l.disk.writtenIndex, l.disk.durableIndex = l.getLastIndex(), l.getLastIndex()
}

// appendCopy adds entry, which follows the last one, and replaces its data by a copy.
func (l *raftLog) appendCopy(entry *Entry) {
	if len(entry.Data) > 0 {
		entry.buffer = pool.Clone(entry.Data)
		entry.Data = entry.buffer.Data
	}
	l.append(entry)
}

func (l *raftLog) truncateAfter(index uint64) {
	l.memoryLog.truncateAfter(index)
	l.disk.truncateAfter(index)
}

// trim drops the oldest entries, but none that is unsynced or undelivered.
func (l *raftLog) trim(maxBytes int) {
	limit := min(l.disk.durableIndex, l.deliveredIndex)
	l.trimPrefix(limit, maxBytes)
	l.trimPrefix(min(limit, l.replicatedIndex), maxBytes/8)
}

func (l *raftLog) getUnsyncedBytes() int { return l.getBytesAfter(l.disk.durableIndex) }

// compareWith returns a positive value if the requester's log is more recent than this member's.
func (l *raftLog) compareWith(request *Message) int {
	return cmp.Or(cmp.Compare(request.LogTerm, l.getLastTerm()), cmp.Compare(request.Index, l.getLastIndex()))
}
