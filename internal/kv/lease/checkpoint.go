package lease

import (
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	"steadykv.example/steadykv/internal/base/wire"
)

// A checkpoint is the logged part of a lease's TTL that has elapsed since its last renewal. With etcd's
// LeaseCheckpoint gate a leader writes them, and starts its term from them. The invariants are:
//
//   - A leader proposes a checkpoint only for time that would count towards an expiry, and by the same steps.
//   - No leader, with or without the gate, acknowledges a renewal while the lease has a checkpoint or one
//     may still commit. It first logs a checkpoint of 0.
//   - A checkpoint is ignored after a later one of its term, and in an entry of another term.
//
// See journal/lease-checkpoints.md.

// maxCheckpointSeconds bounds the time that a change of leader adds to a lease.
const maxCheckpointSeconds = 30

// pendingExpiry is the value of timer.pendingSeconds for an expiry.
const pendingExpiry = -1

// CheckpointOrder orders the commands with checkpoints. A leader numbers those of its term.
type CheckpointOrder struct{ Term, Sequence uint64 }

// getPeriod returns the seconds from the start of t to its next checkpoint, or to its expiry if isLast.
// A lease that is renewed after a third of a short TTL, as clientv3 does, never gets a checkpoint.
func (k *ExpiryTracker) getPeriod(t *timer) (seconds int64, isLast bool) {
	remaining, interval := k.getRemainingSeconds(t), min((t.lease.TTL+1)/2, maxCheckpointSeconds)
	if !k.usesCheckpoints || remaining <= interval {
		return remaining, true
	}
	return interval, false
}

// getRemainingSeconds returns the time from the start of t to its expiry.
func (k *ExpiryTracker) getRemainingSeconds(t *timer) int64 {
	if k.usesCheckpoints {
		return t.lease.TTL - t.elapsedSeconds
	}
	return t.lease.TTL
}

// EnableCheckpoints makes k count the checkpoints that it has, and makes TakeExpired return the leases that need another.
func (k *ExpiryTracker) EnableCheckpoints() {
	if !k.usesCheckpoints {
		k.usesCheckpoints = true
		k.updateAllDeadlines()
	}
}

// SplitCheckpoints divides a result of TakeExpired into the leases to revoke and the checkpoints to log.
func (k *ExpiryTracker) SplitCheckpoints(taken []Lease) (expired []Lease, checkpoints []Change) {
	for _, lease := range taken {
		if seconds := k.timers[lease.ID].pendingSeconds; seconds == pendingExpiry {
			expired = append(expired, lease)
		} else {
			checkpoints = append(checkpoints, Change{Lease: lease, IsCheckpoint: true, ElapsedSeconds: seconds})
		}
	}
	return expired, checkpoints
}

// applyCheckpoint keeps the deadline, unless checkpoint is 0.
func (k *ExpiryTracker) applyCheckpoint(now time.Duration, checkpoint Change) {
	found := k.timers[checkpoint.ID]
	if found == nil || found.lease != checkpoint.Lease {
		return
	}
	addedTime := time.Duration(checkpoint.ElapsedSeconds-found.elapsedSeconds) * time.Second
	if k.getStatus(found) == StatusExpiring && found.pendingSeconds != checkpoint.ElapsedSeconds {
		// This is a repeated command, and the one that the timer waits for can still commit.
		found.setPeriod(found.renewTime, checkpoint.ElapsedSeconds)
		return
	}
	k.unlink(found)
	found.setPeriod(found.renewTime, checkpoint.ElapsedSeconds)
	if checkpoint.ElapsedSeconds == 0 {
		found.markRenewed(now)
	} else {
		found.setPeriod(min(now, max(found.renewTime, k.restartTime)+max(addedTime, 0)), found.elapsedSeconds)
	}
	k.enqueue(found)
}

