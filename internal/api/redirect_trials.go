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
	// A trial has returned after trialReturnCount retries, and has left if that takes trialTimeout.
	trialReturnCount = 2
	trialTimeout     = time.Second
	// A hold starts once minReturnedCount of trialWindow consecutive trials, each on another connection, have returned.
	trialWindow      = 16
	minReturnedCount = 14
	// holdDelay lets the peers finish their own trials.
	holdDelay = 50 * time.Millisecond
	// A hold ends once minLeftCount of the last 8 trials have left.
	minLeftCount = 3
	// For unsampledPeriod, any request can be a trial, one per unsampledInterval after the first trialWindow.
	unsampledPeriod   = time.Second
	unsampledInterval = 5 * time.Millisecond
	// maxTrials bounds the trials of a clientGroup, and maxClientGroups the groups of an outage.
	maxTrials       = 256
	maxClientGroups = 256
)

func isSampled(hash uint64) bool { return hash%sampleDivisor == 0 }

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
}

func (t *trial) hasReturned() bool { return t.returnCount >= trialReturnCount }

// clientGroup has the trials of the clients whose other endpoints are the same peers.
type clientGroup struct {
	// holdTime is the start of the hold, or nil.
	holdTime atomic.Pointer[time.Time]

	mutex sync.Mutex
	// trials is in order of startTime.
	trials []trial
	// firstTime is the start of the first trial, and unsampledCount the number of trials outside the sample.
	firstTime      time.Time
	unsampledCount int
	// leftBits has a bit for each of the last trials of this hold, which is set if it has left.
	leftBits uint8
}

// isHeld accepts a nil group.
func (g *clientGroup) isHeld(now time.Time) bool {
	if g == nil {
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
	index := slices.IndexFunc(g.trials, func(t trial) bool { return t.key == key && arrived.time.Sub(t.startTime) < trialTimeout })
	if index < 0 {
		return mayStart && g.startTrial(key, arrived, isInSample)
	}
	current := &g.trials[index]
	current.arrivalCount++
	if arrived.canFollow(current.last) {
		current.returnCount, current.last = current.returnCount+1, arrived
	}
	needsRedirect = current.arrivalCount <= trialReturnCount+1
	if current.returnCount == trialReturnCount && g.holdTime.Load() == nil && g.hasWindowReturned(index) {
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
	g.trials = append(g.trials, trial{key: key, startTime: arrived.time, last: arrived, arrivalCount: 1})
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

// expireTrials ends the hold if trials have left.
func (g *clientGroup) expireTrials(now time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	keptCount := trialWindow
	if g.holdTime.Load() != nil {
		keptCount = 0
	}
	for ; len(g.trials) > keptCount && now.Sub(g.trials[0].startTime) >= trialTimeout; g.trials = g.trials[1:] {
		g.leftBits <<= 1
		if !g.trials[0].hasReturned() {
			g.leftBits |= 1
		}
	}
	if bits.OnesCount8(g.leftBits) >= minLeftCount {
		g.holdTime.Store(nil)
	}
}

// outage lasts from a member's loss of its quorum until it serves again.
type outage struct {
	startTime time.Time

	mutex sync.Mutex
	// groups is by the peerSetHash of frontend.Connection.IdentifyClient.
	groups map[uint64]*clientGroup
}

func newOutage(now time.Time) *outage {
	return &outage{startTime: now, groups: make(map[uint64]*clientGroup)}
}

// getGroup returns nil beyond maxClientGroups.
func (o *outage) getGroup(peerSetHash uint64) *clientGroup {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.groups[peerSetHash] == nil && len(o.groups) < maxClientGroups {
		o.groups[peerSetHash] = new(clientGroup)
	}
	return o.groups[peerSetHash]
}

// updateHolds returns the number of groups that are held.
func (o *outage) updateHolds(now time.Time) (heldCount int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, group := range o.groups {
		group.expireTrials(now)
		if group.isHeld(now) {
			heldCount++
		}
	}
	return heldCount
}
