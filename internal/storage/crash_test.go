package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// errCrashed is the result of every disk operation from the crash point on.
var errCrashed = errors.New("injected crash")

// scenario drives a member with random appends, overwrites, applies, writes,
// syncs, maintenance steps and full disks, and crashes it inside disk operations.
type scenario struct {
	*fixture
	unapplied []*raft.Entry
	// logs has the log after each write ID. A hard state's Vote names its write ID.
	logs           map[uint64][]modelEntry
	durableWriteID uint64
	// hasAcknowledged is true once SyncBatch has returned a write ID.
	hasAcknowledged bool
	// remainingOperations succeed before the next crash.
	remainingOperations int
	coverage            *coverage
}

type coverage struct{ checkpointCount, relocatedBytes, noSpaceCount, overwriteCount int64 }

func runScenario(t *testing.T, seed uint64, firstCrash, stepCount int, covered *coverage) {
	s := &scenario{fixture: newFixture(t, seed), logs: map[uint64][]modelEntry{0: nil}, remainingOperations: firstCrash, coverage: covered}
	s.memory.SetHook(func(vfs.Operation, string) error {
		s.remainingOperations--
		if s.remainingOperations < 0 {
			return errCrashed
		}
		return nil
	})
	s.restart()
	for range stepCount {
		if err := s.runStep(); s.remainingOperations < 0 {
			s.crash()
			s.restart()
		} else if vfs.IsNoSpace(err) {
			covered.noSpaceCount++
		} else {
			s.requireNoError(err)
		}
	}
	s.crash()
	s.restart()
}

func (s *scenario) runStep() error {
	switch action := s.random.IntN(100); {
	case action < 18:
		s.appendRandomEntries()
	case action < 20:
		s.overwriteSuffix()
	case action < 45 && len(s.unapplied) > 0:
		count := 1 + s.random.IntN(len(s.unapplied))
		for _, entry := range s.unapplied[:count] {
			s.applyEntry(entry)
		}
		s.unapplied = s.unapplied[count:]
	case action < 58:
		_, err := s.storage.WriteBatch()
		return err
	case action < 71:
		writeID, err := s.storage.SyncBatch()
		s.durableWriteID, s.hasAcknowledged = max(s.durableWriteID, writeID), s.hasAcknowledged || writeID > 0
		return err
	case action < 72:
		s.memory.SetCapacity(s.memory.Stats().UsedBytes + 1)
	case action < 76:
		s.memory.SetCapacity(0)
		s.now += garbageInterval / 2
	case action < 77:
		return s.model.checkMachine(s.t, s.storage.Machine())
	default:
		for range 1 + s.random.IntN(8) {
			if _, err := s.storage.Maintain(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *scenario) appendRandomEntries() {
	operations := make([]operation, s.random.IntN(4))
	for index := range operations {
		// The skew leaves a few long-lived values in mostly dead segments.
		key := fmt.Sprint("key", s.random.IntN(1+s.random.IntN(24)))
		switch kind := s.random.IntN(12); kind {
		case 0:
			operations[index] = s.newCompaction()
		case 1:
			operations[index] = operation{key: key}
		default:
			operations[index] = s.newPut(key, 1+s.random.IntN(900))
		}
	}
	s.unapplied = append(s.unapplied, s.appendOperations(operations...)...)
	s.logs[s.writeID] = slices.Clone(s.log)
}

// overwriteSuffix replaces uncommitted entries, as a new leader does.
func (s *scenario) overwriteSuffix() {
	if uncommittedCount := len(s.log) - len(s.model.committed); uncommittedCount > 0 {
		s.coverage.overwriteCount++
		s.truncateLog(len(s.log) - 1 - s.random.IntN(uncommittedCount))
	}
}

func (s *scenario) truncateLog(length int) {
	s.term++
	s.unapplied = s.unapplied[:len(s.unapplied)-(len(s.log)-length)]
	s.log = s.log[:length]
	s.unapplied = append(s.unapplied, s.appendOperations(s.newPut("leader", 10))...)
	s.logs[s.writeID] = slices.Clone(s.log)
}

func (s *scenario) crash() {
	if s.storage != nil {
		stats := s.storage.Stats()
		s.coverage.checkpointCount += stats.CheckpointCount
		s.coverage.relocatedBytes += stats.RelocatedBytes
	}
	s.crashProcess()
	if s.random.IntN(2) == 0 {
		s.memory.LosePower(s.random)
	}
	s.remainingOperations = s.random.IntN([]int{10, 100, 300}[s.random.IntN(3)])
}

func (s *scenario) restart() {
	for {
		err := s.open()
		if err == nil && s.storage.ReadIdentity() == nil {
			s.memory.SetCapacity(0)
			err = s.storage.WriteIdentity([]byte(testIdentity))
		}
		if err == nil {
			break
		}
		if !errors.Is(err, errCrashed) {
			s.t.Fatal(err)
		}
		s.crash()
	}
	s.checkRecovery()
	s.logs = map[uint64][]modelEntry{s.restored.HardState.Vote: slices.Clone(s.log)}
	s.durableWriteID = s.restored.HardState.Vote
	// The lost writes may have replaced some recovered entries with committed ones.
	for index, entry := range s.log[:min(len(s.log), len(s.model.committed))] {
		if entry != s.model.committed[index] {
			s.truncateLog(index)
			break
		}
	}
}

// checkRecovery requires the state after one whole Append, no older than the last durable one.
func (s *scenario) checkRecovery() {
	restored, writeID := s.restored, s.restored.HardState.Vote
	if reason := s.storage.GetQuarantineReason(); reason != "" {
		s.t.Fatalf("a crash was taken for corruption: %s", reason)
	}
	if writeID < s.durableWriteID {
		s.t.Fatalf("recovered write %d, but write %d was durable", writeID, s.durableWriteID)
	}
	if s.hasAcknowledged && restored.DiskStatus != raft.DiskVerified {
		s.t.Fatalf("the disk is %v after a crash", restored.DiskStatus)
	}
	s.log, s.unapplied = slices.Clone(s.logs[writeID]), nil
	lastIndex := restored.Applied.Index
	for _, entry := range restored.Entries {
		expected := s.log[entry.Index-1]
		if entry.Index > lastIndex+1 || entry.Term != expected.term || !bytes.Equal(entry.Data, expected.encode(entry.Index)) {
			s.t.Fatalf("recovered a wrong entry at index %d, term %d", entry.Index, entry.Term)
		}
		lastIndex = entry.Index
		if entry.Index > restored.Applied.Index {
			s.unapplied = append(s.unapplied, entry)
		}
	}
	if lastIndex != uint64(len(s.log)) {
		s.t.Fatalf("the log ends at index %d, expected %d", lastIndex, len(s.log))
	}
	s.requireNoError(s.model.checkMachine(s.t, s.storage.Machine()))
}

func (c coverage) requireAll(t *testing.T) {
	if !t.Failed() && min(c.checkpointCount, c.relocatedBytes, c.noSpaceCount, c.overwriteCount) == 0 {
		t.Fatalf("a code path never ran: %+v", c)
	}
}

func TestRandomCrashesLoseNothingDurable(t *testing.T) {
	t.Parallel()
	var covered coverage
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runScenario(t, seed, int(seed), 1500, &covered) })
	}
	covered.requireAll(t)
}

