package state

import (
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/kv/lease"
)

// NewLeaseCheckpointCommand is NewLeaseExpiryCommand with checkpoints of other leases. It requires cluster version 4.
func NewLeaseCheckpointCommand(order lease.CheckpointOrder, expired []lease.Lease, checkpoints []lease.Change) Command {
	command := NewLeaseExpiryCommand(order.Term, expired)
	command[0] = kindLeaseCheckpoint
	return lease.AppendCheckpoints(command, order, checkpoints)
}

// checkpointLeases ignores a command of another term or one that was overtaken, because renewals may have been acknowledged since.
func (m *Machine) checkpointLeases(current *batch, reader *wire.Reader) {
	order, checkpoints := lease.ReadCheckpoints(reader)
	if reader.Err() != nil || order.Term != current.entry.Term || !m.leases.AdvanceCheckpointOrder(order) {
		return
	}
	for _, checkpoint := range checkpoints {
		if m.leases.SetCheckpoint(checkpoint) {
			current.outcome.LeaseChanges = append(current.outcome.LeaseChanges, checkpoint)
		}
	}
}
