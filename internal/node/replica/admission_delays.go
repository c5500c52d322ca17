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
	// upstreamSteal is the last result of measureUpstreamSteal.
	upstreamSteal atomic.Int64
	// tierSize is fairness.Delays.TierSize.
	tierSize atomic.Int64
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
			// An entry and the report of it each cross the peer's distance. QuorumRoundTrip omits the links outside the peer's nearest quorum, and a single one.
			lag = max(lag, runningTime-m.samples[first].time-peer.Inactivity-max(peer.QuorumRoundTrip, peer.RecentRoundTrip))
		}
	}
	m.samples = slices.DeleteFunc(m.samples, func(sample lagSample) bool { return sample.index <= lowestIndex })
	m.lag.Store(int64(lag))
	// A load fills the leader's links, but not those of the best peer.
	m.commitLatency.Store(int64(max(2*s.Delays.BestRoundTrip, s.Delays.CommitDistance) + quorumSyncDuration))
	m.syncDuration.Store(int64(max(quorumSyncDuration, quorumPendingAge)))
}

// measureUpstreamSteal returns the delay that CPU steal on other machines adds to the writes of a fed learner with sourceID, or 0 without one.
// The learner's load is a small part of all, so a smaller window would reject its calls without lowering that delay.
func measureUpstreamSteal(peers []health.MemberStatus, sourceID, leaderID uint64) (delay time.Duration) {
	if sourceID == 0 {
		return 0
	}
	var buffer [8]time.Duration
	followerDelays := buffer[:0]
	for i := range peers {
		peer := &peers[i]
		if peer.ID == sourceID || peer.ID == leaderID {
			delay = max(delay, peer.Report.StealDelay)
		}
		if peer.IsReachable && !peer.IsLearner && peer.ID != leaderID {
			followerDelays = append(followerDelays, peer.Report.StealDelay)
		}
	}
	if len(followerDelays) > 0 {
		// A commit waits for the faster half of the followers.
		slices.Sort(followerDelays)
		delay = max(delay, followerDelays[(len(followerDelays)-1)/2])
	}
	return min(delay, maxStealDelay)
}

func (r *Replica) getTierSize() int {
	if !r.isFed() {
		return 0
	}
	return len(r.peers.Members)
}

// getStealDelay takes no lock. A learner reports it, so that its subscribers know the steal of their whole path.
func (r *Replica) getStealDelay() time.Duration {
	return max(r.steal.getDelay(), time.Duration(r.serving.trailing.upstreamSteal.Load()))
}

// GetDelays takes no lock.
func (r *Replica) GetDelays() fairness.Delays {
	m := &r.serving.trailing
	return fairness.Delays{
		Lag: time.Duration(m.lag.Load()), Commit: time.Duration(m.commitLatency.Load()), Sync: time.Duration(m.syncDuration.Load()),
		Steal: r.getStealDelay(), TierSize: int(m.tierSize.Load()),
	}
}
