package hedging

import "time"

const (
	// minDelay is the shortest time after which a call is late or a member unresponsive. Scheduling can take that long.
	minDelay = 5 * time.Millisecond
	maxDelay = time.Second
	// initialWriteDelay serves a proxy that has made few writes. A healthy commit is shorter.
	initialWriteDelay = 13 * time.Millisecond
	// A late sample raises the delay by 1/raiseDivisor, and any other lowers it by 1/decayDivisor, so about 2% are late.
	raiseDivisor, decayDivisor = 8, 400

	// copyCost is the number of calls that earn one copy.
	copyCost = 25
	// initialCredit lets a new proxy mask a fault, and maxCredit a busy one copy all its calls in flight.
	initialCredit, maxCredit = 3 * copyCost, 1024 * copyCost
	// minCredit bounds the debt from exempt copies that were not needed.
	minCredit = -4 * copyCost
)

// delayEstimator says when a call is late. Its samples are the latencies of the copies that answered.
type delayEstimator struct {
	// quantile follows the healthy latency slowly.
	quantile time.Duration
	// recent has the last two samples, by which a proxy that makes few calls notices an overload and its end.
	recent [2]time.Duration
	// sampleCount counts the samples outside an overload, up to raiseDivisor. lateCount of those have exceeded quantile.
	sampleCount, lateCount int
	// isSampling is set while the call of the next sample runs. One at a time makes a stall count once, however many calls it holds.
	isSampling bool
}

func (e *delayEstimator) getRecentLatency() time.Duration { return min(e.recent[0], e.recent[1]) }

func (e *delayEstimator) isOverloaded() bool { return e.getRecentLatency() > 2*e.quantile }

func (e *delayEstimator) getDelay() time.Duration {
	if e.isOverloaded() {
		return min(3*e.getRecentLatency(), maxDelay)
	}
	return e.quantile
}

func (e *delayEstimator) recordLatency(latency time.Duration) {
	if e.recent = [2]time.Duration{latency, e.recent[0]}; e.isOverloaded() {
		return
	}
	e.sampleCount = min(e.sampleCount+1, raiseDivisor)
	if latency > e.quantile && e.sampleCount < raiseDivisor {
		e.lateCount++
	}
	switch {
	case latency > e.quantile && e.sampleCount < raiseDivisor && e.lateCount > max(1, e.sampleCount/2):
		// The initial quantile is a guess, which small steps would correct only after minutes of a quiet client's calls. An outlier does not refute it.
		e.quantile = min(2*latency-e.quantile, 2*e.quantile, maxDelay)
	case latency > e.quantile:
		e.quantile = min(e.quantile+e.quantile/raiseDivisor, maxDelay)
	case e.quantile > 2*initialWriteDelay && 3*max(e.recent[0], e.recent[1]) < e.quantile:
		// A slow period has ended.
		e.quantile -= e.quantile / raiseDivisor
	default:
		e.quantile = max(e.quantile-e.quantile/decayDivisor, minDelay)
	}
}

// budget limits the copies to a share of the calls. Its unit is one call.
type budget struct {
	credit int
	// speculationTime is the earliest time for the next copy that has no evidence against a member.
	// One such copy finds a slow member as well as many, and a busy proxy then wastes almost none.
	speculationTime time.Time
}

func (b *budget) recordCall()   { b.credit = min(b.credit+1, maxCredit) }
func (b *budget) chargeCopy()   { b.credit = max(b.credit-copyCost, minCredit) }
func (b *budget) hasCopy() bool { return b.credit >= copyCost }
func (b *budget) hasDebt() bool { return b.credit < 0 }

// minResponseTimeout is the lowest result of GetResponseTimeout.
const minResponseTimeout = 25 * time.Millisecond

// GetResponseTimeout returns the silence after a stream's request from which the members are pinged. A renewal takes nearly as long as a write.
func (p *Policy) GetResponseTimeout() time.Duration {
	return min(max(p.writeDelay.getDelay(), minResponseTimeout), longInactivity)
}
