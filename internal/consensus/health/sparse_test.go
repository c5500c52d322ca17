package health

import (
	"testing"
	"time"
)

func TestProbesCoverTheLargestCluster(t *testing.T) {
	const voterCount, memberCount, duration = 5, 64, 2 * time.Second
	var members []Member
	for id := uint64(1); id <= memberCount; id++ {
		members = append(members, Member{ID: id, IsLearner: id > voterCount, IsFed: id > voterCount})
	}
	monitors := map[uint64]*Monitor{}
	for _, member := range members {
		monitors[member.ID] = New(Config{ID: member.ID, Incarnation: member.ID}, 0)
		if member.IsFed {
			monitors[member.ID].SetMembers(0, append(members[:voterCount:voterCount], member))
		} else {
			monitors[member.ID].SetMembers(0, members)
		}
	}
	probeCounts, maxVoterProbeBytes := map[uint64]int{}, 0
	for now := DefaultProbeInterval; now <= duration; now += DefaultProbeInterval {
		for _, member := range members {
			monitors[member.ID].Tick(now, Report{}, Slowness{}, func(to uint64, probe []byte) {
				if member.ID == 1 && to <= voterCount {
					maxVoterProbeBytes = max(maxVoterProbeBytes, len(probe))
				} else if member.ID == 1 {
					probeCounts[to]++
				}
				if err := monitors[to].HandleProbe(now, member.ID, probe); err != nil {
					t.Fatal(err)
				}
			})
		}
	}
	voter := monitors[1]
	if peers := voter.ListRoutingPeers(duration, nil); len(peers) != voterCount-1 || maxVoterProbeBytes > 200 {
		t.Errorf("a voter has %d routing peers and sends them %d bytes, expected neither to include the learners", len(peers), maxVoterProbeBytes)
	}
	for _, learner := range members[voterCount:] {
		monitor := monitors[learner.ID]
		status, _ := voter.GetPeer(duration, learner.ID)
		if !status.IsReachable || !status.HealthStatus.IsHealthy() || !monitor.isConnected(duration, monitor.findPeer(1)) {
			t.Errorf("learner %d is not connected and healthy: %+v", learner.ID, status)
		}
		if loss := max(voter.GetReceiveLoss(learner.ID), monitor.GetReceiveLoss(1)); loss != 0 || probeCounts[learner.ID] != 20 {
			t.Errorf("learner %d got %d probes with loss %v, expected 20 without loss", learner.ID, probeCounts[learner.ID], loss)
		}
	}
}

func TestLearnerThatForgetsAVoterBrieflyShowsNoLoss(t *testing.T) {
	members := []Member{{ID: 1}, {ID: 2, IsLearner: true, IsFed: true}}
	voter, learner := New(Config{ID: 1, Incarnation: 1}, 0), New(Config{ID: 2, Incarnation: 2}, 0)
	voter.SetMembers(0, members)
	learner.SetMembers(0, members)
	for now := DefaultProbeInterval; now <= 2*time.Second; now += DefaultProbeInterval {
		if now == time.Second {
			learner.SetMembers(now, members[1:])
			learner.SetMembers(now, members)
		}
		learner.Tick(now, Report{}, Slowness{}, func(_ uint64, probe []byte) { _ = voter.HandleProbe(now, 2, probe) })
	}
	if loss := voter.GetReceiveLoss(2); loss != 0 {
		t.Errorf("the voter measures a loss of %v", loss)
	}
}
