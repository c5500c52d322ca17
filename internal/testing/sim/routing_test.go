package sim

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
)

func TestSlowLeaderHandsOffDrainsAndReturns(t *testing.T) {
	const faultDuration = 4 * time.Second
	for name, inject := range map[string]func(*host){
		"periodic stops": func(h *host) {
			for offset := time.Duration(0); offset < faultDuration; offset += 200 * time.Millisecond {
				h.schedule(offset, func() {
					h.pausedUntil = h.now + 150*time.Millisecond
					h.process.clockGaps = append(h.process.clockGaps, clockGap{h.now, h.pausedUntil})
				})
			}
		},
		"delay": func(h *host) { h.degradeLinks(h.now+faultDuration, 0, 0, 100*time.Millisecond) },
		"loss":  func(h *host) { h.degradeLinks(h.now+faultDuration, 0.3, 0, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			configure := func(p *parameters) {
				p.raft, p.health, p.routing = raft.Config{}, health.Config{HealthyWindow: time.Second}, routing.Config{HoldDown: time.Second}
				p.sharesClientInterface = true
			}
			runConfigured(t, 5, configure, func(s *simulation) {
				slow, term := s.findLeader(), s.findLeader().status.Term
				checkAfter := func(duration time.Duration, isDrainExpected bool) {
					s.runFor(duration)
					for _, p := range s.listMembers() {
						if decision, _ := p.replica.GetDecision(); decision.IsDrained != (isDrainExpected && p == slow) || p != slow && p.status.Term != term+1 {
							s.fail("scenario", "member %d has the decision %+v in term %d; the fault is on member %d since term %d", p.id, decision, p.status.Term, slow.id, term)
						}
					}
				}
				inject(slow.host)
				checkAfter(500*time.Millisecond, true)
				checkAfter(faultDuration, true)
				checkAfter(12*time.Second, false)
			})
		})
	}
}
