package snapshot

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/kv/state"
)

// Each member misses another range of revisions, with compactions below the first in some seeds.
func TestMembersWithDisjointGapsBackfillEachOther(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			log, members := newTestLog(t, seed), [2]*testMember{newTestMember(t), newTestMember(t)}
			commitRandom := func(count, compactionPercent int) {
				for range count {
					log.commitRandom(16, compactionPercent)
				}
			}
			commitRandom(50, int(seed%3))
			for _, absent := range members {
				for _, member := range members {
					member.follow(log, log.getLastIndex())
				}
				commitRandom(100, 0)
				importAll(absent, log)
				absent.sync()
				commitRandom(int(seed%4), 0)
			}
			for _, member := range members {
				member.follow(log, log.getLastIndex())
				// A part of the backfill leaves keys with and without a gap.
				member.transfer(&Source{Machine: log.machine, ChunkBytes: 1}, int(seed%5), func() {})
				member.maintain(1000)
			}
			for i, member := range members {
				member.transfer(&Source{Machine: members[1-i].getMachine(), ChunkBytes: 1000}, math.MaxInt, func() {})
				requireSameState(t, member.getMachine(), log.machine)
			}
		})
	}
}

func TestSourceRejectsABackfillThatOverlapsItsGap(t *testing.T) {
	log, receiver, source := newTestLog(t, 1), newTestMember(t), newTestMember(t)
	log.commitPuts(0, 5, 10)
	source.follow(log, log.getLastIndex())
	log.commitPuts(0, 1, 10)
	importAll(receiver, log)
	log.commitPuts(0, 5, 10)
	importAll(source, log)
	receiver.transfer(&Source{Machine: source.getMachine()}, math.MaxInt, func() {})
	if first, last := receiver.getMachine().Store().GetHistoryGap(); first != 2 || last != 7 {
		t.Fatalf("gap = [%d, %d] after a backfill from a source that lacks revision 7, expected [2, 7]", first, last)
	}
}

func TestRevisionsBetweenTwoImportsAreNoGap(t *testing.T) {
	checkGapOfTwoImports(t, version.Cluster3, false)
}

// The log of a migrated directory can have the backfill of a merged gap.
func TestImportsOfClusterVersion2MergeTheirGaps(t *testing.T) {
	checkGapOfTwoImports(t, version.Cluster2, true)
}

func checkGapOfTwoImports(t *testing.T, clusterVersion version.Cluster, expectsMerge bool) {
	log, member := newTestLog(t, 1), newTestMember(t)
	log.raiseClusterVersion(clusterVersion)
	log.commitPuts(0, 5, 10)
	importAll(member, log)
	member.sync()
	log.commitPuts(0, 5, 10)
	member.follow(log, log.getLastIndex())
	appliedRevision := log.machine.Store().Revision()
	log.commitPuts(0, 5, 10)
	importAll(member, log)
	first, last := member.getMachine().Store().GetHistoryGap()
	if isMerged := first <= appliedRevision && appliedRevision <= last; isMerged != expectsMerge {
		t.Errorf("the gap is [%d, %d] after the member applied revision %d, with expectsMerge=%t", first, last, appliedRevision, expectsMerge)
	}
}

// newGappedMember returns a member that has imported gapCount times, and the last revision of each gap.
func newGappedMember(t *testing.T, log *testLog, gapCount int) (member *testMember, gapEnds []int64) {
	member = newTestMember(t)
	for range gapCount {
		log.commitPuts(0, 5, 10)
		importAll(member, log)
		member.sync()
		gapEnds = append(gapEnds, log.machine.Store().Revision())
		log.commitPuts(0, 5, 10)
		member.follow(log, log.getLastIndex())
	}
	return member, gapEnds
}

func TestCompactionEndsTheLowestGapDuringItsBackfill(t *testing.T) {
	log := newTestLog(t, 1)
	log.raiseClusterVersion(version.Cluster3)
	log.commitPuts(0, 5, 10)
	member, gapEnds := newGappedMember(t, log, 3)
	source := newMachine(t)
	log.advance(source, log.getLastIndex())
	log.commit(state.NewCompactCommand(gapEnds[0] + 1))
	member.transfer(&Source{Machine: source, ChunkBytes: 1}, math.MaxInt, func() { member.follow(log, log.getLastIndex()) })
	for _, expected := range gapEnds[1:] {
		if first, last := member.getMachine().Store().GetHistoryGap(); first != expected-4 || last != expected {
			t.Fatalf("gap = [%d, %d], expected [%d, %d]", first, last, expected-4, expected)
		}
		member.transfer(&Source{Machine: source}, math.MaxInt, func() {})
	}
	requireSameState(t, member.getMachine(), log.machine)
}

// In each period one member follows the log, and the others may import. No backfill ends before the last period.
func TestMembersWithInterleavedGapsBackfillEachOther(t *testing.T) {
	const periodCount = 9
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			log, members := newTestLog(t, seed), []*testMember{newTestMember(t), newTestMember(t), newTestMember(t)}
			log.raiseClusterVersion(version.Cluster3)
			random, reference := log.random, log.machine.Store()
			compactInSomeSeeds := func() {
				if seed%2 == 1 && random.IntN(4) == 0 {
					log.commit(state.NewCompactCommand(min(reference.CompactRevision()+2+random.Int64N(30), reference.Revision())))
				}
			}
			restartRandomly := func(member *testMember) {
				member.maintain(random.IntN(300))
				if random.IntN(3) == 0 {
					member.losePower(random)
					member.follow(log, log.getLastIndex())
				}
			}
			for period := range periodCount {
				for range random.IntN(60) {
					log.commitRandom(16, 0)
				}
				compactInSomeSeeds()
				for index, member := range members {
					if index == period%len(members) || random.IntN(4) == 0 {
						member.follow(log, log.getLastIndex())
					} else if importAll(member, log); member.receiver.GetPhase() == PhaseHistory {
						member.transfer(&Source{Machine: log.machine, ChunkBytes: 1}, random.IntN(3), func() {})
					}
					member.sync()
					restartRandomly(member)
				}
			}
			hasGap := func(member *testMember) bool { return !member.getMachine().Store().HasCompleteHistory() }
			for step := 0; slices.ContainsFunc(members, hasGap); step++ {
				if step == 10000 {
					t.Fatal("the backfills do not end, although each revision is on a member")
				}
				if step%8 == 0 && step < 80 {
					compactInSomeSeeds()
				}
				order := random.Perm(len(members))
				member, source := members[order[0]], members[order[1]]
				if member.receiver.GetPhase() == PhaseHistory {
					member.transfer(&Source{Machine: source.getMachine(), ChunkBytes: 1 + random.IntN(3000)}, 1+random.IntN(20), func() { member.follow(log, log.getLastIndex()) })
				}
				member.follow(log, log.getLastIndex())
				restartRandomly(member)
				compareAt(t, member.getMachine().Store(), reference, 1+random.Int64N(reference.Revision()))
			}
			for _, member := range members {
				member.follow(log, log.getLastIndex())
				requireSameState(t, member.getMachine(), log.machine)
				for revision := max(reference.CompactRevision(), 1); revision <= reference.Revision(); revision += 3 {
					compareAt(t, member.getMachine().Store(), reference, revision)
				}
			}
		})
	}
}
