package sim

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
)

// Random seeds reach the rare pairs of a fault and an activity only in long runs.
func TestEachFaultDuringEachActivity(t *testing.T) {
	const maxAttemptCount = 20
	for activity, start := range map[string]func(*simulation){
		"handoff": func(s *simulation) { s.findFollower().injectHandoff() },
		"catch-up": func(s *simulation) {
			lagging := s.findFollower()
			lagging.killProcess()
			lagging.downUntil = s.now + 2*time.Second
			s.runFor(2 * time.Second)
		},
		"compaction": func(s *simulation) {
			if leader := s.findLeader(); leader != nil {
				leader.submitCompaction(s.oracle.model.revision)
				leader.finishStep()
			}
		},
	} {
		for _, injected := range listFaults() {
			if injected.name == transferResetFault && activity != "catch-up" {
				continue
			}
			t.Run(activity+"/"+injected.name, func(t *testing.T) {
				t.Parallel()
				counter := "fault during " + activity
				counters := runScripted(t, 3, func(s *simulation) {
					s.faults.enabled, s.faults.changesMembership = []fault{injected}, injected.name == membershipFault
					s.parameters.triggerProbability = 1
					for attempt := 0; attempt < maxAttemptCount && s.counters[counter] == 0; attempt++ {
						start(s)
						s.runFor(500 * time.Millisecond)
					}
				})
				if counters[counter] == 0 {
					t.Errorf("the fault was not injected in %d attempts", maxAttemptCount)
				}
			})
		}
	}
}

// The latencies are in simulated time, so they do not depend on the machine.
func TestOneSlowMemberDelaysNoWrite(t *testing.T) {
	const faultDuration, maxLatency = 15 * time.Second, 100 * time.Millisecond
	for name, inject := range map[string]func(*host){
		"disk stalls": func(h *host) {
			for offset := time.Duration(0); offset < faultDuration; offset += 3 * time.Second {
				h.schedule(offset, func() { h.stalledUntil = h.now + time.Second })
			}
		},
		"packet loss": func(h *host) { h.degradeLinks(h.now+faultDuration, 0.3, 0, 0) },
	} {
		for role, expectedChangeCount := range map[string]uint64{"leader": 1, "follower": 0} {
			t.Run(name+"/"+role, func(t *testing.T) {
				t.Parallel()
				useDefaults := func(p *parameters) {
					p.raft, p.health, p.routing, p.requestTimeout, p.maxBatchDelay = raft.Config{}, health.Config{}, routing.Config{}, 0, 0
				}
				runConfigured(t, 5, useDefaults, func(s *simulation) {
					faulty, start, term := s.findLeader().host, s.now, s.findLeader().status.Term
					if role == "follower" {
						faulty = s.findFollower()
					}
					inject(faulty)
					s.runFor(faultDuration + time.Second)
					writeCount, slowCount := 0, 0
					for _, request := range s.workload.writes {
						if request.submittedAt >= start && request.submittedAt < start+faultDuration {
							// A redirect counts as slow, although a client would repeat the request at once.
							writeCount++
							if request.acknowledgedAt == 0 || request.acknowledgedAt-request.submittedAt > maxLatency {
								slowCount++
							}
						}
					}
					if changeCount := s.findLeader().status.Term - term; changeCount != expectedChangeCount || 100*slowCount >= writeCount {
						t.Errorf("%d leader changes and %d of %d writes over %v, expected %d and under 1%%", changeCount, slowCount, writeCount, maxLatency, expectedChangeCount)
					}
				})
			})
		}
	}
}
