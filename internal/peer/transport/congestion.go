package transport

import (
	"math"
	"time"
)

const (
	never = time.Duration(math.MaxInt64 / 2)

	initialWindowBytes = 256 << 10
	initialRate        = 16 << 20 // bytes per second, where that needs a larger window
	minWindowBytes     = 6 << 10
	maxWindowBytes     = receiveWindowBytes / 2
	// targetQueueDelay is the queue that the sender tolerates at a bottleneck.
	targetQueueDelay = 5 * time.Millisecond
	// lossyQueueDelay is added on a lossy link, which needs a window for several
	// round trips of data and must not lose it to the path's jitter.
	lossyQueueDelay = 5 * time.Millisecond
	// maxSchedulingDelay is added while either end queues for a processor. A smaller
	// window or a move to UDP would not shorten that queue.
	maxSchedulingDelay = 200 * time.Millisecond
	minRoundDuration   = 2 * time.Millisecond
	// queueConfirmation is how long every sample must show a queue before the
	// first reduction. Jitter and bursts of other flows end sooner. A queue that
	// is longer than this needs no confirmation.
	queueConfirmation = 20 * time.Millisecond
	// drainInterval separates the rounds that empty the queue, so that an
	// overestimate of the base round trip does not last.
	drainInterval = 5 * time.Second

	// Loss alone is taken for congestion only above the 30% that must not slow
	// the channel. That covers policers and small buffers, which add no delay.
	lossSampleSize      = 64
	maxLossForGrowth    = 0.42
	minLossForReduction = 0.5
	lossReductionFactor = 0.7
	slowGrowthPeriod    = time.Second
	// With a round trip above queueConfirmation, a loss above minLossForOverflow shows a link far slower than the window.
	// The window then falls to twice its delivered share, but by no more than minOverflowFactor in a round.
	minLossForOverflow = 1 - lossReductionFactor/2
	minOverflowFactor  = 0.25
	// lossSampleLifetime keeps one outlier from blocking the growth of a small
	// window, which needs many round trips for the next sample.
	lossSampleLifetime = 50 * time.Millisecond

	pacingGain           = 1.25
	minPacingBurstBytes  = 64 << 10
	pacingBurstDuration  = 2 * time.Millisecond
	maxUselessReductions = 2
)

// roundTripEstimator smooths samples as in RFC 6298.
type roundTripEstimator struct {
	latest, smoothed, variation time.Duration
	base                        time.Duration // the round trip with empty queues
}

func (e *roundTripEstimator) addSample(sample time.Duration) {
	sample = max(sample, time.Microsecond)
	if e.smoothed == 0 {
		e.smoothed, e.variation, e.base = sample, sample/2, sample
	}
	e.latest = sample
	e.base = min(e.base, sample)
	e.variation += ((e.smoothed - sample).Abs() - e.variation) / 4
	e.smoothed += (sample - e.smoothed) / 8
}

// isLongQueue reports whether sample is too long to be jitter.
func (e *roundTripEstimator) isLongQueue(sample time.Duration) bool {
	return sample > e.getDelayLimit()+queueConfirmation
}

// getDelayLimit returns the round trip above which the path counts as congested.
func (e *roundTripEstimator) getDelayLimit() time.Duration {
	return e.base + e.base/8 + targetQueueDelay
}

func (e *roundTripEstimator) getInitialWindow() int {
	return int(min(max(e.base.Seconds()*initialRate, initialWindowBytes), maxWindowBytes))
}

// congestionController sizes the UDP window from queueing delay. It adjusts the
// window once per round, from the fastest packet sent since the last adjustment.
type congestionController struct {
	window int

	roundStart    time.Duration
	roundEnd      time.Duration // 0 until the round's first sample
	roundMinimum  time.Duration
	peakInFlight  int
	isLimited     bool // the window or the pacer delayed data in this round
	lastDrainTime time.Duration

	// A reduction is useless if the round trip does not fall after it.
	previousMinimum   time.Duration // of the previous round, if that reduced the window
	uselessReductions int
	unreducedWindow   int
	// isSlowLink is set by an overflow, until the window has grown beyond initialWindowBytes again or the link is quiet.
	isSlowLink bool

	resolvedCount, lostCount int
	noGrowthUntil            time.Duration // set by a sample above maxLossForGrowth
	slowGrowthUntil          time.Duration // the window grows slowly after a reduction for loss

	pacingTime time.Duration // when the bytes sent so far are due at the pacing rate
}

