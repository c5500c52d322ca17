package replica

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/fairness"
	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/routing"
)

// trailingMeter finds how far the slowest healthy voter is behind. A quorum commits without it, so nothing else
// slows a load that exceeds only its capacity, and its watches would fall behind. A member with a fault does not count.
type trailingMeter struct {
	// samples has this member's applied indexes that the slowest peer has not reported.
	samples []lagSample
	// These are the fields of fairness.Delays.
	lag, commitLatency, syncDuration atomic.Int64
}

func servesWithoutFault(member *health.MemberStatus) bool {
	return member.IsReachable && member.HealthStatus.IsHealthy() && member.Report.IsServing && !member.Report.RequestsDrain
}

// update runs at each tick.
func (m *trailingMeter) update(runningTime, quorumSyncDuration, quorumPendingAge time.Duration, s *routing.Signals) {
	if len(m.samples) < maxLagSamples {
		m.samples = append(m.samples, lagSample{s.Self.Report.AppliedIndex, runningTime})
	}
	lag, lowestIndex := time.Duration(0), uint64(math.MaxUint64)
	if servesWithoutFault(&s.Self) {
		lag = s.Lag
	}
	for i := range s.Peers {
		peer, report := &s.Peers[i], &s.Peers[i].Report
		// A learner has only old reports of the voters.
		if s.Self.IsLearner || peer.IsLearner || !servesWithoutFault(peer) {
			continue
		}
		lowestIndex = min(lowestIndex, report.AppliedIndex)
		if first := slices.IndexFunc(m.samples, func(sample lagSample) bool { return sample.index > report.AppliedIndex }); first >= 0 {
			// An entry and the report of it each cross the peer's distance.
			lag = max(lag, runningTime-m.samples[first].time-peer.Inactivity-peer.QuorumRoundTrip)
		}
	}
	m.samples = slices.DeleteFunc(m.samples, func(sample lagSample) bool { return sample.index <= lowestIndex })
	m.lag.Store(int64(lag))
	// A load fills the leader's links, but not those of the best peer.
	m.commitLatency.Store(int64(2*s.Delays.BestRoundTrip + quorumSyncDuration))
	m.syncDuration.Store(int64(max(quorumSyncDuration, quorumPendingAge)))
}

// GetDelays takes no lock.
func (r *Replica) GetDelays() fairness.Delays {
	m := &r.serving.trailing
	return fairness.Delays{
		Lag: time.Duration(m.lag.Load()), Commit: time.Duration(m.commitLatency.Load()), Sync: time.Duration(m.syncDuration.Load()),
		Steal: r.steal.getDelay(),
	}
}
