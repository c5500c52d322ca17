package api

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A member without a quorum cannot tell its own isolation, in which its clients should leave, from a lost quorum, in
// which their retries only add load. The clients can: a redirected request returns unless another endpoint serves it.
// So the member starts by redirecting, follows some requests as trials, and holds the clients once nearly all trials return.
//
// A peer that holds a request would pass for one that serves it. So all members keep redirecting one sample of the
// requests, which they select by the same hash, and only those are trials from then on. See journal/quorum-loss.md.

const (
	// sampleDivisor selects the sample.
	sampleDivisor = 32
	// Only a shorter timeout proves a retry. A request without one must return twice, each time within maxRepeatInterval.
	maxRepeatInterval = 200 * time.Millisecond
	// A trial has left if no retry arrives within minTrialTimeout plus returnDelayFactor times the recent delay of retries, or within maxTrialTimeout.
	minTrialTimeout   = 700 * time.Millisecond
	maxTrialTimeout   = 3 * time.Second
	returnDelayFactor = 4
	// A hold starts once minReturnedCount of trialWindow consecutive trials, each on another
	// connection, have returned, or sampledWindow consecutive ones of the sample.
	trialWindow      = 16
	minReturnedCount = 14
	sampledWindow    = 8
	// holdDelay lets the peers finish their own trials.
	holdDelay = 50 * time.Millisecond
	// A hold ends once minLeftCount of the last 8 trials have left. A small group has few, so it also
	// ends if none has returned for maxUnconfirmedDuration, or for half of that if the last one has left.
	minLeftCount           = 3
	maxUnconfirmedDuration = 3 * time.Second
	// For unsampledPeriod, any request can be a trial, one per unsampledInterval after the first trialWindow.
	unsampledPeriod   = time.Second
	unsampledInterval = 5 * time.Millisecond
	// maxTrials bounds the trials of a clientGroup.
	maxTrials = 512
)

func isSampled(hash uint64) bool { return hash%sampleDivisor == 0 }

func hasTimeForTrial(arrived attempt) bool {
	return arrived.timeout == 0 || arrived.timeout >= retryReserve/2
}

// trialKey identifies a request and its retries.
type trialKey struct {
	connection  *connection
	requestHash uint64
}

type trial struct {
	key                       trialKey
	startTime                 time.Time
	last                      attempt
	arrivalCount, returnCount int
	isInSample                bool
}

func (t *trial) getRequiredReturns() int {
	if t.last.timeout == 0 {
		return 2
	}
	return 1
}

func (t *trial) hasReturned() bool { return t.returnCount >= t.getRequiredReturns() }

// clientGroup has the trials of the clients whose other endpoints are the same peers.
type clientGroup struct {
	// holdTime is the start of the hold, or nil.
	holdTime atomic.Pointer[time.Time]
	check    groupCheck

	mutex sync.Mutex
	// trials is in order of startTime.
	trials []trial
	// firstTime is the start of the first trial since the last hold, and unsampledCount the number of those outside the sample.
	firstTime      time.Time
	unsampledCount int
	// returnTime is when a trial last returned.
	returnTime time.Time
	// returnDelay is the decaying maximum of the times until a trial's retry, which grow on a busy client.
	returnDelay time.Duration
	// leftBits has a bit for each of the last trials of this hold, which is set if it has left.
	leftBits uint8
}

// isHeld accepts a nil group.
func (g *clientGroup) isHeld(now time.Time) bool {
	if g == nil || g.check.hasFailed.Load() {
		return false
	}
	holdTime := g.holdTime.Load()
	return holdTime != nil && !now.Before(*holdTime)
}

