package replica

import (
	"slices"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
)

const (
	// maxLagSamples covers 5 s at one sample a tick.
	maxLagSamples = 512
	// maxTransitTime exceeds the lag of a healthy member.
	maxTransitTime = 100 * time.Millisecond
)

// lagSample says that most peers had applied index at a running time.
type lagSample struct {
	index uint64
	time  time.Duration
}

// lagMeter finds how long ago most peers applied what this member has not.
// A delay that all members share is not lag, because no peer would serve better.
type lagMeter struct {
	samples     []lagSample
	peerIndexes []uint64
}

func (m *lagMeter) measureLag(runningTime time.Duration, appliedIndex uint64, peers []health.MemberStatus, quorum int) time.Duration {
	m.peerIndexes = m.peerIndexes[:0]
	for i := range peers {
		if peer := &peers[i]; peer.IsReachable && !peer.IsLearner {
			m.peerIndexes = append(m.peerIndexes, peer.Report.AppliedIndex)
		}
	}
	if len(m.peerIndexes) > 0 && len(m.samples) < maxLagSamples {
		slices.Sort(m.peerIndexes)
		m.samples = append(m.samples, lagSample{m.peerIndexes[max(len(m.peerIndexes)-quorum, 0)], runningTime})
	}
	m.samples = slices.DeleteFunc(m.samples, func(sample lagSample) bool { return sample.index <= appliedIndex })
	if len(m.samples) == 0 {
		return 0
	}
	return runningTime - m.samples[0].time
}

// discardRecentSamples runs on a member that hears neither a leader, since leaderContactTime, nor a quorum. The entries that were in
// transit then are no lag. They would keep the member unavailable after a lost quorum, although it receives them at once.
func (m *lagMeter) discardRecentSamples(leaderContactTime time.Duration) {
	if len(m.samples) > 0 && m.samples[0].time >= leaderContactTime-maxTransitTime {
		m.samples = m.samples[:0]
	}
}

// discardAbandonedSamples lowers each sample to what the leader has committed. After a recovery,
// a higher index can be that of a peer whose writes were given up, which no member will apply.
func (m *lagMeter) discardAbandonedSamples(status *raft.Status, peers []health.MemberStatus) {
	if status.Leader == 0 || !raft.MaySpanRecovery(0, status.Term) {
		return
	}
	maxIndex := max(status.CommitIndex, status.LeaderCommitIndex)
	for i := range peers {
		if report := &peers[i].Report; peers[i].IsReachable && report.Term >= status.Term && report.IsPromoted {
			maxIndex = max(maxIndex, report.AppliedIndex)
		}
	}
	for i := range m.samples {
		m.samples[i].index = min(m.samples[i].index, maxIndex)
	}
}
