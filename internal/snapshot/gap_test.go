package snapshot

import (
	"fmt"
	"math"
	"testing"

	"steadykv/internal/knownbug"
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

func TestSourceRefusesABackfillThatOverlapsItsGap(t *testing.T) {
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
	knownbug.ExpectFailure(t, 601, "which the member applied")
	log, member := newTestLog(t, 1), newTestMember(t)
	log.commitPuts(0, 5, 10)
	importAll(member, log)
	member.sync()
	log.commitPuts(0, 5, 10)
	member.follow(log, log.getLastIndex())
	appliedRevision := log.machine.Store().Revision()
	log.commitPuts(0, 5, 10)
	importAll(member, log)
	if first, last := member.getMachine().Store().GetHistoryGap(); first <= appliedRevision && appliedRevision <= last {
		t.Errorf("the gap [%d, %d] includes revision %d, which the member applied", first, last, appliedRevision)
	}
}
