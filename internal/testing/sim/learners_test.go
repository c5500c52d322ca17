package sim

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
)

// runWithLearners runs script on three voters and three learners in a zone of their own. The last learner's source is then another learner.
func runWithLearners(t *testing.T, script func(s *simulation, learner *host)) {
	t.Helper()
	runConfigured(t, 3, func(p *parameters) {
		limit := raft.AnyCopies
		p.learnerCount, p.zones = 3, [maxHosts]string{"near", "near", "near", "far", "far", "far"}
		p.initialCopyLimit, p.holdProbability, p.raft = &limit, 0, raft.Config{}
	}, func(s *simulation) {
		learner := s.hosts[5]
		if sourceID := learner.process.status.FeedSource; sourceID != 4 && sourceID != 5 {
			s.fail("scenario", "member %d feeds the last learner, expected another learner", sourceID)
		}
		script(s, learner)
	})
}

func TestLearnerMasksAFaultAnywhereOnItsPath(t *testing.T) {
	faults := map[string]func(*host) bool{
		"crash": (*host).injectCrash, "pause": (*host).injectPause, "isolation": (*host).injectIsolation,
		"stalled channels": func(h *host) bool {
			for _, peer := range h.hosts {
				peer.getLink(h.id).channelStalledUntil = h.drawEnd()
			}
			return true
		},
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, isFollower := range []bool{false, true} {
				runWithLearners(t, func(s *simulation, learner *host) {
					faultTarget := s.getHost(learner.process.status.FeedSource)
					for isFollower && faultTarget.process.status.FeedSource != 0 {
						faultTarget = s.getHost(faultTarget.process.status.FeedSource)
					}
					s.faults.isPermanent = true
					inject(faultTarget)
					// A write needs the new path in both directions.
					learner.measureCommit(230 * time.Millisecond)
				})
			}
		})
	}
}

func TestLearnerRestartsAndServesWithoutALinkToTheLeader(t *testing.T) {
	runWithLearners(t, func(s *simulation, learner *host) {
		s.cutLink(s.findLeader().host, learner, time.Hour)
		learner.killProcess()
		s.runFor(3 * time.Second)
		if decision, _ := learner.process.replica.GetDecision(); decision.Mode != routing.ModeServe {
			s.fail("scenario", "the learner has mode %v, expected that it serves", decision.Mode)
		}
		learner.measureCommit(100 * time.Millisecond)
	})
}

func TestFedLearnerBecomesAVoterAndLeads(t *testing.T) {
	runWithLearners(t, func(s *simulation, learner *host) {
		s.commitChange(raft.Change{Type: raft.ChangePromote, Member: learner.describeMember()})
		s.waitUntil("the former learner leads", func() bool {
			leader := s.findLeader()
			if leader != nil && leader.host != learner {
				leader.replica.HandOff(learner.id, "the scenario asked for it")
			}
			return leader == learner.process
		})
		s.hosts[4].measureCommit(time.Second)
	})
}

// A value counts as lost only once every other member has reported a corrupted copy.
func TestLearnerAsksOtherGroupsForACorruptedValue(t *testing.T) {
	runConfigured(t, 1, func(p *parameters) {
		p.learnerCount, p.zones = 2, [maxHosts]string{"a", "b", "c"}
		p.initialCopyLimit, p.holdProbability, p.raft = new(raft.AnyCopies), 0, raft.Config{}
	}, func(s *simulation) {
		learner, other := s.hosts[1].process, s.hosts[2]
		s.waitUntil("the learners have no link", func() bool { return !learner.hasSession(other) })
		s.runFor(5 * time.Second)
		if ids, isComplete := (valuePeers{learner}).ListPeers(); !isComplete || !learner.canCall(other) {
			s.fail("scenario", "the learner asks the members %v, expected that it can ask member %d too", ids, other.id)
		}
	})
}
