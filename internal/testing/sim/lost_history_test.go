package sim

import (
	"testing"
	"time"
)

// TestHistoryCheckAfterRestartWithLostValue runs checkHistory, as the end of a backfill does, on a
// member that has no health report of a peer yet. After convergence, the check must compare all of its history.
func TestHistoryCheckAfterRestartWithLostValue(t *testing.T) {
	for _, isFalsified := range []bool{false, true} {
		hasPassedEarlyCheck := false
		result := runScenario(1, Options{}, func(s *simulation) {
			p := &s.parameters
			p.initialMemberCount, p.triggerProbability, p.compactionInterval = 3, 0, 1000*time.Hour
			p.keyCount, p.maxValueBytes, p.storage.MinReplayBytes = 48, 300, int64(p.storage.SegmentBytes)
			s.foundCluster()
			s.startWorkload()
			s.runFor(2 * time.Second)
			s.waitUntil("a value is damaged on every member", s.hosts[0].injectValueLoss)
			s.healFaults()
			s.runFor(3 * time.Second)

			h := s.hosts[0]
			h.killProcess()
			if err := h.startProcess(nil); err != nil {
				s.fail("scenario", "member %d cannot start: %v", h.id, err)
			}
			if h.process.canConfirmLostValues() {
				s.fail("scenario", "member %d has every health report at its start", h.id)
			}
			s.workload.isStopped = true
			h.process.checkHistory()
			s.workload.isStopped, hasPassedEarlyCheck = false, true

			s.checkConvergence()
			if isFalsified {
				// The last event follows the lost value, so a check that stops at that value misses it.
				events := s.oracle.model.events
				events[len(events)-1].Kv.Version++
				h.process.checkHistory()
			}
		})
		isUnequal := result.Violation != nil && result.Violation.Property == "equal history"
		if !hasPassedEarlyCheck || isUnequal != isFalsified || !isFalsified && result.Violation != nil {
			t.Errorf("isFalsified=%t, hasPassedEarlyCheck=%t: the run ended with %v", isFalsified, hasPassedEarlyCheck, result.Violation)
		}
	}
}