// recordAttempt notes the arrival of a request, or the end of a stream, which starts a trial if mayStart.
// It reports whether the request is a trial that a peer or this member has yet to see return.
func (g *clientGroup) recordAttempt(key trialKey, arrived attempt, isInSample, mayStart bool) (needsRedirect bool) {
	isDecided := g.holdTime.Load() != nil
	if isDecided && !isInSample {
		return false
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	index := slices.IndexFunc(g.trials, func(t trial) bool { return t.key == key && arrived.time.Sub(t.last.time) <= maxRetryInterval })
	if index < 0 {
		return mayStart && g.startTrial(key, arrived, isInSample)
	}
	current := &g.trials[index]
	current.arrivalCount++
	needsRedirect = current.arrivalCount <= current.getRequiredReturns()+1
	delay := arrived.time.Sub(current.last.time)
	if current.hasReturned() || !arrived.canFollow(current.last) || arrived.timeout == 0 && delay > maxRepeatInterval {
		return needsRedirect
	}
	current.returnCount, current.last, g.returnDelay = current.returnCount+1, arrived, max(delay, g.returnDelay*7/8)
	if current.hasReturned() {
		g.returnTime = arrived.time
	}
	if current.hasReturned() && g.holdTime.Load() == nil && (g.hasWindowReturned(index) || isInSample && g.hasSampleReturned()) {
		holdTime := arrived.time.Add(holdDelay)
		g.holdTime.Store(&holdTime)
		g.trials, g.leftBits = nil, 0
	}
	return needsRedirect
}

// startTrial returns false if the request is no trial.
func (g *clientGroup) startTrial(key trialKey, arrived attempt, isInSample bool) bool {
	if g.firstTime.IsZero() {
		g.firstTime = arrived.time
	}
	age, isDecided := arrived.time.Sub(g.firstTime), g.holdTime.Load() != nil
	if !isInSample && (isDecided || age >= unsampledPeriod || g.unsampledCount >= trialWindow+int(age/unsampledInterval)) {
		return false
	}
	// One busy client must not start the hold of its group, but it may end it.
	recent := g.trials[max(len(g.trials)-trialWindow, 0):]
	if len(g.trials) == maxTrials || !isDecided && slices.ContainsFunc(recent, func(t trial) bool { return t.key.connection == key.connection }) {
		return false
	}
	if !isInSample {
		g.unsampledCount++
	}
	g.trials = append(g.trials, trial{key: key, startTime: arrived.time, last: arrived, arrivalCount: 1, isInSample: isInSample})
	return true
}

// hasWindowReturned examines the windows that include the trial at index.
func (g *clientGroup) hasWindowReturned(index int) bool {
	for first := max(index-trialWindow+1, 0); first <= min(index, len(g.trials)-trialWindow); first++ {
		returnedCount := 0
		for i := first; i < first+trialWindow; i++ {
			if g.trials[i].hasReturned() {
				returnedCount++
			}
		}
		if returnedCount >= minReturnedCount {
			return true
		}
	}
	return false
}

// hasSampleReturned ignores the other trials, which a peer keeps if its hold has begun first.
func (g *clientGroup) hasSampleReturned() bool {
	returnedCount := 0
	for i := 0; i < len(g.trials) && returnedCount < sampledWindow; i++ {
		switch t := &g.trials[i]; {
		case t.isInSample && t.hasReturned():
			returnedCount++
		case t.isInSample:
			returnedCount = 0
		}
	}
	return returnedCount == sampledWindow
}

// expireTrials ends the hold unless trials keep returning.
func (g *clientGroup) expireTrials(now time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	keptCount, timeout := trialWindow, maxTrialTimeout
	if g.holdTime.Load() != nil {
		keptCount, timeout = 0, min(minTrialTimeout+returnDelayFactor*g.returnDelay, maxTrialTimeout)
	}
	for ; len(g.trials) > keptCount && now.Sub(g.trials[0].startTime) >= timeout; g.trials = g.trials[1:] {
		g.leftBits <<= 1
		if expired := &g.trials[0]; expired.arrivalCount == 1 && g.holdTime.Load() != nil {
			g.leftBits |= 1
			expired.key.connection.leftGroup.Store(g) // This client may have an endpoint that its group lacks.
		}
	}
	isUnconfirmed := now.Sub(g.returnTime) >= maxUnconfirmedDuration>>(g.leftBits&1)
	if g.holdTime.Load() != nil && (isUnconfirmed || bits.OnesCount8(g.leftBits) >= minLeftCount) {
		g.holdTime.Store(nil)
		g.firstTime, g.unsampledCount = time.Time{}, 0
	}
}
