package routing

import (
	"math"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
)

const (
	// While a recovered member has less than balancedShare of the mean number of streams, the others
	// end each of theirs once per turnoverPeriod. rebalanceTimeout covers gRPC's longest reconnect backoff.
	balancedShare    = 0.9
	turnoverPeriod   = 40 * time.Second
	rebalanceTimeout = 3 * time.Minute
	// A redirect advances a client's round robin, so streams that open after a recovery can be uneven too. A skew is a member with
	// less than skewedShare of a mean of at least minSkewedMean, for skewDuration. If moves cannot correct it, they recur once per skewHoldDown.
	skewedShare   = 0.5
	minSkewedMean = 32
	skewDuration  = 5 * time.Second
	skewHoldDown  = time.Hour
)

// computeRebalanceRate returns Decision.RebalanceRate. A client resumes a stream on any of
// its members, so nearly every stream must move once before a recovered member has its share.
func (p *Policy) computeRebalanceRate(s *Signals) float64 {
	ownCount := s.Clients.WatchStreamCount
	totalCount, lowestCount, reachableCount := ownCount, ownCount, 0
	isQuiet := p.mode == ModeServe && !s.Self.Report.IsCPUCongested
	servingCount := s.countPeers(func(peer *health.MemberStatus) bool {
		report := &peer.Report
		if !report.IsServing || report.RequestsDrain || !report.Clients.IsKnown {
			return false
		}
		isQuiet = isQuiet && Mode(report.Mode) == ModeServe && !report.IsCPUCongested
		if peer.HealthStatus.IsHealthy() && 2*report.Clients.ConnectionCount >= s.Clients.ConnectionCount {
			totalCount, lowestCount, reachableCount = totalCount+report.Clients.StreamCount, min(lowestCount, report.Clients.StreamCount), reachableCount+1
		}
		return true
	})
	if servingCount > p.servingPeerCount {
		p.rebalanceUntil = s.Now + rebalanceTimeout
	}
	p.servingPeerCount = servingCount
	mean := float64(totalCount) / float64(reachableCount+1)
	isBalanced := float64(lowestCount) >= min(balancedShare*mean, math.Floor(mean))
	if mean < minSkewedMean || float64(lowestCount) >= skewedShare*mean {
		p.skewDeadline = s.Now + skewDuration
	} else if s.Now >= max(p.skewDeadline, p.skewHoldUntil) {
		p.rebalanceUntil, p.skewHoldUntil = s.Now+rebalanceTimeout, s.Now+skewHoldDown
	}
	if isBalanced && reachableCount == servingCount || ownCount == 0 {
		p.rebalanceUntil = s.Now
	}
	if s.Now >= p.rebalanceUntil || !isQuiet || isBalanced || float64(ownCount) <= mean {
		return 0
	}
	return min(math.Ceil(float64(s.Clients.MovableStreamCount)/turnoverPeriod.Seconds()), ClusterMoveRate/float64(2*servingCount))
}
