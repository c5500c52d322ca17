package routing

import "time"

const (
	// The time constants of the two averages of the request rate.
	recentRatePeriod   = 500 * time.Millisecond
	baselineRatePeriod = 5 * time.Second
	// A surge exceeds surgeFactor times the baseline by minSurgeRate requests per second.
	surgeFactor  = 1.3
	minSurgeRate = 1000
	// minSurgeByteRate is minSurgeRate writes of 4 KiB.
	minSurgeByteRate = minSurgeRate << 12
	// minSaturatedShare is the share of the time with a queue from which the gaps show no spare capacity.
	minSaturatedShare = 0.3
	// surgeHoldTime covers the retransmissions that follow a surge. A symptom that
	// continues from then is its backlog, until maxBacklogDuration after the surge.
	surgeHoldTime      = 5 * time.Second
	maxBacklogDuration = 15 * time.Second
	// requestsPerConnection is the cost of a handshake, in packets and CPU time.
	requestsPerConnection = 5
)

// Arrivals has cumulative counts of what clients have sent.
type Arrivals struct{ RequestCount, RedirectCount, ConnectionCount uint64 }

// getWork discounts redirects, which can double the requests that a faulty member gets.
func (a Arrivals) getWork() float64 {
	return float64(a.RequestCount+requestsPerConnection*a.ConnectionCount) - float64(a.RedirectCount)/2
}

// surgeDetector tells load from a fault by their order: a symptom that follows a
// rise of the request rate is attributed to it. A faulty link lowers that rate.
type surgeDetector struct {
	recentRate, baselineRate float64
	work                     float64
	updatedAt, surgeUntil    time.Duration
	isSurging                bool
}

// update reports whether the rate of arrivals has recently surged.
func (d *surgeDetector) update(now time.Duration, arrivals Arrivals, hasSymptom bool) bool {
	if elapsed := now - d.updatedAt; elapsed > 0 {
		rate := (arrivals.getWork() - d.work) / elapsed.Seconds()
		d.recentRate = rate + (d.recentRate-rate)*getDecay(elapsed, recentRatePeriod)
		d.baselineRate = rate + (d.baselineRate-rate)*getDecay(elapsed, baselineRatePeriod)
		d.work, d.updatedAt = arrivals.getWork(), now
	}
	if d.recentRate > surgeFactor*d.baselineRate+minSurgeRate {
		d.surgeUntil = now + surgeHoldTime
	}
	d.isSurging = now < d.surgeUntil || d.isSurging && hasSymptom && now < d.surgeUntil-surgeHoldTime+maxBacklogDuration
	return d.isSurging
}

// throughput tells a link that load saturates from one that has become slow: only the
// first carries more than it did without a queue.
type throughput struct {
	committedBytes uint64
	// The rates are in bytes per second.
	recentRate, unqueuedRate, saturatedRate float64
	// saturatedShare is the recent share of the time in which load caused a queue.
	saturatedShare float64
}

// update reports whether the rate of committed bytes is a surge over the rate without a queue.
func (t *throughput) update(elapsed time.Duration, committedBytes uint64, hasQueue bool) bool {
	rate := float64(committedBytes-t.committedBytes) / elapsed.Seconds()
	t.committedBytes, t.recentRate = committedBytes, rate+(t.recentRate-rate)*getDecay(elapsed, recentRatePeriod)
	switch isSaturated := t.saturatedShare >= minSaturatedShare; {
	case isSaturated && t.recentRate < t.saturatedRate/2: // The load has ended, or the link has become slow.
		t.unqueuedRate, t.saturatedShare = t.recentRate, 0
	case !isSaturated && !hasQueue:
		t.unqueuedRate = rate + (t.unqueuedRate-rate)*getDecay(elapsed, recentRatePeriod)
	}
	isLoad, decay := t.recentRate > t.unqueuedRate+minSurgeByteRate, getDecay(elapsed, slowTimePeriod)
	t.saturatedShare *= decay
	if isLoad && hasQueue {
		t.saturatedShare, t.saturatedRate = t.saturatedShare+1-decay, rate+(t.saturatedRate-rate)*decay
	}
	return isLoad
}
