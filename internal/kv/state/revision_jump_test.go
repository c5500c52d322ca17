package state

import (
	"math"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

func getYearMicros(year int) int64 {
	return time.Date(year, time.March, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
}

// maxTestWriteRate is in revisions per second.
const maxTestWriteRate = 500_000

func TestLaterJumpFromOneCopyExceedsEarlierHistory(t *testing.T) {
	// The copy's last jump had the clock of copyYear. Both jumps from it have that of year, an hour apart.
	for _, copyYear := range []int{1970, 2027, 2100, 9999} {
		for _, year := range []int{1970, 2027, 2028, 2100, 9999} {
			copied := ComputeJumpTarget(100, getYearMicros(copyYear)) + 1000
			lostRevision := copied + 60*maxTestWriteRate
			clock := getYearMicros(year) + time.Minute.Microseconds()
			for jumpCount := range 2 {
				target := ComputeJumpTarget(copied, clock)
				if target < lostRevision || target >= maxExactRevision {
					t.Errorf("jump %d in %d from a copy of %d reaches revision %d, expected at least %d", jumpCount, year, copyYear, target, lostRevision)
				}
				lostRevision, clock = target+3600*maxTestWriteRate, clock+time.Hour.Microseconds()
			}
		}
	}
}

func TestRightClockOrdersJumpsFromDifferentCopies(t *testing.T) {
	clock := getYearMicros(2027)
	newerCopy := ComputeJumpTarget(100, clock) + 1000
	lostRevision := ComputeJumpTarget(newerCopy, clock+1e6) + maxTestWriteRate
	if target := ComputeJumpTarget(100, clock+2e6); target <= lostRevision {
		t.Errorf("the jump from the older copy reaches revision %d, expected above %d", target, lostRevision)
	}
}

func TestRevisionStaysExactAfterManyJumps(t *testing.T) {
	lastRightClock := raft.RevisionClockEpoch + maxClockRevision
	for _, clock := range []int64{0, getYearMicros(2027), getYearMicros(2100), lastRightClock, getYearMicros(9999), math.MaxInt64} {
		for _, revision := range []int64{1, ComputeJumpTarget(1, lastRightClock)} {
			// Each boot has the same clock, which makes each jump as long as it can be.
			for jumpCount := range 200_000 {
				target := ComputeJumpTarget(revision, clock)
				if target < revision+1e6 || target >= maxExactRevision {
					t.Fatalf("jump %d with clock %d goes from revision %d to %d", jumpCount, clock, revision, target)
				}
				revision = target + 1000
			}
		}
	}
}

// applyJump applies the first entry of a leader without a verified majority, which accepted disks have elected.
func (m testMachine) applyJump(clockMicros int64) *raft.Configuration {
	index := m.Applied().Index + 1
	configuration := &raft.Configuration{
		Version: version.Cluster4, RevisionJump: raft.RevisionJump{Index: index, ClockMicros: uint64(clockMicros)},
		RecoveryEntry: raft.RecoveryEntry{Index: index, Term: uint64(clockMicros), PreviousTerm: 1},
	}
	m.applyEntry(raft.EntryConfiguration, raft.AppendConfiguration(nil, configuration))
	return configuration
}

func TestJumpEntryLeavesOneGapAndCompactsNothing(t *testing.T) {
	m := newTestMachine(t)
	m.applyFrom(1, newPut("key", 0))
	clock := getYearMicros(2027)
	// A later configuration, such as a promotion, inherits the jump.
	m.applyEntry(raft.EntryConfiguration, raft.AppendConfiguration(nil, m.applyJump(clock)))
	expected := mvcc.RevisionGap{Last: 2, Next: clock - raft.RevisionClockEpoch}
	store := m.Store()
	if !slices.Equal(store.RevisionGaps(), mvcc.RevisionGaps{expected}) || store.Revision() != expected.Next || store.CompactRevision() != -1 || m.Auth().Revision() < uint64(expected.Next) {
		t.Fatalf("gaps=%v revision=%d compact revision=%d auth revision=%d, expected only the gap %v",
			store.RevisionGaps(), store.Revision(), store.CompactRevision(), m.Auth().Revision(), expected)
	}
}

func TestGapsAreInCheckpointAndHash(t *testing.T) {
	m := newPopulatedMachine(t, 1)
	m.applyJump(getYearMicros(2027))
	loaded := m.reloadCheckpoint()
	if len(loaded.Store().RevisionGaps()) != 1 || loaded.Hash() != m.Hash() {
		t.Fatalf("the loaded state has the gaps %v and hash %v, expected %v and %v", loaded.Store().RevisionGaps(), loaded.Hash(), m.Store().RevisionGaps(), m.Hash())
	}
	loaded.Store().SetRevisionGaps(nil)
	if loaded.Hash() == m.Hash() {
		t.Fatal("the hash does not depend on the gaps")
	}
}

func TestFirstEntryAfterRestoreAppliesPendingJump(t *testing.T) {
	clock := getYearMicros(2027)
	target := clock - raft.RevisionClockEpoch
	for _, test := range []struct {
		clusterVersion            version.Cluster
		pending                   PendingJump
		revision, compactRevision int64
	}{
		{version.Cluster4, JumpNone, 1, -1},
		{version.Cluster4, JumpKeepingHistory, target, -1},
		{version.Cluster4, JumpCompactingHistory, target, target},
		{version.Cluster3, JumpNone, 1, -1},
		{version.Cluster3, JumpKeepingHistory, 1 + RestoreBump, 1 + RestoreBump},
	} {
		restored := newTestMachine(t)
		capture := restored.Capture()
		capture.PendingJump = test.pending
		restored.Install(capture)
		m := restored.reloadCheckpoint()
		for range 2 {
			first := &raft.Configuration{Version: test.clusterVersion, RevisionJump: raft.RevisionJump{ClockMicros: uint64(clock)}}
			m.applyEntry(raft.EntryConfiguration, raft.AppendConfiguration(nil, first))
		}
		if m.Store().Revision() != test.revision || m.Store().CompactRevision() != test.compactRevision {
			t.Errorf("%+v: revision=%d compact revision=%d", test, m.Store().Revision(), m.Store().CompactRevision())
		}
		if format := AppendCapture(nil, m.Capture())[0]; test.clusterVersion == version.Cluster3 && format == captureVersionWithGaps {
			t.Errorf("%+v: the state has format %d, which release 0.4.0 cannot read", test, format)
		}
	}
}
