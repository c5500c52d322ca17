package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/kv/watch"
)

// runWithDefaultTimeouts runs script on three and on five members, on a LAN.
func runWithDefaultTimeouts(t *testing.T, script func(*testing.T, *simulation)) {
	for offset := range max(1, *seedCount/defaultSeedCount) {
		for _, memberCount := range []int{3, 5} {
			seed := *firstSeed + offset
			t.Run(fmt.Sprintf("members=%d,seed=%d", memberCount, seed), func(t *testing.T) {
				t.Parallel()
				runSeeded(t, seed, memberCount, func(p *parameters) {
					p.raft, p.health, p.routing, p.watch, p.requestTimeout, p.maxBatchDelay = raft.Config{}, health.Config{}, routing.Config{}, watch.Config{}, 0, 0
					p.stepLatency, p.linkLatency, p.requestInterval = 100*time.Microsecond, 200*time.Microsecond, 40*time.Millisecond
				}, func(s *simulation) {
					s.runFor(3 * time.Second) // The backoff after the first election ends.
					script(t, s)
				})
			})
		}
	}
}

func (h *host) pauseFor(duration time.Duration) {
	h.pausedUntil = h.now + duration
	h.process.clockGaps = append(h.process.clockGaps, clockGap{h.now, h.pausedUntil})
}

// measureCommit returns the time until a write at h succeeds. It repeats a write that fails.
func (h *host) measureCommit(timeout time.Duration) time.Duration {
	start := h.now
	for getOutcome := h.proposeHashCheck(); h.now-start < timeout; h.runFor(time.Millisecond) {
		if isDone, err := getOutcome(); isDone && err == nil {
			return h.now - start
		} else if isDone {
			getOutcome = h.proposeHashCheck()
		}
	}
	h.fail("scenario", "no write at member %d succeeded within %v\n%s", h.id, timeout, h.describeCluster())
	return 0
}

// limitElections fails the run if more than maxCount leaders are elected during script.
func (s *simulation) limitElections(maxCount int, script func()) {
	previousCount := len(s.oracle.leaders)
	script()
	if count := len(s.oracle.leaders) - previousCount; count > maxCount {
		s.fail("scenario", "%d leaders were elected, expected at most %d", count, maxCount)
	}
}

// limitTimeouts is limitElections without handoffs.
func (s *simulation) limitTimeouts(maxCount int, script func()) {
	countTimeouts := func() int { return len(s.oracle.leaders) - s.counters["elected after handoff"] }
	previousCount := countTimeouts()
	script()
	if count := countTimeouts() - previousCount; count > maxCount {
		s.fail("scenario", "%d leaders timed out, expected at most %d", count, maxCount)
	}
}

func (s *simulation) delayAllLinks(roundTrip time.Duration) {
	for _, h := range s.hosts {
		h.degradeLinks(s.now+time.Hour, 0, 0, roundTrip/2)
	}
}

func (h *host) crashPermanently() {
	h.killProcess()
	h.downUntil = h.now + time.Hour
}

func TestFailoverTakesAtMost120Milliseconds(t *testing.T) {
	for name, inject := range map[string]func(*host){"dead": (*host).crashPermanently, "frozen": func(h *host) { h.pauseFor(time.Hour) }} {
		t.Run(name, func(t *testing.T) {
			runWithDefaultTimeouts(t, func(t *testing.T, s *simulation) {
				// A real failure does not slow the next failover.
				for range 2 {
					remainingMember := s.findFollower()
					inject(s.findLeader().host)
					t.Logf("commit gap %v", remainingMember.measureCommit(120*time.Millisecond))
					s.runFor(1500 * time.Millisecond)
					s.healFaults()
					s.runFor(6500 * time.Millisecond)
				}
			})
		})
	}
}

func TestLongRoundTripsElectAndCommit(t *testing.T) {
	for _, roundTrip := range []time.Duration{250 * time.Millisecond, 600 * time.Millisecond, 2 * time.Second} {
		t.Run(fmt.Sprintf("all links %v", roundTrip), func(t *testing.T) {
			runWithDefaultTimeouts(t, func(_ *testing.T, s *simulation) {
				leader, follower := s.findLeader(), s.findFollower()
				s.limitElections(0, func() {
					s.delayAllLinks(roundTrip)
					s.runFor(2*time.Second + 2*roundTrip)
					follower.measureCommit(3 * roundTrip)
				})
				s.limitElections(1, func() {
					leader.replica.HandOff(follower.id, "the scenario asked for it")
					s.waitUntil("the successor leads", func() bool { return s.findLeader() == follower.process })
					leader.measureCommit(8 * roundTrip)
				})
				s.limitElections(1, func() {
					follower.crashPermanently()
					leader.measureCommit(time.Second + 12*roundTrip)
					follower.downUntil = 0
					s.runFor(3 * roundTrip)
					s.waitUntil("the restarted member is promoted", func() bool { return follower.process != nil && follower.process.status.IsPromoted })
				})
			})
		})
		t.Run(fmt.Sprintf("after a power loss %v", roundTrip), func(t *testing.T) {
			runWithDefaultTimeouts(t, func(_ *testing.T, s *simulation) {
				s.delayAllLinks(roundTrip)
				s.injectOnEach(1, (*host).injectPowerLoss)
				s.waitUntil("all members run", func() bool { return !slices.Contains(s.listMembers(), nil) })
				s.hosts[0].measureCommit(time.Second + 12*roundTrip)
			})
		})
		t.Run(fmt.Sprintf("far minority %v", roundTrip), func(t *testing.T) {
			runWithDefaultTimeouts(t, func(_ *testing.T, s *simulation) {
				leader := s.findLeader().host
				others := slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return h == leader })
				s.limitElections(0, func() {
					for _, h := range others[len(others)/2:] {
						h.degradeLinks(s.now+time.Hour, 0, 0, roundTrip/2)
					}
					s.runFor(2*time.Second + 2*roundTrip)
				})
				leader.crashPermanently()
				others[0].measureCommit(time.Second + 12*roundTrip)
			})
		})
	}
}

