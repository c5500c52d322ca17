package raft

import (
	"encoding/binary"
	"slices"

	"steadykv.example/steadykv/internal/base/version"
)

// A prototype of a second round of syncs with its rule of recovery (journal/revision-gaps.md).
// A commit record is an EntryNoop whose data is an index that a quorum had synced. No command is applied
// before a quorum has synced a record that covers it. A leader that jumps moves the other commands above its gap.

// findUnrecordedCommand returns the first command up to lastIndex that no commit record up to there covers, or lastIndex+1.
func (m *memberState) findUnrecordedCommand(lastIndex uint64) uint64 {
	recordedIndex := m.log.commitIndex
	for _, entry := range m.log.getEntries(recordedIndex, lastIndex) {
		if index, length := binary.Uvarint(entry.Data); entry.Type == EntryNoop && length > 0 {
			recordedIndex = max(recordedIndex, index)
		}
	}
	for _, entry := range m.log.getEntries(recordedIndex, lastIndex) {
		if entry.Type == EntryCommand {
			return entry.Index
		}
	}
	return lastIndex + 1
}

func (m *memberState) usesCommitRecords() bool {
	return m.members.getLatest().GetVersion() >= version.Cluster5 && m.members.voterCount > 2
}

// findVisibleIndex takes the highest index that a quorum has synced, and appends its commit record if it needs one.
func (l *leaderRole) findVisibleIndex(quorumIndex uint64) uint64 {
	if quorumIndex < l.leadership.firstIndex || !l.usesCommitRecords() {
		return quorumIndex
	}
	isCommand := func(entry *Entry) bool { return entry.Type == EntryCommand }
	if slices.ContainsFunc(l.log.getEntries(max(l.recordedIndex, l.log.commitIndex), quorumIndex), isCommand) {
		l.recordedIndex = quorumIndex
		l.appendEntry(EntryNoop, binary.AppendUvarint(nil, quorumIndex))
	}
	return l.findUnrecordedCommand(quorumIndex) - 1
}

// takeUnrecordedCommands truncates the log before its first unrecorded command, and returns the commands from there.
// It keeps a suffix with a configuration, and moves no command from before cluster version 5.
func (l *leaderRole) takeUnrecordedCommands() (commands [][]byte) {
	firstIndex := l.findUnrecordedCommand(l.log.getLastIndex())
	if !l.usesCommitRecords() || l.members.getLatestIndex() >= firstIndex {
		return nil
	}
	for _, entry := range l.log.getEntries(firstIndex-1, l.log.getLastIndex()) {
		if entry.Type == EntryCommand {
			commands = append(commands, slices.Clone(entry.Data))
		}
	}
	if len(commands) > 0 {
		l.truncateAfter(firstIndex - 1)
	}
	return commands
}
