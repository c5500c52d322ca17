package storage

import (
	"fmt"
	"testing"
	"time"
)

// testTurn is granted while isAvailable.
type testTurn struct{ isAvailable, isHeld bool }

func (t *testTurn) TryAcquire(isUrgent bool) bool {
	t.isHeld = t.isHeld || t.isAvailable || isUrgent
	return t.isHeld
}

func (t *testTurn) Release() { t.isHeld = false }

func newScheduledFixture(t *testing.T, turn *testTurn) *fixture {
	f := newRunningFixture(t)
	f.storage.config.MinScheduledVersions = 1
	f.storage.SetTurn(turn)
	return f
}

func TestTrimWaitsForItsTurn(t *testing.T) {
	turn := new(testTurn)
	f := newScheduledFixture(t, turn)
	store := f.storage.machine.Store()
	f.commitOperations(f.newPut("first", 10), f.newPut("first", 10))
	f.commitOperations(f.newCompaction())
	f.maintainUntilIdle()
	if pause, _ := f.storage.maintenance.takePause(false); !store.NeedsTrim() || pause != turnPollInterval {
		t.Fatalf("NeedsTrim=%t pause=%v without the turn, expected true and %v", store.NeedsTrim(), pause, turnPollInterval)
	}
	turn.isAvailable = true
	f.maintainUntilIdle()
	if store.NeedsTrim() || turn.isHeld {
		t.Errorf("NeedsTrim=%t isHeld=%t after the turn, expected neither", store.NeedsTrim(), turn.isHeld)
	}
}

func TestCheckpointWaitsForItsTurnUntilItIsOverdue(t *testing.T) {
	f := newScheduledFixture(t, new(testTurn))
	var share float64
	for initialCount := f.storage.Stats().CheckpointCount; f.storage.Stats().CheckpointCount == initialCount && share < 2*maxLogOverrun; {
		f.commitOperations(f.newPut("key", 700))
		share = f.storage.maintenance.getReplayShare()
		f.maintainUntilIdle()
	}
	if share < maxLogOverrun || share >= 2*maxLogOverrun {
		t.Errorf("the checkpoint began at %.2f times the log's limit, expected just above %v", share, maxLogOverrun)
	}
}

func TestCheckpointForGarbageIsSpacedByItsDuration(t *testing.T) {
	f := newScheduledFixture(t, &testTurn{isAvailable: true})
	f.writeHistory(100, 2)
	f.storage.maintenance.checkpointDuration = garbageInterval
	initialCount := f.storage.Stats().CheckpointCount
	f.commitOperations(f.newCompaction())
	for _, isDue := range []bool{false, true} {
		f.now += reclaimSpacingFactor / 2 * garbageInterval
		f.maintainUntilIdle()
		if hasCheckpointed := f.storage.Stats().CheckpointCount > initialCount; hasCheckpointed != isDue {
			t.Fatalf("hasCheckpointed=%t at %v, expected %t", hasCheckpointed, f.now, isDue)
		}
	}
}

// Each round updates random keys, and then compacts at the revision of the previous round, as Kubernetes does.
func TestCleanerAwaitsPeriodicCompactions(t *testing.T) {
	const keyCount, roundCount = 300, 10
	runRounds := func(f *fixture) (stats Stats) {
		for range roundCount {
			compaction := f.newCompaction()
			for range 2 * keyCount {
				f.commitOperations(f.newPut(fmt.Sprint("key", f.random.IntN(keyCount)), 200))
			}
			f.now += 5 * time.Minute
			f.commitOperations(compaction)
			f.maintainUntilIdle()
		}
		stats = f.storage.Stats()
		f.mustOpen()
		return stats
	}
	eager, scheduled := runRounds(newRunningFixture(t)), runRounds(newScheduledFixture(t, &testTurn{isAvailable: true}))
	t.Logf("eager=%+v scheduled=%+v", eager, scheduled)
	if scheduled.RelocatedBytes > eager.RelocatedBytes/2 || scheduled.TotalBytes > 2*eager.TotalBytes {
		t.Error("expected at most half of the relocated bytes, and at most twice the disk space")
	}
}