func TestOutagesOfAllLinksCauseNoElection(t *testing.T) {
	for _, outage := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(outage.String(), func(t *testing.T) {
			runWithDefaultTimeouts(t, func(_ *testing.T, s *simulation) {
				s.limitElections(0, func() {
					requireExpiries(s, func() {
						for _, a := range s.hosts {
							for _, b := range s.hosts {
								s.cutLink(a, b, outage+s.drawDuration(20*time.Millisecond))
							}
						}
						s.runFor(3 * time.Second)
					})
				})
			})
		})
	}
}

// The pauses follow the leadership, as those from the leader's own load do.
func TestLeasesExpireWhileEveryLeaderPausesRepeatedly(t *testing.T) {
	for _, pause := range []time.Duration{150 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(pause.String(), func(t *testing.T) {
			runWithDefaultTimeouts(t, func(_ *testing.T, s *simulation) {
				s.limitTimeouts(2, func() {
					requireExpiries(s, func() {
						if leader := s.findLeader(); leader != nil {
							leader.pauseFor(pause)
						}
						s.runFor(pause * 4 / 3)
					})
				})
			})
		})
	}
}

func TestLossAndPausesOfFollowersCauseNoElectionTimeout(t *testing.T) {
	runWithDefaultTimeouts(t, func(_ *testing.T, s *simulation) {
		leader := s.findLeader().host
		s.limitElections(0, func() {
			for range 10 {
				for _, h := range s.hosts {
					if h != leader {
						h.pauseFor(s.drawDuration(200 * time.Millisecond))
					}
				}
				s.runFor(300 * time.Millisecond)
			}
			s.runFor(7 * time.Second)
		})
		s.limitElections(1, func() {
			leader.degradeLinks(s.now+time.Hour, 0.3, 0, 0)
			s.limitTimeouts(0, func() { s.runFor(5 * time.Second) })
		})
	})
}

func TestSilenceTimeoutFollowsGrowingPauses(t *testing.T) {
	runWithDefaultTimeouts(t, func(_ *testing.T, s *simulation) {
		s.limitTimeouts(0, func() {
			for _, milliseconds := range []time.Duration{35, 70, 140, 140} {
				s.findLeader().pauseFor(milliseconds * time.Millisecond)
				s.runFor(2500 * time.Millisecond)
			}
		})
	})
}

// The last probe that the isolated member read had waited for the end of its pause. Each of its later probes echoes that one.
func TestDelayedProbeBeforeOneWayIsolationDelaysNoElection(t *testing.T) {
	runWithDefaultTimeouts(t, func(_ *testing.T, s *simulation) {
		isolated := s.findFollower()
		isolated.pauseFor(5 * time.Second)
		s.runFor(100 * time.Millisecond)
		for _, h := range s.hosts {
			h.getLink(isolated.id).blockedUntil = s.now + time.Hour
		}
		s.runFor(6 * time.Second)
		leader := s.findLeader()
		for _, h := range s.hosts {
			if h != isolated && h != leader.host {
				h.getLink(leader.id).blockedUntil, leader.getLink(h.id).blockedUntil = s.now+30*time.Second, s.now+30*time.Second
			}
		}
		if len(s.listMembers()) == 3 {
			s.runFor(30 * time.Second) // The others have no quorum until the links return.
		}
		remainingMember := s.hosts[slices.IndexFunc(s.hosts, func(h *host) bool { return h != isolated && h != leader.host })]
		remainingMember.measureCommit(time.Second)
	})
}

// Beside a member that is down, the successor needs the leader's vote, and thus its whole log.
func TestHandoffOutlastsTheReplicationOfABacklog(t *testing.T) {
	t.Parallel()
	runSeeded(t, *firstSeed, 3, func(p *parameters) {
		p.raft, p.routing, p.requestTimeout = raft.Config{MaxInflightBytes: 2048, MaxAppendBytes: 1024}, routing.Config{}, 0
		p.maxValueBytes, p.requestInterval = 1500, 4*time.Millisecond
	}, func(s *simulation) {
		s.findFollower().crashPermanently()
		leader := s.findLeader()
		successor := s.hosts[slices.IndexFunc(s.hosts, func(h *host) bool { return h.process != nil && h.process != leader })]
		s.delayAllLinks(100 * time.Millisecond)
		s.runFor(300 * time.Millisecond)
		leader.replica.HandOff(successor.id, "the scenario asked for it")
		s.waitUntil("the successor leads", func() bool { return s.findLeader() == successor.process })
	})
}