// recordOutcome counts one data packet as delivered or lost.
func (c *congestionController) recordOutcome(isLost bool) {
	c.resolvedCount++
	if isLost {
		c.lostCount++
	}
}

// addSample takes the round trip of a data packet that was sent at sentAt. A
// round trip above limit indicates a queue.
func (c *congestionController) addSample(now, sentAt, sample, limit time.Duration, roundTrip *roundTripEstimator) {
	if sentAt < c.roundStart {
		return
	}
	if c.roundEnd == 0 {
		c.roundEnd, c.roundMinimum = now+max(minRoundDuration, roundTrip.base/4), sample
	}
	c.roundMinimum = min(c.roundMinimum, sample)
	isUnconfirmed := c.previousMinimum == 0 && now < c.roundEnd+queueConfirmation &&
		c.roundMinimum > limit && !roundTrip.isLongQueue(c.roundMinimum)
	if now >= c.roundEnd && !isUnconfirmed {
		c.roundStart = now
		c.adjustWindow(now, limit, roundTrip)
		c.window = min(max(c.window, minWindowBytes), maxWindowBytes)
		c.startRound(c.roundStart) // adjustWindow may have postponed roundStart.
	}
}

func (c *congestionController) adjustWindow(now, limit time.Duration, roundTrip *roundTripEstimator) {
	hasLossSample, lossFraction := c.resolvedCount >= lossSampleSize, 0.0
	if hasLossSample {
		lossFraction = float64(c.lostCount) / float64(c.resolvedCount)
		c.resolvedCount, c.lostCount, c.noGrowthUntil = 0, 0, 0
	}
	if lossFraction > maxLossForGrowth {
		c.noGrowthUntil = now + lossSampleLifetime
	}
	if lossFraction > minLossForOverflow && c.isLimited && c.roundMinimum > queueConfirmation {
		c.window = int(float64(c.window) * max(2*(1-lossFraction), minOverflowFactor))
		c.isSlowLink, c.previousMinimum = true, 0
		return
	}
	if c.roundMinimum > limit {
		c.reduceForDelay(limit, roundTrip)
		return
	}
	c.previousMinimum = 0
	previousWindow := c.window
	switch {
	case c.isLimited && lossFraction > minLossForReduction:
		c.window = int(float64(c.window) * lossReductionFactor)
		c.slowGrowthUntil = now + slowGrowthPeriod
	case !c.isLimited || now < c.noGrowthUntil:
	case now < c.slowGrowthUntil:
		if hasLossSample {
			c.window += c.window / 16
		}
	case c.roundMinimum < roundTrip.base+(limit-roundTrip.base)/4:
		// Paced packets build a queue gradually, so the first ones would not show it.
		c.window, c.roundStart = 2*c.window, now+roundTrip.base/2
	case now-c.lastDrainTime > drainInterval:
		c.window, c.lastDrainTime = c.window/2, now
	default:
		// The round trip grows at most in proportion to the window, so it stays below limit.
		c.window += int(float64(c.window) * max(1-float64(c.roundMinimum)/float64(limit), 1.0/16))
	}
	if c.window > max(previousWindow, initialWindowBytes) {
		c.isSlowLink = false
	}
}

