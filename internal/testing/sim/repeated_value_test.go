package sim

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const maxImportAttempts = 10

func eraseAndAwaitImport(s *simulation, erased *host, initialMemberCount int) {
	s.waitUntil("the member can be wiped", erased.injectErasure)
	// waitUntil polls so seldom that the backfill could end between two polls.
	for deadline := s.now + progressTimeout; erased.process == nil || erased.process.machine.Applied().Index == 0; s.runFor(100 * time.Microsecond) {
		if initialMemberCount == 2 {
			s.acceptDisksIfSafe()
		}
		if s.now > deadline {
			s.fail("scenario", "member %d has not imported the later version", erased.id)
		}
	}
}

// A member that has imported only the later version of a repeated value cannot supply the earlier one.
func TestEarlierVersionIsLostOnlyIfNoOtherMemberStoresIt(t *testing.T) {
	for _, initialMemberCount := range []int{2, 3} {
		runScripted(t, initialMemberCount, func(s *simulation) {
			leader, erased, m := s.findLeader(), s.findFollower(), &s.oracle.model
			key, value := leader.drawKey(), []byte("the value of two versions")
			s.workload.isPaused = true
			for _, put := range []*pb.PutRequest{{Key: key, Value: value, PrevKv: true}, {Key: key, IgnoreValue: true, PrevKv: true}} {
				s.runFor(100 * time.Millisecond)
				leader.submitTxnRequest(&pb.TxnRequest{Success: []*pb.RequestOp{newPutOperation(put)}})
				leader.finishStep()
			}
			s.runFor(100 * time.Millisecond)
			later := m.getVersion(string(key), m.revision)
			earlier := m.getVersion(string(key), later.ModRevision-1)
			// Depending on the schedule, an import stores the value twice, so that the scenario does not arise.
			for attempt := 0; attempt == 0 || erased.countStoredCopies(value) != 1; attempt++ {
				if attempt == maxImportAttempts {
					s.fail("scenario", "member %d stored the value twice in %d imports", erased.id, attempt)
				}
				eraseAndAwaitImport(s, erased, initialMemberCount)
			}
			leader.recordLossOfEarlierVersions(value)
			if corruption := &s.faults.values; corruption.isLost(later) || corruption.isLost(earlier) != (initialMemberCount == 2) {
				s.fail("scenario", "lostVersions=%v with founderCount=%d", corruption.lostVersions, initialMemberCount)
			}
			s.workload.isPaused, s.faults.values.lostVersions = false, nil
		})
	}
}
