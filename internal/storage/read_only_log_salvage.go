package storage

import (
	"bytes"
	"fmt"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage/wal"
)

// logSalvage is a replay of the end of a log whose checkpoint is lost.
type logSalvage struct {
	opened   *ReadOnly
	salvager *state.LogSalvager
	// salvaged is nil, or the result of an earlier replay, whose keys this one adds to the state in opened.
	salvaged *mvcc.Store
	// unconfirmed has the entries that a later one may still overwrite.
	unconfirmed logSuffix[loadedEntry]
	// firstIndex and lastIndex are those of the salvaged entries, which are consecutive.
	firstIndex, lastIndex uint64
}

// salvageLog returns the keys whose last write is an unconditional put in the remaining log.
func (r *directoryReader) salvageLog() (*ReadOnly, error) {
	s := logSalvage{opened: &ReadOnly{log: wal.New(r.logConfig)}}
	cause, err := s.replayLog(r)
	if err != nil {
		s.opened.Close()
		return nil, err
	}
	s.opened.Losses = []string{
		fmt.Sprintf("all keys except those whose last write in log entries %d to %d is a put without a compare or a lease, because the checkpoint is lost; "+
			"the cluster may have rejected such a put, or changed its key later", s.firstIndex, s.lastIndex),
		"all history, revisions, versions and leases, and all users and roles, so auth is disabled",
	}
	if cause != nil {
		s.opened.Losses = append(s.opened.Losses, fmt.Sprintf("all later writes: %v", cause))
	}
	return s.opened, nil
}

// addSalvagedKeys adds the keys of salvageLog to opened, which is a replay of the log's first segments that ended at a reused one.
func (r *directoryReader) addSalvagedKeys(opened *ReadOnly) error {
	first := logSalvage{opened: &ReadOnly{log: wal.New(r.logConfig)}}
	defer first.opened.Close()
	appliedIndex := opened.Machine.Applied().Index
	if _, err := first.replayLog(r); err != nil || first.firstIndex <= appliedIndex || !first.opened.hasState() {
		return err
	}
	opened.Losses = append(opened.Losses, fmt.Sprintf("all history and one consistent revision, because the checkpoint is lost: the keys whose last write in log entries %d to %d "+
		"is a put without a compare or a lease have that value, although the cluster may have rejected the put, and all else is as at log entry %d", first.firstIndex, first.lastIndex, appliedIndex))
	second := logSalvage{opened: opened, salvaged: first.opened.Machine.Store()}
	_, err := second.replayLog(r)
	return err
}

// replayLog returns the corruption at which the replay has ended as cause, and any other failure as err.
func (s *logSalvage) replayLog(r *directoryReader) (cause, err error) {
	s.discardKeys()
	start, err := wal.FindStart(r.logConfig)
	if err != nil {
		return nil, err
	}
	_, cause = s.opened.log.Recover(start, s.visitRecord)
	if cause == nil && !r.options.IsCommittedOnly {
		cause = s.salvageThrough(^uint64(0))
	}
	if vfs.IsTransient(cause) {
		return nil, cause
	}
	s.salvager.Finish()
	return cause, nil
}

func (s *logSalvage) discardKeys() {
	if s.salvaged == nil {
		s.opened.resetMachine()
	}
	s.salvager = s.opened.Machine.NewLogSalvager(s.salvaged)
}

func (s *logSalvage) visitRecord(record wal.Record) error {
	reader := wire.NewReader(record.Header)
	switch recordType, index := reader.Byte(), reader.Uvarint(); recordType {
	case recordApplied:
		return s.salvageThrough(index)
	case recordEntry:
		// An import has replaced the entries before a gap.
		if countBefore := s.unconfirmed.countBefore(index); countBefore > 0 && s.unconfirmed.Get(countBefore-1).Index != index-1 {
			s.unconfirmed.discardThrough(index)
		}
		s.unconfirmed.add(loadedEntry{&raft.Entry{
			Index: index, Term: reader.Uvarint(), Type: raft.EntryType(reader.Byte()), Address: record.Address, Data: bytes.Clone(record.Data),
		}})
	}
	return nil
}

func (s *logSalvage) salvageThrough(index uint64) error {
	for ; s.unconfirmed.Len() > 0 && s.unconfirmed.Get(0).Index <= index; s.unconfirmed.DropFirst(1) {
		entry := s.unconfirmed.Get(0).Entry
		if s.firstIndex == 0 || entry.Index != s.lastIndex+1 {
			s.discardKeys()
			s.firstIndex = entry.Index
		}
		if err := s.salvager.SalvageEntry(entry); err != nil {
			return fmt.Errorf("salvage index %d: %w", entry.Index, err)
		}
		s.lastIndex = entry.Index
	}
	return nil
}
