package state

import (
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// Cluster version 3 has no revision gaps. It adds a count to the revision and compacts.
const (
	// minRecoveryBump exceeds the revisions of 13 hours at 200,000 writes/s.
	minRecoveryBump = 10_000_000_000
	// RestoreBump applies without a clock. It exceeds those of 57 days, and about 100 recoveries since the backup.
	RestoreBump = 1_000_000_000_000
	// termsPerRevision makes a later recovery from the same copy skip 1,000 more revisions per second.
	termsPerRevision = 1000
)

// ComputeRecoveryBump returns the number of revisions that the entry with next adds after previous, which may be nil.
// It is 0 unless the entry starts a recovery in cluster version 3.
func ComputeRecoveryBump(previous, next *raft.Configuration) int64 {
	var earlier raft.RecoveryEntry
	if previous != nil {
		earlier = previous.RecoveryEntry
	}
	if next.GetVersion() != version.Cluster3 || next.RecoveryEntry.Term <= earlier.Term {
		return 0
	}
	// The term of a recovery is at least the Unix time in microseconds.
	epoch := uint64(raft.RevisionClockEpoch)
	elapsed := max(next.RecoveryEntry.Term, epoch) - max(earlier.Term, epoch)
	return minRecoveryBump + int64(elapsed/termsPerRevision)
}

// applyRecovery keeps the revisions and auth revisions of lost writes from being used again.
// next is the configuration of the entry that follows the applied one, and term is that entry's.
func (m *Machine) applyRecovery(next *raft.Configuration, term uint64) {
	mayUseTerm := m.HasPendingJump()
	pending := m.takePendingJump(next.GetVersion())
	if next.GetVersion() >= version.Cluster4 {
		if pending != JumpNone || next.RevisionJump.Index == m.applied.Index+1 {
			m.jumpRevision(int64(next.RevisionJump.ClockMicros), pending == JumpCompactingHistory, next.GetVersion())
		}
		return
	}
	if mayUseTerm && term >= uint64(raft.RevisionClockEpoch) {
		// The founders began in the term of their clock.
		m.jumpRevision(int64(term), true, next.GetVersion())
		return
	}
	bump := ComputeRecoveryBump(m.applied.Configuration, next)
	if pending != JumpNone {
		bump += RestoreBump
	}
	if bump > 0 {
		m.auth.Replace(m.Auth().WithBumpedRevision(uint64(bump)))
		m.store.BumpRevision(bump)
	}
}