// AdvanceCheckpointOrder records order, and returns false if a command with a later one was applied.
func (t *Table) AdvanceCheckpointOrder(order CheckpointOrder) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if order.Term == t.checkpointOrder.Term && order.Sequence <= t.checkpointOrder.Sequence {
		return false
	}
	t.checkpointOrder = order
	return true
}

// SetCheckpoint returns false if t lacks the lease of checkpoint.
func (t *Table) SetCheckpoint(checkpoint Change) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if granted, _ := t.leases.Get(checkpoint.ID); granted != checkpoint.Lease {
		return false
	}
	t.removeCheckpoint(checkpoint.ID)
	if checkpoint.ElapsedSeconds > 0 {
		t.checkpoints.Set(checkpoint.ID, checkpoint.ElapsedSeconds)
		t.checkpointHash += computeCheckpointHash(checkpoint.ID, checkpoint.ElapsedSeconds)
	}
	return true
}

// removeCheckpoint requires t.mutex.
func (t *Table) removeCheckpoint(id int64) {
	if seconds, exists := t.checkpoints.Delete(id); exists {
		t.checkpointHash -= computeCheckpointHash(id, seconds)
	}
}

func computeCheckpointHash(id, elapsedSeconds int64) uint64 {
	var buffer [16]byte
	return xxhash.Sum64(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer[:0], uint64(id)), uint64(elapsedSeconds)))
}

// GetCheckpointState returns the order of the last command with checkpoints, and a hash of those that t has. Both are zero before the first.
func (t *Table) GetCheckpointState() (order CheckpointOrder, hash uint64) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.checkpointOrder, t.checkpointHash
}

// ListCheckpoints returns the checkpoints in ID order. It does not block writers while it copies.
func (t *Table) ListCheckpoints() (checkpoints []Change) {
	clone := t.Clone()
	clone.checkpoints.Scan(func(id, seconds int64) bool {
		granted, _ := clone.leases.Get(id)
		checkpoints = append(checkpoints, Change{Lease: granted, IsCheckpoint: true, ElapsedSeconds: seconds})
		return true
	})
	return checkpoints
}

// AppendCheckpoints appends the encoding of order and checkpoints. The enclosing format has the version.
//
//	term uvarint | sequence uvarint | count uvarint | count * (Lease.AppendTo | elapsed seconds uvarint)
func AppendCheckpoints(destination []byte, order CheckpointOrder, checkpoints []Change) []byte {
	destination = binary.AppendUvarint(binary.AppendUvarint(destination, order.Term), order.Sequence)
	destination = binary.AppendUvarint(destination, uint64(len(checkpoints)))
	for _, checkpoint := range checkpoints {
		destination = binary.AppendUvarint(checkpoint.AppendTo(destination), uint64(checkpoint.ElapsedSeconds))
	}
	return destination
}

// ReadCheckpoints reads the output of AppendCheckpoints. It reports errors through reader.
func ReadCheckpoints(reader *wire.Reader) (order CheckpointOrder, checkpoints []Change) {
	order = CheckpointOrder{Term: reader.Uvarint(), Sequence: reader.Uvarint()}
	for range reader.Count() {
		checkpoint := Change{Lease: ReadLease(reader), IsCheckpoint: true, ElapsedSeconds: int64(reader.Uvarint())}
		if !checkpoint.IsValid() || checkpoint.ElapsedSeconds < 0 || checkpoint.ElapsedSeconds >= checkpoint.TTL {
			reader.Fail("invalid lease checkpoint")
			return order, nil
		}
		checkpoints = append(checkpoints, checkpoint)
	}
	return order, checkpoints
}

// LoadCheckpoints adds the output of AppendCheckpoints to t, which has its leases. It reports errors through reader.
func (t *Table) LoadCheckpoints(reader *wire.Reader) {
	order, checkpoints := ReadCheckpoints(reader)
	t.AdvanceCheckpointOrder(order)
	for _, checkpoint := range checkpoints {
		if !t.SetCheckpoint(checkpoint) {
			reader.Fail("checkpoint of an unknown lease")
		}
	}
}
