package replica

import (
	"slices"

	"steadykv/internal/raft"
	"steadykv/internal/state"
)

// A frame with a damaged batch is dropped like one that finds a full queue, so its
// sender repeats it. The other frames of its message are unaffected.

// isBatchDamaged logs and reports whether data, which came from a member, fails state.VerifyBatch.
func (r *Replica) isBatchDamaged(from uint64, data []byte) bool {
	err := state.VerifyBatch(data)
	if err != nil {
		r.logger.Warn("dropped a damaged batch", "sender", FormatID(from), "error", err)
	}
	return err != nil
}

func (r *Replica) hasDamagedEntry(from uint64, entries []*raft.Entry) bool {
	return slices.ContainsFunc(entries, func(entry *raft.Entry) bool {
		return entry.Type == raft.EntryCommand && r.isBatchDamaged(from, entry.Data)
	})
}

// hasDamagedBatch checks a frame that this member only relays.
func (r *Replica) hasDamagedBatch(from uint64, frame []byte) bool {
	if len(frame) < frameHeaderBytes {
		return false
	}
	kind, payload := frameKind(frame[1]), frame[frameHeaderBytes:]
	if kind == frameRaft {
		message, err := raft.DecodeMessage(payload)
		return err == nil && r.hasDamagedEntry(from, message.Entries)
	}
	return kind == frameProposal && r.isBatchDamaged(from, payload)
}
