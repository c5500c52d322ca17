package replica

import (
	"errors"
	"fmt"
	"slices"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
)

// A frame with a corrupted batch is dropped like one that finds a full queue, so its
// sender repeats it. The other frames of its message are unaffected.

// isBatchCorrupted logs and reports whether data, which came from a member, fails state.VerifyBatch.
func (s *stepState) isBatchCorrupted(from uint64, data []byte) bool {
	err := state.VerifyBatch(data)
	if err != nil {
		s.logger.Warn("dropped a damaged or unsupported batch", "sender", FormatID(from), "error", err)
	}
	return err != nil
}

func (s *stepState) hasCorruptedEntry(from uint64, entries []*raft.Entry) bool {
	return slices.ContainsFunc(entries, func(entry *raft.Entry) bool {
		return entry.Type == raft.EntryCommand && s.isBatchCorrupted(from, entry.Data)
	})
}

// hasCorruptedBatch checks a frame that this member only relays.
func (s *stepState) hasCorruptedBatch(from uint64, frame []byte) bool {
	if len(frame) < frameHeaderBytes {
		return false
	}
	kind, payload := frameKind(frame[1]), frame[frameHeaderBytes:]
	if kind == frameRaft {
		message, err := raft.DecodeMessage(payload)
		return err == nil && s.hasCorruptedEntry(from, slices.DeleteFunc(message.Entries, isReference))
	}
	if !kind.isProposal() {
		return false
	}
	data, _, err := s.decodeProposal(kind, payload)
	return err == nil && s.isBatchCorrupted(from, data)
}

// ErrCorruptedEntry says that an entry was corrupted in this member's memory. A restart reads it from the disk.
var ErrCorruptedEntry = errors.New("a log entry in memory is damaged")

// verifyRetainedEntries checks the entries of output's messages that were verified before
// this step. No follower could pass one that was corrupted since, however often it is sent.
func (r *Replica) verifyRetainedEntries(output *raft.Output) {
	for i := range output.Messages {
		for _, entry := range output.Messages[i].Entries {
			if entry.Type != raft.EntryCommand || len(output.Entries) > 0 && entry.Index >= output.Entries[0].Index {
				continue
			}
			if err := state.VerifyBatch(entry.Data); err != nil {
				r.corruptedEntryError = fmt.Errorf("%w: index %d: %s", ErrCorruptedEntry, entry.Index, err.Error())
			}
		}
	}
}

// GetCorruptedEntryError returns an error that matches ErrCorruptedEntry once this member has sent such an entry.
func (r *Replica) GetCorruptedEntryError() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.corruptedEntryError
}
