package api

import (
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// evaluatedAttempt is the arrival of one request at which its connection is
	// evaluated. clientv3 gives up after 100 attempts.
	evaluatedAttempt = 5
	// minRetryInterval is below the 25 ms that clientv3 waits before it returns to its only endpoint.
	minRetryInterval = 15 * time.Millisecond
	// maxRetryInterval is above the 0.5 s after which it reopens a keepalive stream.
	maxRetryInterval = time.Second
	// maxTrackedRequests bounds the sample of a retryTracker.
	maxTrackedRequests = 64
	// sampleDecay is the weight that a sample keeps at each later evaluation.
	sampleDecay = 0.8
	// soleEndpointDuration is how long a connection is served after it was classified as its client's only one.
	soleEndpointDuration = time.Minute
)

// retryTracker detects a client that has no other endpoint. All redirected
// requests of such a client return on the same connection; with n endpoints one
// in n does. One request that keeps returning proves nothing, because separate
// reads of a popular key have the same bytes.
type retryTracker struct {
	mutex    sync.Mutex
	requests map[uint64]trackedRequest
	// updateTime is when requests last changed.
	updateTime time.Time
	// evaluatedCount and returnedCount are decaying sums over the recent samples, each of which may be small.
	evaluatedCount, returnedCount float64
	soleUntil                     time.Time
}

type trackedRequest struct {
	attempts            int
	firstTime, lastTime time.Time
}

// shouldDeflect records one arrival of request at methodName and reports whether to redirect it.
func (t *retryTracker) shouldDeflect(now time.Time, methodName string, request []byte) bool {
	key := xxhash.Sum64String(methodName) ^ xxhash.Sum64(request)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Before(t.soleUntil) {
		return false
	}
	if now.Sub(t.updateTime) > maxRetryInterval {
		t.requests, t.evaluatedCount, t.returnedCount = make(map[uint64]trackedRequest), 0, 0
	}
	tracked, isTracked := t.requests[key]
	if !isTracked && len(t.requests) == maxTrackedRequests || now.Sub(tracked.lastTime) < minRetryInterval {
		return true
	}
	if !isTracked {
		tracked.firstTime = now
	}
	tracked.attempts++
	tracked.lastTime, t.updateTime = now, now
	t.requests[key] = tracked
	if tracked.attempts < evaluatedAttempt {
		return true
	}
	// Requests from the first half of this one's attempts have had time to return.
	isSole := t.haveMostReturned(now.Add(-now.Sub(tracked.firstTime) / 2))
	if isSole {
		t.soleUntil = now.Add(soleEndpointDuration)
	}
	clear(t.requests)
	return !isSole
}

// haveMostReturned reports whether nine in ten requests that first arrived before cutoff arrived again.
func (t *retryTracker) haveMostReturned(cutoff time.Time) bool {
	t.evaluatedCount, t.returnedCount = sampleDecay*t.evaluatedCount, sampleDecay*t.returnedCount
	for _, tracked := range t.requests {
		if tracked.firstTime.Before(cutoff) {
			t.evaluatedCount++
			t.returnedCount += float64(min(tracked.attempts-1, 1))
		}
	}
	return t.returnedCount >= 0.9*t.evaluatedCount
}

// isSoleEndpoint reports whether the client evidently has no other endpoint.
func (t *retryTracker) isSoleEndpoint(now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return now.Before(t.soleUntil)
}