// reduceForDelay shrinks the window, unless that has proved not to help: then the
// path has become longer, or the queue is another flow's, and the base is raised.
func (c *congestionController) reduceForDelay(limit time.Duration, roundTrip *roundTripEstimator) {
	switch {
	case c.previousMinimum == 0:
		c.unreducedWindow, c.uselessReductions = c.window, 0
	case !hasFallen(c.previousMinimum, c.roundMinimum):
		c.uselessReductions++
	default:
		c.unreducedWindow, c.uselessReductions = c.window, 0
	}
	if c.uselessReductions >= maxUselessReductions {
		c.raiseBase(min(c.roundMinimum, c.previousMinimum), roundTrip)
		return
	}
	factor := min(max(float64(limit)/float64(c.roundMinimum), 0.5), 0.8)
	reduced := int(float64(min(c.window, c.peakInFlight)) * factor)
	if !c.isLimited {
		// A sender with little data has not caused the queue, and will need its window later.
		reduced = max(reduced, min(c.window, roundTrip.getInitialWindow()))
	}
	c.window = reduced
	c.previousMinimum = c.roundMinimum
}

// hasFallen reports whether the round trip current is significantly below previous.
func hasFallen(previous, current time.Duration) bool { return current <= previous-previous/16 }

// raiseBase adopts base as the round trip with empty queues, and undoes the useless reductions.
// A link that has overflowed keeps its window, because initialRate would flood it.
func (c *congestionController) raiseBase(base time.Duration, roundTrip *roundTripEstimator) {
	if c.previousMinimum != 0 && !c.isSlowLink {
		c.window = c.unreducedWindow
	}
	roundTrip.base, c.previousMinimum = base, 0
	if !c.isSlowLink {
		c.window = max(c.window, roundTrip.getInitialWindow())
	}
}

// flight is the data that was acknowledged between the transmission of a packet and its own acknowledgement.
type flight struct {
	byteCount int
	duration  time.Duration // from that transmission to the last of those acknowledgements
}

// detectLongerPath raises the base without reductions, each of which takes two round trips, if
// they would be useless. sample is the round trip of a packet, which waited at most preceding.duration
// for the sender's own data. That is most of sample behind the sender's own queue, where
// acknowledgements are evenly spaced, and little of it on a long path, where they arrive in a burst.
func (c *congestionController) detectLongerPath(now, sample time.Duration, preceding flight, roundTrip *roundTripEstimator) {
	previous := c.previousMinimum
	if c.roundEnd != 0 {
		previous = c.roundMinimum
	}
	isPersistent := roundTrip.isLongQueue(previous) && !hasFallen(max(previous, c.previousMinimum), sample)
	// The window for the new base assumes initialRate.
	hasCapacity := float64(preceding.byteCount) >= max(preceding.duration.Seconds()*initialRate, minPacingBurstBytes)
	if isPersistent && hasCapacity && !hasFallen(sample, sample-preceding.duration/2) {
		c.raiseBase(min(previous, sample), roundTrip)
		c.startRound(now)
	}
}

// restart follows a switch to UDP.
func (c *congestionController) restart(now time.Duration, roundTrip *roundTripEstimator) {
	window := c.window
	if !c.isSlowLink {
		window = roundTrip.getInitialWindow()
	}
	*c = congestionController{window: window, isSlowLink: c.isSlowLink, roundStart: now, lastDrainTime: now}
}

func (c *congestionController) startRound(start time.Duration) {
	c.roundStart, c.roundEnd, c.peakInFlight, c.isLimited = start, 0, 0, false
}

func (c *congestionController) getPacingInterval(size int, roundTrip *roundTripEstimator) time.Duration {
	return time.Duration(float64(roundTrip.base) * float64(size) / (pacingGain * float64(c.window)))
}

// getSendTime returns the earliest time for the next data packet.
func (c *congestionController) getSendTime(inFlight int, roundTrip *roundTripEstimator) time.Duration {
	if inFlight >= c.window {
		return never
	}
	return c.pacingTime - max(pacingBurstDuration, c.getPacingInterval(minPacingBurstBytes, roundTrip))
}

func (c *congestionController) recordSend(now time.Duration, size, inFlight int, roundTrip *roundTripEstimator) {
	c.pacingTime = max(c.pacingTime, now) + c.getPacingInterval(size, roundTrip)
	c.peakInFlight = max(c.peakInFlight, inFlight)
}
