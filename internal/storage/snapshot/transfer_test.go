package snapshot

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/testing/require"
)

var seedCount = flag.Uint64("transfer-seeds", 24, "number of seeds for TestInterruptedTransfersConverge")

// transferScenario has one member that only follows the log and two that also
// import, from it and from each other.
type transferScenario struct {
	*testLog
	keyCount, compactionPercent int
	members                     [3]*testMember
	// references follow the members' applied indexes from the log alone.
	references  [3]*state.Machine
	phaseCounts map[Phase]int
}

func TestInterruptedTransfersConverge(t *testing.T) { runTransferScenarios(t, version.Cluster1) }

func TestInterruptedTransfersConvergeWithSeveralGaps(t *testing.T) {
	runTransferScenarios(t, version.Cluster3)
}

func runTransferScenarios(t *testing.T, clusterVersion version.Cluster) {
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			s := transferScenario{testLog: newTestLog(t, seed), phaseCounts: map[Phase]int{}}
			if clusterVersion > version.Cluster1 {
				s.raiseClusterVersion(clusterVersion)
			}
			s.keyCount, s.compactionPercent = 4<<s.random.IntN(5), []int{0, 1, 1, 6}[s.random.IntN(4)]
			for i := range s.members {
				s.members[i], s.references[i] = newTestMember(t), newMachine(t)
			}
			for range 500 {
				s.runStep()
			}
			s.converge()
			if s.phaseCounts[PhaseFinal] == 0 || s.phaseCounts[PhaseHistory] == 0 {
				t.Fatalf("streams by phase: %v", s.phaseCounts)
			}
		})
	}
}

func (s *transferScenario) commitSome(maxCount int) {
	for range s.random.IntN(maxCount + 1) {
		s.commitRandom(s.keyCount, s.compactionPercent)
	}
}

func (s *transferScenario) followSome(member *testMember) {
	if applied := member.getMachine().Applied().Index; !member.receiver.IsImporting() {
		member.sync() // a cutover is durable before the log continues
		member.follow(s.testLog, min(applied+s.random.Uint64N(30), s.getLastIndex()))
	}
}

func (s *transferScenario) runStep() {
	s.commitSome(4)
	s.followSome(s.members[0])
	index := 1 + s.random.IntN(2)
	member := s.members[index]
	switch choice := s.random.IntN(100); {
	case choice < 4:
		member.receiver.BeginImport(s.getLastIndex())
	case choice < 7:
		member.losePower(s.random)
	case choice < 15:
		s.followSome(member)
	case choice < 30:
		s.members[s.random.IntN(3)].maintain(s.random.IntN(200))
	case member.receiver.GetPhase() != PhaseNone:
		source := s.members[0]
		if s.random.IntN(3) == 0 {
			source = s.members[3-index]
		}
		s.phaseCounts[member.receiver.GetPhase()]++
		member.transfer(&Source{Machine: source.getMachine(), ChunkBytes: 1 + s.random.IntN(1500)}, 1+s.random.IntN(40), func() {
			if s.random.IntN(4) == 0 {
				s.commitSome(3)
				s.followSome(source)
				s.members[s.random.IntN(3)].maintain(s.random.IntN(20))
			}
			if s.random.IntN(20) == 0 {
				s.followSome(member)
			}
		})
		// This workload is too small to need a rewind, which must be correct at any cursor.
		if member.getMachine().IsImporting() && s.getLastIndex()%8 == 0 {
			require.NoError(s.t, member.receiver.rewindCursor())
		}
	}
	s.checkReads(index)
}

func (s *transferScenario) checkReads(index int) {
	machine, reference := s.members[index].getMachine(), s.references[index]
	if machine.IsImporting() {
		if _, err := machine.Store().Range(&pb.RangeRequest{Key: allKeys}); !errors.Is(err, mvcc.ErrImporting) {
			s.t.Fatalf("a read during an import returned %v", err)
		}
		return
	}
	s.advance(reference, machine.Applied().Index)
	if reference.Applied().Index != machine.Applied().Index {
		return // a power loss undid entries
	}
	store := reference.Store()
	compareAt(s.t, machine.Store(), store, store.Revision())
	compareAt(s.t, machine.Store(), store, store.Revision()-s.random.Int64N(store.Revision()-max(store.CompactRevision()-1, 0)))
	if machine.Store().HasCompleteHistory() {
		requireSameState(s.t, machine, reference)
	}
}

