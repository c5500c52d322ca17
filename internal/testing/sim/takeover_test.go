package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
)

func configureTakeovers(p *parameters) {
	p.raft, p.health, p.routing = raft.Config{}, health.Config{}, routing.Config{MinTakeoverByteRate: 1}
}

func runWithTakeovers(t *testing.T, script func(s *simulation, leader *host)) {
	t.Parallel()
	for _, initialMemberCount := range []int{3, 5} {
		// After the hold-down, the leader also considers planned handoffs.
		for seed, duration := range []time.Duration{3 * time.Second, 3 * time.Second, 3 * time.Second, routing.DefaultHoldDown} {
			t.Run(fmt.Sprintf("founderCount=%d,seed=%d", initialMemberCount, seed), func(t *testing.T) {
				runSeeded(t, uint64(seed), initialMemberCount, configureTakeovers, func(s *simulation) {
					s.runFor(duration)
					script(s, s.findLeader().host)
				})
			})
		}
	}
}

// scheduleRisingDelay models a queue that fills, so that the leader is never unresponsive.
func (h *host) scheduleRisingDelay(end time.Duration) {
	for delay := 10 * time.Millisecond; delay <= 100*time.Millisecond; delay += 10 * time.Millisecond {
		h.schedule(delay/2, func() { h.degradeLinks(end, 0, 0, delay) })
	}
}

// scheduleQuotaPauses models a CPU quota. The first pause raises the followers' silence timeout above the later ones.
func (h *host) scheduleQuotaPauses() {
	h.pauseFor(55 * time.Millisecond)
	for offset := 60 * time.Millisecond; offset < 3*time.Second; offset += 100 * time.Millisecond {
		h.schedule(offset, func() { h.pauseFor(95 * time.Millisecond) })
	}
}

// checkTakeover requires that the fault of the leader slow causes one prompt leader change.
func (s *simulation) checkTakeover(slow *host, inject func(*host)) {
	term := slow.process.status.Term
	s.limitElections(1, func() {
		inject(slow)
		s.runFor(260 * time.Millisecond)
		if leader := s.findLeader(); leader == nil || leader.status.Term == term {
			s.fail("scenario", "no member has taken over from member %d within 260ms", slow.id)
		}
		s.runFor(3 * time.Second)
	})
}

func TestStandbyTakesOverFromASlowLeader(t *testing.T) {
	for name, inject := range map[string]func(*host){
		"queue": func(h *host) { h.scheduleRisingDelay(h.now + 3*time.Second) },
		"quota": (*host).scheduleQuotaPauses,
	} {
		t.Run(name, func(t *testing.T) {
			runWithTakeovers(t, func(s *simulation, slow *host) { s.checkTakeover(slow, inject) })
		})
	}
}

func TestStandbyTakesOverFromASlowLeaderBesideAnySlowFollower(t *testing.T) {
	t.Parallel()
	for followerIndex := range 4 {
		runSeeded(t, 1, 5, configureTakeovers, func(s *simulation) {
			s.runFor(3 * time.Second)
			slow := s.findLeader()
			term, followers := slow.status.Term, slices.DeleteFunc(s.listMembers(), func(p *process) bool { return p == slow })
			s.limitElections(1, func() {
				slow.scheduleRisingDelay(s.now + 3*time.Second)
				followers[followerIndex].scheduleRisingDelay(s.now + 3*time.Second)
				s.runFor(260 * time.Millisecond)
				if leader := s.findLeader(); leader == nil || leader.status.Term == term {
					s.fail("scenario", "no member has taken over within 260ms, with followerIndex=%d", followerIndex)
				}
				s.runFor(3 * time.Second)
			})
		})
	}
}

func TestNoStandbyTakesOverFromAHealthyLeader(t *testing.T) {
	for name, inject := range map[string]func(*simulation, *host){
		"all links": func(s *simulation, _ *host) {
			for _, h := range s.hosts {
				h.scheduleRisingDelay(s.now + 3*time.Second)
			}
		},
		"each follower": func(s *simulation, leader *host) {
			for _, h := range s.hosts {
				if h != leader && h.process != nil {
					h.scheduleRisingDelay(s.now + time.Second)
					s.runFor(2 * time.Second)
				}
			}
		},
		"one tolerated pause": func(s *simulation, leader *host) {
			leader.pauseFor(60 * time.Millisecond)
			s.runFor(time.Second)
			leader.pauseFor(130 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTakeovers(t, func(s *simulation, leader *host) {
				s.limitElections(0, func() {
					inject(s, leader)
					s.runFor(4 * time.Second)
				})
			})
		})
	}
}

func checkCappedLeaderAndFollower(t *testing.T, seedCount uint64, bytesPerSecond int) {
	const timeout = 1500 * time.Millisecond
	for seed := range seedCount {
		for followerIndex := range 4 {
			runSeeded(t, seed, 5, configureTakeovers, func(s *simulation) {
				leader := s.findLeader().host
				follower := s.hosts[(int(leader.id)+followerIndex)%5]
				leader.networkInterface.sendBytesPerSecond, follower.networkInterface.sendBytesPerSecond = bytesPerSecond, bytesPerSecond
				s.runFor(timeout)
				if current := s.findLeader(); current != nil && (current.host == leader || current.host == follower) {
					s.fail("scenario", "a capped member leads after %v, with seed=%d and followerIndex=%d", timeout, seed, followerIndex)
				}
				leader.networkInterface, follower.networkInterface = networkInterface{}, networkInterface{}
			})
		}
	}
}

// Bug 1090: the standby shows its cap only once it leads.
func TestCappedSuccessorOfACappedLeaderIsReplaced(t *testing.T) {
	t.Parallel()
	checkCappedLeaderAndFollower(t, 3, 60_000)
}

func TestCapOfTheLeaderCausesOneTakeoverAndCapOfAllMembersTwo(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		for maxElectionCount := 1; maxElectionCount <= 2; maxElectionCount++ {
			runSeeded(t, seed, 5, configureTakeovers, func(s *simulation) {
				capped := []*host{s.findLeader().host}
				if maxElectionCount == 2 {
					capped = s.hosts
				}
				s.limitElections(maxElectionCount, func() {
					for _, h := range capped {
						h.networkInterface.sendBytesPerSecond = 100_000
					}
					s.runFor(5 * time.Second)
				})
				for _, h := range capped {
					h.networkInterface = networkInterface{}
				}
			})
		}
	}
}
