package sim

import (
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
)

func (s *simulation) addVoter() *host {
	added := s.addJoiner()
	member := added.describeMember()
	member.IsLearner = true
	s.commitChange(raft.Change{Type: raft.ChangeAdd, Member: member})
	s.commitChange(raft.Change{Type: raft.ChangePromote, Member: member})
	return added
}

// runWithOutdatedMember isolates one of three initial members and adds two voters. The first of them leads when script starts.
func runWithOutdatedMember(t *testing.T, script func(s *simulation, outdated, leader *host)) {
	for name, maxLogBytes := range map[string]int{"log replication": 16 << 20, "import": 8 << 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runConfigured(t, 3, func(p *parameters) { p.raft.MaxLogBytes = maxLogBytes }, func(s *simulation) {
				outdated := s.findFollower()
				for _, h := range s.hosts {
					s.cutLink(outdated, h, time.Hour)
				}
				leader := s.addVoter()
				s.cutLink(outdated, leader, time.Hour)
				s.cutLink(outdated, s.addVoter(), time.Hour)
				s.waitUntil("the added voter leads", func() bool {
					current := s.findLeader()
					if current != nil && current.host != leader {
						current.replica.HandOff(leader.id, "the scenario asked for it")
					}
					return current != nil && current.host == leader
				})
				if count := len(outdated.process.status.Configuration.Members); count != 3 {
					s.fail("scenario", "member %d knows %d members, expected 3", outdated.id, count)
				}
				for _, h := range s.hosts {
					if h != outdated {
						outdated.resetSession(h) // The queued messages have the new configurations.
					}
				}
				script(s, outdated, leader)
			})
		})
	}
}

func TestOutdatedMemberReachesTheLeaderThroughARelay(t *testing.T) {
	for name, isRelayInitialMember := range map[string]bool{"known relay": true, "unknown relay": false} {
		t.Run(name, func(t *testing.T) {
			runWithOutdatedMember(t, func(s *simulation, outdated, leader *host) {
				for _, h := range s.hosts {
					if h != leader && (h.id <= 3) == isRelayInitialMember {
						s.cutLink(outdated, h, 0)
					}
				}
				s.waitUntil("the outdated member has the membership", func() bool { return len(outdated.process.status.Configuration.Members) == 5 })
				outdated.measureCommit(progressTimeout)
			})
		})
	}
}

func TestOutdatedMemberRelaysAnElection(t *testing.T) {
	runWithOutdatedMember(t, func(s *simulation, outdated, leader *host) {
		// Every quorum then has a member that outdated does not know.
		s.hosts[2].crashPermanently()
		for _, a := range s.hosts {
			for _, b := range s.hosts {
				s.cutLink(a, b, time.Hour)
			}
		}
		for _, h := range s.hosts {
			s.cutLink(outdated, h, 0)
		}
		s.runFor(time.Second)
		leader.measureCommit(progressTimeout)
	})
}

func TestRelayWorksOnLongLinks(t *testing.T) {
	runWithDefaultTimeouts(t, func(_ *testing.T, s *simulation) {
		s.delayAllLinks(time.Second)
		s.runFor(30 * time.Second)
		follower := s.findFollower()
		s.cutLink(s.findLeader().host, follower, 30*time.Second)
		s.runFor(10 * time.Second)
		for range 4 {
			getOutcome := follower.proposeHashCheck()
			s.runFor(5 * time.Second)
			if isDone, err := getOutcome(); !isDone || err != nil {
				s.fail("scenario", "isDone=%v err=%v, expected a success", isDone, err)
			}
		}
	})
}

func TestSlowRelayIsReplaced(t *testing.T) {
	for slowIndex := range 3 {
		runConfigured(t, 5, func(*parameters) {}, func(s *simulation) {
			leader, follower := s.findLeader().host, s.findFollower()
			candidates := slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return h == leader || h == follower })
			candidates[slowIndex].degradeLinks(s.now+12*time.Second, 0, 0, time.Second)
			s.runFor(5 * time.Second)
			s.cutLink(leader, follower, 7*time.Second)
			s.runFor(5 * time.Second)
			if latency := follower.measureCommit(2 * time.Second); latency >= time.Second {
				s.fail("scenario", "slowIndex=%d: a write took %v, expected less than the slow link's delay", slowIndex, latency)
			}
		})
	}
}
