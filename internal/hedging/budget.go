package hedging

import "time"

const (
	// minDelay is the shortest time after which a call is late or a member silent. Scheduling can take that long.
	minDelay = 5 * time.Millisecond
	maxDelay = time.Second
	// initialWriteDelay serves a proxy that has made few writes. A healthy fsync is shorter.
	initialWriteDelay = 10 * time.Millisecond
	// A late sample raises the delay by 1/raiseDivisor, and any other lowers it by 1/decayDivisor, so about 2% are late.
	raiseDivisor, decayDivisor = 4, 200

	// copyCost is the number of calls that earn one copy.
	copyCost = 25
	// initialCredit lets a new proxy mask a fault, and maxCredit a busy one copy all its calls in flight.
	initialCredit, maxCredit = 2 * copyCost, 1024 * copyCost
	// minCredit bounds the debt from exempt copies that were not needed.
	minCredit = -4 * copyCost
)

// delayEstimator follows a high quantile of the latency of the copies that answered a call.
type delayEstimator struct {
	delay time.Duration
	// sampleTime is the end of the latest sample. Samples do not overlap, so that a stall counts once however many calls it holds.
	sampleTime time.Time
}

func (e *delayEstimator) recordLatency(sendTime, now time.Time) {
	if sendTime.Before(e.sampleTime) {
		return
	}
	if e.sampleTime = now; now.Sub(sendTime) > e.delay {
		e.delay = min(e.delay+e.delay/raiseDivisor, maxDelay)
	} else {
		e.delay = max(e.delay-e.delay/decayDivisor, minDelay)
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