func (s *transferScenario) converge() {
	s.members[0].follow(s.testLog, s.getLastIndex())
	for _, member := range s.members[1:] {
		for range 5 {
			if member.receiver.GetPhase() != PhaseNone {
				member.transfer(&Source{Machine: s.members[0].getMachine()}, math.MaxInt, func() {})
			}
		}
		member.sync()
		member.follow(s.testLog, s.getLastIndex())
		member.maintain(100000)
		requireSameState(s.t, member.getMachine(), s.machine)
		store := s.machine.Store()
		for revision := max(store.CompactRevision(), 1); revision <= store.Revision(); revision += 4 {
			compareAt(s.t, member.getMachine().Store(), store, revision)
		}
	}
}

// importAll returns the bytes that it takes member to reach the cutover.
func importAll(member *testMember, log *testLog) (byteCount int) {
	for member.receiver.BeginImport(log.getLastIndex()); member.receiver.IsImporting(); {
		byteCount += member.transfer(&Source{Machine: log.machine, ChunkBytes: 8 << 10}, math.MaxInt, func() { member.maintain(50) })
	}
	return byteCount
}

func TestOnlyChangedValuesAreSent(t *testing.T) {
	log, member := newTestLog(t, 1), newTestMember(t)
	log.commitPuts(0, 200, 1000)
	member.follow(log, log.getLastIndex())
	for range 5 {
		log.commitPuts(0, 10, 1000)
	}
	log.commit(state.NewDeleteRangeCommand(&pb.DeleteRangeRequest{Key: makeKey(100), RangeEnd: makeKey(150)}))
	log.commitPuts(0, 1, 1000)
	log.commit(state.NewCompactCommand(log.machine.Store().Revision()))
	if byteCount := importAll(member, log); byteCount > 12000 {
		t.Fatalf("%d bytes for 10 changed values of 1,000 bytes", byteCount)
	}
	if byteCount := member.transfer(&Source{Machine: log.machine}, math.MaxInt, func() {}); byteCount > 1200 {
		t.Fatalf("%d bytes for one value of history", byteCount)
	}
	requireSameState(t, member.getMachine(), log.machine)
}

func TestKillsRepeatNoDurableChunk(t *testing.T) {
	log, member := newTestLog(t, 1), newTestMember(t)
	log.commitPuts(0, 300, 1000)
	member.follow(log, log.getLastIndex())
	log.commitPuts(0, 300, 1000)
	log.commitPuts(0, 300, 1000)
	source, byteCount := &Source{Machine: log.machine, ChunkBytes: 8 << 10}, 0
	for member.receiver.BeginImport(log.getLastIndex()); member.receiver.GetPhase() != PhaseNone; {
		byteCount += member.transfer(source, 3, func() {})
		member.maintain(20)
		if byteCount > 630000 {
			t.Fatalf("%d bytes for 600 values of 1,000 bytes", byteCount)
		}
		member.sync()
		if member.receiver.GetPhase() != PhaseFinal {
			member.losePower(log.random)
		}
	}
	requireSameState(t, member.getMachine(), log.machine)
}

func TestObsoleteHistoryIsFreedDuringTheImport(t *testing.T) {
	log, member := newTestLog(t, 1), newTestMember(t)
	for round := range 8 {
		log.commitPuts(0, 500, 1000)
		if round == 3 {
			member.follow(log, log.getLastIndex())
			member.maintain(100000)
		}
	}
	log.commit(state.NewCompactCommand(log.machine.Store().Revision()))
	before := member.storage.Stats().TotalBytes
	member.receiver.BeginImport(log.getLastIndex())
	member.transfer(&Source{Machine: log.machine, ChunkBytes: 8 << 10}, 5, func() { member.maintain(100000) })
	if during := member.storage.Stats().TotalBytes; during > before/2 {
		t.Fatalf("the directory has %d bytes, and had %d before the import", during, before)
	}
}