func TestCrashAtEveryOperationOfOneRun(t *testing.T) {
	t.Parallel()
	var covered coverage
	for firstCrash := range 130 {
		t.Run(fmt.Sprint("operation=", firstCrash), func(t *testing.T) { runScenario(t, 1, firstCrash, 500, &covered) })
	}
	covered.requireAll(t)
}

// TestCorruptionNeverGivesAWrongResponse corrupts a random byte of a closed
// directory. It is harmless, or is reported by Open or by the read of a value.
func TestCorruptionNeverGivesAWrongResponse(t *testing.T) {
	t.Parallel()
	f := newRunningFixture(t)
	f.writeHistory(60, 20)
	f.commitOperations(f.newCompaction())
	f.writeHistory(15, 20)
	f.requireNoError(f.storage.Close())
	intact, outcomes := f.memory, map[string]int{}
	for range 500 {
		f.replaceDisk(intact.Clone())
		path, offset := f.memory.CorruptRandomByte(f.random)
		f.requireNoError(f.open())
		readErr := f.model.checkMachine(t, f.storage.Machine())
		switch {
		case string(f.storage.ReadIdentity()) != testIdentity:
			t.Fatalf("damage at offset %d of %s lost the identity", offset, path)
		case f.storage.GetQuarantineReason() != "" && f.restored.DiskStatus == raft.DiskStale && f.restored.Applied.Index == 0:
			outcomes["quarantine"]++
		case f.restored.Applied.Index != uint64(len(f.model.committed)) || f.restored.HardState.Vote != f.writeID:
			t.Fatalf("damage at offset %d of %s silently lost entries", offset, path)
		case errors.Is(readErr, mvcc.ErrCorrupted) && strings.Contains(path, segmentsName):
			outcomes["failed read"]++
		default:
			f.requireNoError(readErr)
			outcomes["harmless"]++
		}
	}
	if len(outcomes) != 3 {
		t.Fatalf("outcomes: %v", outcomes)
	}
}

func TestQuarantineSurvivesACrashAtEveryOperation(t *testing.T) {
	f := newRunningFixture(t)
	f.writeHistory(40, 20)
	f.requireNoError(f.storage.directory.markCorrupt("hash mismatch"))
	segments, _ := f.memory.List(testStateDirectory + "/" + segmentsName)
	marked := f.memory
	for crashPoint, isFinished := 0, false; !isFinished; crashPoint++ {
		f.replaceDisk(marked.Clone())
		remainingOperations := crashPoint
		f.memory.SetHook(func(vfs.Operation, string) error {
			remainingOperations--
			if remainingOperations < 0 {
				return errCrashed
			}
			return nil
		})
		isFinished = f.open() == nil
		f.crashProcess()
		f.memory.SetHook(nil)
		f.memory.LosePower(f.random)

		f.expectStatus(raft.DiskStale)
		quarantined, _ := f.memory.List(testStateDirectory + "/" + quarantineName)
		if f.storage.GetQuarantineReason() != "hash mismatch" || f.restored.Applied.Index != 0 ||
			string(f.storage.ReadIdentity()) != testIdentity || len(quarantined) != len(segments)+4 {
			t.Fatalf("crash point %d: reason %q, quarantined %q", crashPoint, f.storage.GetQuarantineReason(), quarantined)
		}
	}
	f.requireNoError(f.storage.DiscardQuarantinesIfRepaired(repairedStatus))
	f.commitOperations()
	f.mustOpen()
	if f.storage.GetQuarantineReason() != "" || f.restored.Applied.Index != uint64(len(f.model.committed)) {
		t.Fatalf("after the repair: reason %q, applied index %d", f.storage.GetQuarantineReason(), f.restored.Applied.Index)
	}
}
