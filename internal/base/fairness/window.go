package fairness

import (
	"math"
	"math/bits"
	"slices"
	"time"
)

const (
	// minDelayTarget is the queueing delay at which the window is in balance. On slow disks and long links the
	// target is three quarters of the base latency, because each stage of a commit needs a queue.
	minDelayTarget = 20 * time.Millisecond
	// backlogDelayTarget replaces it while the usual load itself waits in the queue. See journal/overload-capacity.md.
	backlogDelayTarget = 40 * time.Millisecond
	// minFirstGain bounds the response to one delayed round, which a pause or a slow sync causes with any window. That
	// costs the usual load latency, so it applies only with backlogDelayTarget, or a Delays.Steal of heavyStealDelay.
	minFirstGain    = 0.9
	heavyStealDelay = 100 * time.Millisecond
	// A round lasts for one latency, and at least minRoundDuration.
	minRoundDuration = 20 * time.Millisecond
	// minShortenedRoundDuration keeps the fastest writes from ending the rounds of a flood, whose window would overshoot.
	minShortenedRoundDuration = 150 * time.Millisecond

	minWindowCost = 64 << 10
	// Up to smallWindowCost, the window does not explain a latency that the links and disks do.
	smallWindowCost = 256 << 10
	maxWindowCost   = 256 << 20
	// An idle window has idleWindowCost for each idleWindowLatency of the latency that it aims at.
	idleWindowCost    = 1 << 20
	idleWindowLatency = 40 * time.Millisecond
	maxIdleWindowCost = 16 << 20
	// The target grows by targetPerHalving for each halving of the window below largeWindowCost. So the windows
	// of members that share a bottleneck converge, although each measures a slightly different delay.
	targetPerHalving = 5 * time.Millisecond
	largeWindowCost  = 2 << 20

	// A delay near the smallest window is examined once it has lasted for minHighDuration. From severeDelay on, its trend is no noise.
	severeDelay     = 250 * time.Millisecond
	minHighDuration = time.Second

	// slowCommitLatency is above the round trips and syncs of a healthy cluster during a flood.
	slowCommitLatency = 90 * time.Millisecond
	// maxBurstBase bounds the base that syncs in progress set, which may hang.
	maxBurstBase = time.Second
	// followedRoundCount rounds of a burst follow them. The first can end before the probes have reported a whole sync.
	// The syncs of a third could be slow because of the window that the second has opened.
	followedRoundCount = 2

	// A probe quarters the window for probeRounds, in a period of at least probePeriodRounds and minProbePeriod.
	probeRounds       = 4
	probePeriodRounds = 64
	minProbePeriod    = 2 * time.Second
)

// Each latency class has a base latency of its own. Writes are in the classes below readClass, by size.
const (
	readClass         = 5
	latencyClassCount = readClass + 1
	// maxSmallCost is the highest cost in class 0. Each further class reaches four times as high.
	maxSmallCost = 32 << 10
	// smallServiceTime is the first guess at the time for that cost.
	smallServiceTime = time.Millisecond
)

func getLatencyClass(kind Kind, cost int64) int {
	if kind != KindWrite {
		return readClass
	}
	return min((bits.Len64(uint64(cost-1)/maxSmallCost)+1)/2, readClass-1)
}

// window sizes the cost in flight so that calls take their base latency and a small queueing delay. The latency of a
// whole call covers every bottleneck: the processors, the links, the disks and the applier.
//
// The base is the lowest mean latency of a few rounds. It rises only if a smaller window does not lower the latency. A base that is
// too high would hide a queue, so all members shrink their windows at the same wall-clock times to measure it again.
type window struct {
	limit int64
	// means has the moving average of the rounds' latencies, and bases its minimum.
	means, bases [latencyClassCount]time.Duration
	// latency is that of the last round, and excess its part above the base.
	latency, excess      time.Duration
	target               time.Duration
	isDelayed, isProbing bool
	// minTarget is minDelayTarget or backlogDelayTarget.
	minTarget time.Duration
	// stealDelay is the last Delays.Steal, which bounds target from below.
	stealDelay time.Duration
	// tierLimit bounds getLimit from below. A replica waits for its sources, which relay the writes of all members. The more
	// those are, the less of that delay is due to its own calls, so that a smaller window would only reject them.
	tierLimit int64

	roundStart time.Time
	lagSum     latencySum
	// pacingInterval is the time between the calls that exceed the window. A shorter round would see only some of their effect.
	pacingInterval time.Duration
	sums           [latencyClassCount]latencySum
	// isFull is set once the limit has held back a call in this round. wasFull is that of the previous
	// round, in which this round's samples began.
	isFull, wasFull bool
	// fullTime is the end of the last round with isFull. burstRoundCount counts such rounds since a gap of minProbePeriod.
	fullTime        time.Time
	burstRoundCount int
	// peakCost is the most that was in the window during this round.
	peakCost int64
	// smallRoundCount counts the consecutive rounds with a limit of up to smallWindowCost.
	smallRoundCount int
	high            highDelay
}

