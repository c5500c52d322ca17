package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/storage"
	"steadykv.example/steadykv/internal/testing/knownbug"
)

// checkMajorityLiveness avoids these cases through stopBlockingMembers.
func TestBareMajorityRecoversBesideFaultyMemberWithLongestLog(t *testing.T) {
	for _, blockingFault := range listBlockingFaults() {
		t.Run(blockingFault.name, func(t *testing.T) {
			knownbug.ExpectFailure(t, 508, "its uncommitted entries block the recovery")
			runRecoveryBesideLongestLog(t, blockingFault, false)
		})
	}
}

func TestBareMajorityRecoversOnceFaultyMemberWithLongestLogIsStopped(t *testing.T) {
	for _, blockingFault := range listBlockingFaults() {
		t.Run(blockingFault.name, func(t *testing.T) { runRecoveryBesideLongestLog(t, blockingFault, true) })
	}
}

// listBlockingFaults has one fault for each case of findBlockingMember.
func listBlockingFaults() []fault {
	return []fault{
		{"hung disk", func(h *host) bool {
			h.stalledUntil = h.now + time.Hour
			return true
		}},
		{"stale disk", func(h *host) bool {
			h.schedule(200*time.Millisecond, func() {
				h.killProcess()
				h.marker, h.corruption = storage.MarkerValue{Term: math.MaxUint64}, corruption{isLost: true}
			})
			return true
		}},
	}
}

// runRecoveryBesideLongestLog cuts the power of both followers, while the leader appends an entry and gets blockingFault.
// The operator accepts unverified disks whenever status asks for that.
func runRecoveryBesideLongestLog(t *testing.T, blockingFault fault, stopsBlockingMember bool) {
	runScripted(t, 3, func(s *simulation) {
		faulty := s.findLeader().host
		for _, h := range s.hosts {
			if h != faulty {
				h.losePower()
				h.downUntil = s.now + 6*time.Second
			}
		}
		faulty.proposeHashCheck()
		blockingFault.inject(faulty)
		s.runFor(7 * time.Second)
		start, isFaulty := s.now, map[uint64]bool{faulty.id: true}
		s.runUntil("majority liveness", progressTimeout, func() string {
			if stopsBlockingMember {
				s.stopBlockingMembers(isFaulty)
			}
			s.acceptDisksIfSafe()
			switch {
			case min(s.workload.lastWriteAt, s.workload.lastReadAt) > start:
				return ""
			case slices.ContainsFunc(s.hosts, func(h *host) bool { return h.findBlockingMember(isFaulty) == faulty.id }):
				return "the faulty member runs, and its uncommitted entries block the recovery"
			default:
				return "no write or no read has succeeded"
			}
		})
	})
}