func TestMismatchedStateFailsTheCutover(t *testing.T) {
	log, mismatchedLog, member := newTestLog(t, 1), newTestLog(t, 2), newTestMember(t)
	log.commitPuts(0, 10, 10)
	mismatchedLog.commitPuts(0, 5, 10)
	member.follow(mismatchedLog, mismatchedLog.getLastIndex())
	member.receiver.BeginImport(log.getLastIndex())
	source := &Source{Machine: log.machine}
	member.transfer(source, math.MaxInt, func() {})
	stream := source.Open(member.receiver.NextRequest())
	var err error
	for isLast := false; !isLast; {
		message, _ := stream.Next()
		isLast, err = member.receiver.HandleResponse(0, message)
	}
	if !errors.Is(err, mvcc.ErrImportMismatch) || !member.getMachine().IsImporting() {
		t.Fatalf("error = %v, expected %v", err, mvcc.ErrImportMismatch)
	}
}

// The new leader cannot apply further until this member acknowledges entries again.
func TestImportAcceptsLowerMinimumIndexOfNewLeader(t *testing.T) {
	log, member := newTestLog(t, 1), newTestMember(t)
	log.commitPuts(0, 10, 10)
	member.receiver.BeginImport(log.getLastIndex() + 5)
	member.receiver.BeginImport(0)
	for range 2 {
		member.transfer(&Source{Machine: log.machine}, math.MaxInt, func() {})
	}
	if member.receiver.IsImporting() || member.getMachine().Applied().Index != log.getLastIndex() {
		t.Fatalf("applied index = %d, expected a cutover at %d", member.getMachine().Applied().Index, log.getLastIndex())
	}
}

func TestSourceLearnsTheImportedEntry(t *testing.T) {
	log, member := newTestLog(t, 1), newTestMember(t)
	log.commitPuts(0, 10, 10)
	member.receiver.BeginImport(1)
	member.transfer(&Source{Machine: log.machine, ChunkBytes: 1}, 1, func() {})
	member.sync()
	member.losePower(nil)
	var observedIndex uint64
	stream := (&Source{Machine: newMachine(t), ObserveCommitted: func(index, _ uint64) { observedIndex = index }}).Open(member.receiver.NextRequest())
	message, _ := stream.Next()
	if _, err := member.receiver.HandleResponse(0, message); !errors.Is(err, ErrRejected) || observedIndex != 10 {
		t.Fatalf("error = %v, observed index = %d", err, observedIndex)
	}
}

func TestProgressReportsTimeLeftOrASlowLink(t *testing.T) {
	for writeRate, expected := range map[int64]string{
		10e6: "current state, round 1: 200.0 MB received at 50.0 MB/s, about 800 MB to go, about 20s left",
		60e6: "cannot catch up: the link is 10.0 MB/s slower than the write rate of 60.0 MB/s",
	} {
		var m meter
		for i := range int64(200) {
			summary := mvcc.ChunkSummary{CoveredKeys: 1, RemainingKeys: 999 - i}
			m.addResponse(time.Duration(i)*time.Second/50, 1e6, &response{summary: summary, appliedBytes: i * writeRate / 50})
		}
		if text := m.getProgress(PhaseState).String(); !strings.HasSuffix(text, expected) {
			t.Errorf("progress = %q, expected %q", text, expected)
		}
	}
}

func TestSourceLearnsTheEntryThatWasAppliedBeforeTheImport(t *testing.T) {
	log, member := newTestLog(t, 1), newTestMember(t)
	log.commitPuts(0, 10, 10)
	member.receiver.BeginImport(1)
	for member.receiver.IsImporting() {
		member.transfer(&Source{Machine: log.machine}, 1000, func() {})
	}
	member.receiver.BeginImport(11)
	var observedIndex uint64
	(&Source{Machine: newMachine(t), ObserveCommitted: func(index, _ uint64) { observedIndex = index }}).Open(member.receiver.NextRequest()).Close()
	if observedIndex != 10 {
		t.Fatalf("observed index = %d, expected 10", observedIndex)
	}
}
