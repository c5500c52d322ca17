package state

import (
	"math/bits"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/auth"
)

// A revision jump follows each event that may have lost writes: a restore, an operator's recovery, or an
// election without a verified majority. The disks do not say how far the lost history went, so only the wall
// clock can order it before the new one. The revision jumps to the microseconds since 2026. No cluster
// writes a million revisions a second, so that exceeds every revision of every history that jumped earlier.
// See journal/revision-gaps.md.
const (
	// maxExactRevision is the first integer that a JSON client's float64 cannot tell from its successor.
	maxExactRevision = 1 << 53
	// maxClockRevision is the year 2168. A later clock is wrong, and the rest is for the jumps that wrong clocks cause.
	maxClockRevision = maxExactRevision / 2
	// wrongClockPeriod is 19 hours. With a wrong clock, the jump is at least a minJumpDivisor-th of it.
	wrongClockPeriod = 1 << 36
	minJumpDivisor   = 16
	// headroomDivisor limits that period to a share of the revisions that remain below maxExactRevision.
	headroomDivisor = 1 << 16
)

// PendingJump is what a restore asks of the new cluster's first entry. Members restore at different times, so
// they cannot agree on a clock before that.
type PendingJump uint8

const (
	// JumpNone keeps the revision.
	JumpNone PendingJump = iota
	// JumpKeepingHistory leaves a mvcc.RevisionGap.
	JumpKeepingHistory
	// JumpCompactingHistory compacts at the new revision.
	JumpCompactingHistory
)

// pendingJumpMark is set in the encoding of a jump unless release 0.5.0 has requested it. That release
// rejects the mark. In cluster version 3 it adds RestoreBump, so this one does the same without the mark.
const pendingJumpMark = 0x10

func (m *Metadata) encodePendingJump() byte {
	if m.PendingJump == JumpNone || m.isJumpUnmarked {
		return byte(m.PendingJump)
	}
	return byte(m.PendingJump) | pendingJumpMark
}

func (m *Metadata) decodePendingJump(encoded byte) {
	m.PendingJump, m.isJumpUnmarked = PendingJump(encoded&^pendingJumpMark), encoded != 0 && encoded&pendingJumpMark == 0
}

// HasPendingJump reports whether this release has restored m, which awaits the jump of its first entry. No entry may be applied meanwhile.
func (m *Machine) HasPendingJump() bool { return m.pendingJump != JumpNone && !m.isJumpUnmarked }

// AwaitsRestoreJump is HasPendingJump for a restore by any release.
func (m *Machine) AwaitsRestoreJump() bool { return m.pendingJump != JumpNone || m.hasJumpInOrigin() }

func (m *Machine) hasJumpInOrigin() bool {
	origin := m.Origin()
	return m.applied.Configuration == nil && origin != 0 && origin%2 == 0
}

// MakeOrigin returns Metadata.Origin for a digest of a restore's inputs. It is even for JumpCompactingHistory. Release
// 0.5.0 set no PendingJump if it had bumped the revision, and requested a jump by that parity.
func MakeOrigin(digest uint64, jump PendingJump) uint64 {
	if jump == JumpCompactingHistory {
		return digest&^1 | 2
	}
	return digest | 1
}

// takePendingJump returns the jump that a restore asks of the next entry, which has clusterVersion.
func (m *Machine) takePendingJump(clusterVersion version.Cluster) PendingJump {
	pending := m.pendingJump
	m.pendingJump, m.isJumpUnmarked = JumpNone, false
	if clusterVersion >= version.Cluster4 && m.hasJumpInOrigin() {
		return JumpCompactingHistory
	}
	return pending
}

// ComputeJumpTarget returns the revision to which a store at revision jumps when the voters' clock shows clockMicros, in Unix time.
//
// A clock that does not exceed the revision is wrong, or was wrong at an earlier jump. The target then equals the clock modulo
// a period, so that a clock that merely runs still orders two jumps from one copy, unless a period ends between them.
func ComputeJumpTarget(revision, clockMicros int64) int64 {
	clockRevision := clockMicros - raft.RevisionClockEpoch
	if revision < clockRevision && clockRevision <= maxClockRevision {
		return clockRevision
	}
	period := int64(wrongClockPeriod)
	if headroom := maxExactRevision - revision; headroom > 0 {
		period = min(period, 1<<bits.Len64(uint64(headroom/headroomDivisor)))
	}
	lowest := revision + max(period/minJumpDivisor, 1)
	return lowest + (clockRevision-lowest)&(period-1)
}

// getMinAuthRevision skips the auth revisions of the lost history at the first new password of a cluster
// whose restore has kept the revisions. The result is that of the clock at which the cluster formed, or 0.
func (m *Machine) getMinAuthRevision(change auth.Change) uint64 {
	if m.ClusterVersion() < version.Cluster5 || m.Origin() == 0 || change.Kind != auth.AddUser && change.Kind != auth.ChangePassword {
		return 0
	}
	clockRevision := int64(m.applied.Configuration.RevisionJump.ClockMicros) - raft.RevisionClockEpoch
	if clockRevision < 0 || clockRevision > maxClockRevision {
		return 0
	}
	return uint64(clockRevision)
}

// jumpRevision also raises the auth revision, to at least the new revision.
// A later password change then invalidates every token of the lost history.
func (m *Machine) jumpRevision(clockMicros int64, compactsHistory bool, clusterVersion version.Cluster) {
	revision, current := m.store.Revision(), m.Auth()
	target := ComputeJumpTarget(revision, clockMicros)
	authBump := uint64(target) - min(uint64(revision), current.Revision())
	if clusterVersion >= version.Cluster5 {
		// After getMinAuthRevision, the store's whole jump would put the auth revision ahead of the clock.
		authBump = uint64(max(ComputeJumpTarget(int64(current.Revision()), clockMicros), target)) - current.Revision()
	}
	m.auth.Replace(current.WithBumpedRevision(authBump))
	if compactsHistory {
		m.store.BumpRevision(target - revision)
	} else {
		m.store.SkipRevisions(target)
	}
}
