package routing

import "time"

const (
	// Large writes saturate the links if those deliver one for minBusyShare of the time.
	minBusyShare = 1.0 / 3
	// They have raised the committed rate once that exceeds the normal one by largeWriteRateFactor and minLargeWriteByteRate.
	largeWriteRateFactor  = 1.5
	minLargeWriteByteRate = 128 << 10
	// Loss has slowed them once the committed rate is below maxLossyRateShare of that without loss.
	maxLossyRateShare = 0.9
)

// largeWriteLoad is throughput for links so slow that their whole capacity is below minSurgeByteRate, and a commit of a
// large write takes about a second. A fault also makes large writes last, but it does not raise the committed rate.
type largeWriteLoad struct {
	committedBytes uint64
	busyShare      float64
	// The rates are in bytes per second. normalRate stands still while the links are saturated.
	recentRate, normalRate float64
	// These average recentRate, which jumps with each commit. losslessRate stands still while probes are lost.
	smoothedRate, losslessRate float64
}

// isSlowedByLoss tells a lossy link from a full queue, which drops probes too, but delivers at the link's capacity.
func (l *largeWriteLoad) isSlowedByLoss() bool {
	return l.busyShare >= minBusyShare && l.smoothedRate < maxLossyRateShare*l.losslessRate
}

// update reports whether large writes saturate the links with more bytes than the cluster committed before.
func (l *largeWriteLoad) update(s *Signals, elapsed time.Duration) bool {
	rate, decay := float64(s.CommittedBytes-l.committedBytes)/elapsed.Seconds(), getDecay(elapsed, slowTimePeriod)
	l.committedBytes, l.recentRate, l.busyShare = s.CommittedBytes, rate+(l.recentRate-rate)*decay, l.busyShare*decay
	l.smoothedRate = l.recentRate + (l.smoothedRate-l.recentRate)*decay
	if !s.CurrentHealthStatus.HasLoss() {
		l.losslessRate = l.recentRate + (l.losslessRate-l.recentRate)*decay
	}
	if s.IsSendingLargeWrite {
		l.busyShare += 1 - decay
	}
	if l.busyShare < minBusyShare {
		l.normalRate = rate + (l.normalRate-rate)*decay
		return false
	}
	return l.recentRate > largeWriteRateFactor*l.normalRate+minLargeWriteByteRate
}