type latencySum struct {
	total time.Duration
	count int
}

// highDelay describes the consecutive rounds with a high delay.
type highDelay struct {
	roundCount   int
	startTime    time.Time
	first, total time.Duration
}

func newWindow(now time.Time) window {
	return window{limit: idleWindowCost, target: minDelayTarget, minTarget: minDelayTarget, roundStart: now}
}

func (w *window) getLimit() int64 {
	if w.isProbing {
		return max(w.limit/4, w.tierLimit)
	}
	return max(w.limit, w.tierLimit)
}

// addSample records a call that has succeeded, and reports whether it ends the round.
func (w *window) addSample(now time.Time, latencyClass int, latency, lag time.Duration) (endsRound bool) {
	w.lagSum.total += lag
	w.lagSum.count++
	w.sums[latencyClass].total += latency
	w.sums[latencyClass].count++
	roundDuration := w.latency
	if latencyClass != readClass {
		// A write that began in a long round ends it. Otherwise the round after a stall would last as long as the stall.
		roundDuration = min(roundDuration, max(latency, minShortenedRoundDuration))
	}
	return now.Sub(w.roundStart) >= max(minRoundDuration, roundDuration, w.pacingInterval)
}

// endRound reports whether the delay keeps rising although the window is at its minimum.
func (w *window) endRound(now time.Time, delays Delays) (isOverrun bool) {
	commitLatency := delays.Commit
	w.stealDelay, w.tierLimit = delays.Steal, min(int64(delays.TierSize)*minWindowCost, largeWindowCost)
	base, lag := w.measureRound(commitLatency), w.lagSum.total/time.Duration(w.lagSum.count)
	w.pacingInterval -= w.pacingInterval / 16
	// A round's samples were admitted in the previous one, behind the calls of the one before.
	w.smallRoundCount++
	if w.limit > smallWindowCost {
		w.smallRoundCount = 0
	}
	// A window that paces its calls holds only one of them.
	isCommitSlow, isPaced := commitLatency >= slowCommitLatency, w.pacingInterval >= minRoundDuration
	if rise := min(w.latency, commitLatency) - base; rise > 0 && (w.smallRoundCount >= 2 || isCommitSlow && isPaced) {
		base = w.raiseBases(base, rise)
		// The window has shrunk for a delay that it did not cause. It would hardly grow
		// again, because a call waits for up to two syncs with any window, which is near the target.
		if isCommitSlow && rise >= minDelayTarget {
			w.limit = max(w.limit, w.getIdleLimit(base))
		}
	}
	delay := max(w.latency-base, lag)
	wasDelayed := w.isDelayed
	w.isDelayed = delay > w.target
	if !w.isProbing {
		w.resize(base, delay, wasDelayed)
	}
	// A queue of large writes is never a base: a member that took it for one would squeeze its peers, which would follow.
	if lag <= w.target && w.limit <= 2*minWindowCost && w.smallRoundCount >= 2 && !isPaced {
		isOverrun = w.examineHighDelay(now, base, delay)
	} else {
		w.high.roundCount = 0
	}
	w.isProbing = base > minDelayTarget/2 && isProbeTime(now, base+w.target)
	w.roundStart, w.sums, w.lagSum = now, [latencyClassCount]latencySum{}, latencySum{}
	if w.isFull {
		w.fullTime, w.burstRoundCount = now, w.countBurstRounds(now)+1
	}
	w.wasFull, w.isFull, w.peakCost = w.isFull, false, 0
	return isOverrun
}

func (w *window) countBurstRounds(now time.Time) int {
	if now.Sub(w.fullTime) >= minProbePeriod {
		return 0
	}
	return w.burstRoundCount
}

