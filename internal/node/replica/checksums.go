package replica

import (
	"errors"
	"fmt"
	"slices"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
)

// A frame with a damaged batch is dropped like one that finds a full queue, so its
// sender repeats it. The other frames of its message are unaffected.

// isBatchDamaged logs and reports whether data, which came from a member, fails state.VerifyBatch.
func (s *stepState) isBatchDamaged(from uint64, data []byte) bool {
	err := state.VerifyBatch(data)
	if err != nil {
		s.logger.Warn("dropped a damaged or unsupported batch", "sender", FormatID(from), "error", err)
	}
	return err != nil
}

func (s *stepState) hasDamagedEntry(from uint64, entries []*raft.Entry) bool {
	return slices.ContainsFunc(entries, func(entry *raft.Entry) bool {
		return entry.Type == raft.EntryCommand && s.isBatchDamaged(from, entry.Data)
	})
}

// hasDamagedBatch checks a frame that this member only relays.
func (s *stepState) hasDamagedBatch(from uint64, frame []byte) bool {
	if len(frame) < frameHeaderBytes {
		return false
	}
	kind, payload := frameKind(frame[1]), frame[frameHeaderBytes:]
	if kind == frameRaft {
		message, err := raft.DecodeMessage(payload)
		return err == nil && s.hasDamagedEntry(from, slices.DeleteFunc(message.Entries, isReference))
	}
	if !kind.isProposal() {
		return false
	}
	data, _, err := s.decodeProposal(kind, payload)
	return err == nil && s.isBatchDamaged(from, data)
}

// ErrDamagedEntry says that an entry was damaged in this member's memory. A restart reads it from the disk.
var ErrDamagedEntry = errors.New("a log entry in memory is damaged")

// verifyRetainedEntries checks the entries of output's messages that were verified before
// this step. No follower could pass one that was damaged since, however often it is sent.
func (r *Replica) verifyRetainedEntries(output *raft.Output) {
	for i := range output.Messages {
		for _, entry := range output.Messages[i].Entries {
			if entry.Type != raft.EntryCommand || len(output.Entries) > 0 && entry.Index >= output.Entries[0].Index {
				continue
			}
			if err := state.VerifyBatch(entry.Data); err != nil {
				r.damagedEntryError = fmt.Errorf("%w: index %d: %s", ErrDamagedEntry, entry.Index, err.Error())
			}
		}
	}
}

// GetDamagedEntryError returns an error that matches ErrDamagedEntry once this member has sent such an entry.
func (r *Replica) GetDamagedEntryError() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.damagedEntryError
}
