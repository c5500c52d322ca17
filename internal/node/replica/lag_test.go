package replica

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
)

func TestAbandonedPeerCausesNoLag(t *testing.T) {
	var meter lagMeter
	peers := make([]health.MemberStatus, 1)
	peers[0].IsReachable, peers[0].Report = true, health.Report{Term: 2, AppliedIndex: 200}
	meter.measureLag(0, 10, peers, 2)
	meter.discardAbandonedSamples(&raft.Status{Term: 1 << 30, Leader: 1, LeaderCommitIndex: 12}, peers)
	if lag := meter.measureLag(time.Second, 11, nil, 2); lag != time.Second {
		t.Errorf("lag behind the leader is %v, expected 1s", lag)
	}
	if lag := meter.measureLag(time.Second, 12, nil, 2); lag != 0 {
		t.Errorf("lag at the leader's commit index is %v, expected 0", lag)
	}
}

func TestEntriesInTransitAtTheLossOfAQuorumAreNoLag(t *testing.T) {
	const outageDuration = 3 * time.Second
	for lagAtOnset, expected := range map[time.Duration]time.Duration{TickInterval: 0, time.Second: time.Second + outageDuration} {
		r := newFollower(t, discardNetwork{})
		r.serving.lagMeter.samples = []lagSample{{index: r.applied.Index + 1}}
		r.status.Leader, r.serving.leaderContactAt, r.serving.quorumProbedAt = 0, lagAtOnset, lagAtOnset
		r.runningTime = lagAtOnset + outageDuration
		if r.collectSignals(); r.serving.signals.Lag != expected {
			t.Errorf("lagAtOnset=%v: lag=%v, expected %v", lagAtOnset, r.serving.signals.Lag, expected)
		}
	}
}