// followSlowSyncs opens the window in the first rounds of a burst. No earlier
// queue can have caused syncDuration, and the rounds would need several slow commits to take it for the base.
func (w *window) followSlowSyncs(now time.Time, syncDuration time.Duration) {
	if syncDuration < idleWindowLatency || w.countBurstRounds(now) >= followedRoundCount {
		return
	}
	base := min(2*syncDuration, maxBurstBase) // A call also waits for the sync in progress.
	for class, measured := range w.bases[:readClass] {
		if measured != 0 && measured < base {
			w.bases[class], w.means[class] = base, max(w.means[class], base)
			w.setTarget(base)
		}
	}
	w.limit = max(w.limit, w.getIdleLimit(base))
}

// measureRound sets the latency and returns the base of the smallest writes in the round, or else of its reads.
func (w *window) measureRound(commitLatency time.Duration) (base time.Duration) {
	smallest := slices.IndexFunc(w.sums[:], func(sum latencySum) bool { return sum.count > 0 })
	for class, sum := range w.sums {
		if sum.count == 0 {
			continue
		}
		latency := max(sum.total/time.Duration(sum.count), 1)
		if w.bases[class] == 0 {
			// The first sample may include a queue. Other classes have measured it, or the links and disks do not explain it.
			w.bases[class] = max(min(latency-w.excess, 2*commitLatency+smallServiceTime<<(2*(class%readClass))), latency/32, 1)
			w.means[class] = latency
		}
		w.means[class] += (latency - w.means[class]) / 4
		w.bases[class] = min(w.bases[class], w.means[class])
		if class == smallest {
			w.latency, base = latency, w.bases[class]
			w.excess = latency - base
		}
	}
	w.setTarget(base)
	return base
}

func (w *window) setTarget(base time.Duration) {
	halvingCount := max(math.Log2(largeWindowCost/float64(w.limit)), 0)
	w.target = max(w.minTarget, base*3/4, w.stealDelay) + time.Duration(halvingCount*float64(targetPerHalving))
}

func (w *window) getIdleLimit(base time.Duration) int64 {
	return min(max(idleWindowCost*int64(base+w.target)/int64(idleWindowLatency), idleWindowCost), maxIdleWindowCost)
}

func (w *window) resize(base, delay time.Duration, wasDelayed bool) {
	// The square root damps the response, which arrives a round late.
	gain := math.Sqrt(min(max(float64(base+w.target)/float64(base+delay), 0.1), 2))
	if !wasDelayed && (w.minTarget == backlogDelayTarget || w.stealDelay >= heavyStealDelay) {
		gain = max(gain, minFirstGain)
	}
	limit := min(max(int64(gain*float64(w.limit)), minWindowCost), maxWindowCost)
	switch {
	case delay < w.target/4 && w.wasFull && w.isFull:
		limit = min(2*w.limit, maxWindowCost)
	case !w.isDelayed && w.isFull != w.wasFull:
		limit = min(limit, max(w.limit, w.getIdleLimit(base)))
	case !w.isDelayed && !w.isFull:
		// An unused window proves nothing about the capacity.
		limit = min(limit, max(w.limit-w.limit/32, 2*w.peakCost, w.getIdleLimit(base)))
	}
	w.limit = limit
}

// examineHighDelay takes a lasting delay that neither rises nor falls as a new base, and reports a severe one that rises.
func (w *window) examineHighDelay(now time.Time, base, delay time.Duration) (isRising bool) {
	high := &w.high
	if high.roundCount == 0 {
		*high = highDelay{startTime: now, first: delay}
	}
	high.roundCount++
	high.total += delay
	mean := high.total / time.Duration(high.roundCount)
	if now.Sub(high.startTime) < minHighDuration {
		return false
	}
	high.roundCount = 0
	if change := delay - high.first; mean >= severeDelay && change.Abs() > high.first/4 {
		return change > 0
	}
	if mean <= w.target*3/2 || delay < mean/2 {
		return false
	}
	if w.isFull || w.wasFull {
		w.raiseBases(base, mean)
	}
	return false
}

// raiseBases returns the new value of base.
func (w *window) raiseBases(base, rise time.Duration) time.Duration {
	for class, classBase := range w.bases {
		if classBase != 0 {
			w.bases[class] += rise
			w.means[class] = max(w.means[class], w.bases[class])
		}
	}
	w.setTarget(base + rise)
	return base + rise
}

// isProbeTime uses periods that are powers of two, so that members with different latencies still probe together.
func isProbeTime(now time.Time, latency time.Duration) bool {
	period := minProbePeriod << bits.Len64(uint64(probePeriodRounds*latency/minProbePeriod))
	return now.Sub(now.Truncate(period)) < probeRounds*latency
}
